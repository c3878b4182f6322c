#include "vm/runner/termination.h"

#include <sys/syscall.h>

#include <cstring>

namespace keel::vm {
namespace {

constexpr uint64_t kGuestPid = 1;
constexpr uint64_t kBelowFrames = 2 * KiB;  // The handler has read its arguments before it goes this deep.
constexpr uint64_t kStackAlignment = 16;

using CallTable = std::array<uint64_t, 512>;

// The first kernel has one handler for the calls that return 0, and none for those that the runner serves.
bool is_call_table(const CallTable& table) {
  const auto in_kernel = [](uint64_t address) {
    return in_address_space(address, 1) && kKernelPages.contains(page_of(address));
  };
  return in_kernel(table[SYS_kill]) && in_kernel(table[SYS_getuid]) &&
         table[SYS_getuid] == table[SYS_getgid] && table[SYS_getuid] == table[SYS_geteuid] &&
         table[SYS_getuid] == table[SYS_getppid] && table[SYS_kill] != table[SYS_getuid] &&
         table[SYS_fork] == 0 && table.back() == 0 &&
         std::ranges::all_of(table, [&](uint64_t handler) { return handler == 0 || in_kernel(handler); });
}

}  // namespace

void Termination::begin() {
  if (!due() || guest_.state.exited != 0) return;
  if (kernel_.thread_running()) kernel_.stop_thread(Stop::deadline);
  if (kernel_.loaded()) return;
  system_calls_.serve({SYS_tgkill, {kGuestPid, kGuestPid, take_signal()}});
}

uint64_t Termination::take_signal() {
  if (kills_) {
    guest_.state.killed = 1;
    return SIGKILL;
  }
  guest_.state.terminated_for = wanted_;
  return SIGTERM;
}

// Only between turns is the kernel sure to be in the middle of nothing.
bool Termination::replaces_call() {
  Registers& registers = guest_.registers;
  const auto call = static_cast<KernelCall>(registers.rdi);
  if (!due() || !kernel_.loaded() || (call != KernelCall::run_thread && call != KernelCall::idle))
    return false;
  const uint64_t signal = take_signal();
  const uint64_t signaller = guest_.state.signaller != 0 ? guest_.state.signaller : find_signaller();
  const uint64_t arguments = registers.rsp - kBelowFrames;
  if (signaller == 0 || system_calls_.put(arguments, SystemCall{SYS_kill, {kGuestPid, signal}}) != 0) {
    guest_.note("SIGTERM cannot be sent: the guest has overwritten its kernel");
    return false;
  }
  registers.rdi = arguments;
  registers.rip = signaller;
  return true;
}

void Termination::kill_at_once(bool amid_own_memory) {
  guest_.state.killed = 1;
  if (kernel_.thread_running()) return kernel_.stop_thread(Stop::fault, {.signal = SIGKILL});
  Registers& registers = guest_.registers;
  const uint64_t arguments = (registers.rsp - kBelowFrames) / kStackAlignment * kStackAlignment;
  if (system_calls_.put(arguments, SystemCall{SYS_exit_group, {amid_own_memory}}) != 0)
    return guest_.exit(0, SIGKILL);
  guest_.state.call = {};
  registers.rdi = arguments;
  registers.rsp = arguments - sizeof(uint64_t);  // As after a call, which never returns.
  registers.rip = guest_.state.signaller;
}

// The first kernel names no signaller, and where its functions are depends on who compiled it. Its table of
// system calls can be told by its shape, among the variables that lie just below its heap.
uint64_t Termination::find_signaller() {
  const uint64_t end = guest_.state.kernel.heap_start;
  uint64_t begin = end;
  while (kKernelPages.contains(page_of(begin - kPageSize)) &&
         guest_.memory.allows(begin - kPageSize, kPageSize, PROT_WRITE))
    begin -= kPageSize;
  const std::string_view variables = guest_.memory.readable(begin, end - begin);
  CallTable table;
  for (size_t at = 0; at + sizeof table <= variables.size(); at += sizeof(uint64_t)) {
    std::memcpy(table.data(), &variables[at], sizeof table);
    if (is_call_table(table)) return table[SYS_kill];
  }
  return 0;
}

}  // namespace keel::vm
