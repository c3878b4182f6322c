// Calls that read and change a process's user and groups.
#include <climits>

#include "kernel/calls.h"
#include "kernel/processes.h"

namespace keel::kernel {
namespace {

constexpr uint32_t kUnchanged = UINT32_MAX;

using Which = Ids Identity::*;

Identity& identity() { return current_process().identity; }

bool may_become(uint32_t id, std::initializer_list<uint32_t> own) {
  return id == kUnchanged || identity().is_root() || std::ranges::count(own, id) > 0;
}

template <Which Kind, uint32_t Ids::*One>
int64_t sys_getid() {
  return identity().*Kind.*One;
}

template <Which Kind>
int64_t sys_getresid(User<uint32_t> real, User<uint32_t> effective, User<uint32_t> saved) {
  const Ids& ids = identity().*Kind;
  real.write(ids.real);
  effective.write(ids.effective);
  saved.write(ids.saved);
  return 0;
}

template <Which Kind>
int64_t sys_setresid(uint32_t real, uint32_t effective, uint32_t saved) {
  Ids& ids = identity().*Kind;
  for (const uint32_t id : {real, effective, saved}) {
    if (!may_become(id, {ids.real, ids.effective, ids.saved})) return -EPERM;
  }
  if (real != kUnchanged) ids.real = real;
  if (effective != kUnchanged) ids.effective = effective;
  if (saved != kUnchanged) ids.saved = saved;
  return 0;
}

template <Which Kind>
int64_t sys_setreid(uint32_t real, uint32_t effective) {
  Ids& ids = identity().*Kind;
  if (!may_become(real, {ids.real, ids.effective})) return -EPERM;
  const bool saves = real != kUnchanged || (effective != kUnchanged && effective != ids.real);
  const int64_t result = sys_setresid<Kind>(real, effective, kUnchanged);
  if (result == 0 && saves) ids.saved = ids.effective;
  return result;
}

template <Which Kind>
int64_t sys_setid(uint32_t id) {
  const Ids& ids = identity().*Kind;
  if (id == kUnchanged) return -EINVAL;
  if (identity().is_root()) return sys_setresid<Kind>(id, id, id);
  return may_become(id, {ids.real, ids.saved}) ? sys_setresid<Kind>(kUnchanged, id, kUnchanged) : -EPERM;
}

int64_t sys_setgroups(unsigned count, User<uint32_t> given) {
  if (!identity().is_root()) return -EPERM;
  if (count > NGROUPS_MAX) return -EINVAL;
  std::vector<uint32_t> groups(count);
  for (unsigned i = 0; i < count; ++i) groups[i] = given[i].read();
  std::ranges::sort(groups);
  identity().more_groups = std::move(groups);
  return 0;
}

int64_t sys_getgroups(int room, User<uint32_t> out) {
  const std::vector<uint32_t>& groups = identity().more_groups;
  if (room != 0 && room < std::ssize(groups)) return -EINVAL;
  for (size_t i = 0; room != 0 && i < groups.size(); ++i) out[i].write(groups[i]);
  return std::ssize(groups);
}

constexpr Which kUser = &Identity::user;
constexpr Which kGroup = &Identity::group;

const Calls kCalls{
    {SYS_getuid, handler<sys_getid<kUser, &Ids::real>>},
    {SYS_geteuid, handler<sys_getid<kUser, &Ids::effective>>},
    {SYS_getgid, handler<sys_getid<kGroup, &Ids::real>>},
    {SYS_getegid, handler<sys_getid<kGroup, &Ids::effective>>},
    {SYS_getresuid, handler<sys_getresid<kUser>>},
    {SYS_getresgid, handler<sys_getresid<kGroup>>},
    {SYS_setuid, handler<sys_setid<kUser>>},
    {SYS_setgid, handler<sys_setid<kGroup>>},
    {SYS_setreuid, handler<sys_setreid<kUser>>},
    {SYS_setregid, handler<sys_setreid<kGroup>>},
    {SYS_setresuid, handler<sys_setresid<kUser>>},
    {SYS_setresgid, handler<sys_setresid<kGroup>>},
    {SYS_setgroups, handler<sys_setgroups>},
    {SYS_getgroups, handler<sys_getgroups>},
};

}  // namespace
}  // namespace keel::kernel
