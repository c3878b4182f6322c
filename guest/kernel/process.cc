#include "kernel/process.h"

#include <elf.h>
#include <sys/utsname.h>

#include "kernel/calls.h"
#include "kernel/file.h"
#include "kernel/futex.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

Launch launched;

std::array<rlimit, RLIMIT_NLIMITS>& limits() {
  static auto all = [] {
    std::array<rlimit, RLIMIT_NLIMITS> first;
    first.fill({RLIM_INFINITY, RLIM_INFINITY});
    first[RLIMIT_NOFILE] = {kMostDescriptors, kMostDescriptors};
    forward(SYS_prlimit64, 0, RLIMIT_STACK, 0, &first[RLIMIT_STACK]);
    return first;
  }();
  return all;
}

int64_t sys_prlimit64(int process, unsigned resource, User<rlimit> given, User<rlimit> old) {
  if (process != 0 && process != kProcessId) return -ESRCH;
  if (resource >= RLIMIT_NLIMITS) return -EINVAL;
  const rlimit before = limits()[resource];
  if (const auto wanted = given.read_if_given()) {
    if (wanted->rlim_cur > wanted->rlim_max) return -EINVAL;
    if (wanted->rlim_max > before.rlim_max) return -EPERM;
    const bool honoured = resource == RLIMIT_NOFILE || resource == RLIMIT_CORE;
    if (!honoured && wanted->rlim_cur != before.rlim_cur) {
      return refuse("setrlimit " + std::to_string(resource), EPERM);
    }
    limits()[resource] = *wanted;
  }
  old.write_if_given(before);
  return 0;
}

int64_t sys_getrlimit(unsigned resource, User<rlimit> limit) { return sys_prlimit64(0, resource, {}, limit); }

int64_t sys_setrlimit(unsigned resource, User<rlimit> limit) { return sys_prlimit64(0, resource, limit, {}); }

// The same on every host. Libraries choose their system calls by the release.
int64_t sys_uname(User<utsname> name) {
  name.write({"Linux", "localhost", "5.15.0-keel", "#1", "x86_64", "(none)"});
  return 0;
}

int64_t sys_getresid(User<uid_t> real, User<uid_t> effective, User<uid_t> saved) {
  for (const User<uid_t> id : {real, effective, saved}) id.write(0);
  return 0;
}

bool stays_root(uint32_t id) { return id == 0 || id == UINT32_MAX; }

int64_t sys_setresid(uint32_t real, uint32_t effective, uint32_t saved) {
  if (stays_root(real) && stays_root(effective) && stays_root(saved)) return 0;
  return refuse("a user or group other than root", EPERM);
}

int64_t sys_setreid(uint32_t real, uint32_t effective) { return sys_setresid(real, effective, 0); }

int64_t sys_setid(uint32_t id) { return sys_setresid(id, 0, 0); }

int64_t sys_setgroups(unsigned count, User<gid_t> groups) {
  for (unsigned i = 0; i < count; ++i) {
    if (const int64_t result = sys_setid(groups[i].read()); result < 0) return result;
  }
  return 0;
}

// The program is root, and alone.
const Calls kCalls{
    {SYS_prlimit64, handler<sys_prlimit64>},
    {SYS_getrlimit, handler<sys_getrlimit>},
    {SYS_setrlimit, handler<sys_setrlimit>},
    {SYS_uname, handler<sys_uname>},
    {SYS_getresuid, handler<sys_getresid>},
    {SYS_getresgid, handler<sys_getresid>},
    {SYS_setuid, handler<sys_setid>},
    {SYS_setgid, handler<sys_setid>},
    {SYS_setreuid, handler<sys_setreid>},
    {SYS_setregid, handler<sys_setreid>},
    {SYS_setresuid, handler<sys_setresid>},
    {SYS_setresgid, handler<sys_setresid>},
    {SYS_setgroups, handler<sys_setgroups>},
    {SYS_getuid, returns<0>},
    {SYS_geteuid, returns<0>},
    {SYS_getgid, returns<0>},
    {SYS_getegid, returns<0>},
    {SYS_getgroups, returns<0>},
    {SYS_getppid, returns<0>},
    {SYS_getpgrp, returns<kProcessId>},
    {SYS_getpgid, returns<kProcessId>},
    {SYS_getsid, returns<kProcessId>},
};

}  // namespace

std::optional<std::string> Launch::variable(std::string_view name) const {
  for (const std::string& entry : environment) {
    if (entry.starts_with(name) && entry[name.size()] == '=') return entry.substr(name.size() + 1);
  }
  return std::nullopt;
}

void prepare_to_end(Ending ending) {
  abandon_all_robust_futexes();
  if (at_end != nullptr) at_end(ending);
}

const Launch& launch() { return launched; }

// A program that ran before the kernel may have changed these, so the lists end at whatever cannot be read.
void read_launch(uint64_t stack) try {
  User<uint64_t> next{stack + sizeof(uint64_t)};
  for (auto* list : {&launched.arguments, &launched.environment}) {
    for (uint64_t text = 0; (text = std::exchange(next, next[1]).read()) != 0;) {
      list->emplace_back(user_string(text, MiB));
    }
  }
  std::map<uint64_t, uint64_t> auxiliary;
  for (; next.read() != AT_NULL; next = next[2]) auxiliary[next.read()] = next[1].read();
  launched.vdso = auxiliary[AT_SYSINFO_EHDR];
} catch (const Failure&) {  // NOLINT(bugprone-empty-catch)
}

std::vector<void (*)()>& AtStart::all() {
  static std::vector<void (*)()> functions;
  return functions;
}

const rlimit& limit_of(int resource) { return limits().at(resource); }

}  // namespace keel::kernel
