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

int64_t sys_prlimit64(int id, unsigned resource, User<rlimit> given, User<rlimit> old) {
  Process* process = id == 0 ? &current_process() : find_process(id);
  if (process == nullptr) return -ESRCH;
  if (resource >= RLIMIT_NLIMITS) return -EINVAL;
  const rlimit before = process->limits[resource];
  if (const auto wanted = given.read_if_given()) {
    if (wanted->rlim_cur > wanted->rlim_max) return -EINVAL;
    if (wanted->rlim_max > before.rlim_max) return -EPERM;
    const bool honoured = resource == RLIMIT_NOFILE || resource == RLIMIT_CORE;
    if (!honoured && wanted->rlim_cur != before.rlim_cur) {
      return refuse("setrlimit " + std::to_string(resource), EPERM);
    }
    process->limits[resource] = *wanted;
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

const Calls kCalls{
    {SYS_prlimit64, handler<sys_prlimit64>},
    {SYS_getrlimit, handler<sys_getrlimit>},
    {SYS_setrlimit, handler<sys_setrlimit>},
    {SYS_uname, handler<sys_uname>},
};

}  // namespace

std::optional<std::string> Launch::variable(std::string_view name) const {
  for (const std::string& entry : environment) {
    if (entry.starts_with(name) && entry[name.size()] == '=') return entry.substr(name.size() + 1);
  }
  return std::nullopt;
}

void prepare_to_end(Ending ending) {
  const bool was_asked = host_has_signalled;  // A signal may still come, when nobody is there to get it.
  abandon_all_robust_futexes();
  if (at_end != nullptr) at_end(ending);
  if (ending != Ending::no_memory) drain_connections(was_asked);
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

const rlimit& limit_of(int resource) { return current_process().limits.at(resource); }

}  // namespace keel::kernel
