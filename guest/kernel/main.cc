// The guest's kernel. The runner starts it inside a VM whose program has just made a system call that needs
// it.
#include <malloc.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cerrno>

#include "kernel/console.h"
#include "kernel/exec.h"
#include "kernel/process.h"
#include "kernel/threads.h"

namespace {
bool libc_is_starting = true;
}  // namespace

// When brk is refused, malloc turns to mmap in spite of M_MMAP_MAX. In a Go program's VM it would get a mere
// reservation, and the VM would end at the first page for which there is no memory.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): --wrap sets the names.
extern "C" decltype(mmap) __real___mmap;
extern "C" void* __wrap___mmap(void* address, size_t size, int access, int flags, int file, off_t offset) {
  if (libc_is_starting) return __real___mmap(address, size, access, flags, file, offset);
  errno = ENOMEM;
  return MAP_FAILED;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

int main() {
  using namespace keel;
  using namespace keel::kernel;
  mallopt(M_MMAP_MAX, 0);  // Its heap is apart from the program's mappings.
  libc_is_starting = false;

  vm::Handover handover{};
  call_runner(vm::KernelCall::take_over, &handover);
  read_launch(handover.first_stack);
  open_console();
  for (const auto start : AtStart::all()) start();

  Thread& first = add_thread(all_processes().at(kFirstProcessId));
  first.turn.registers = handover.registers;
  if (handover.registers.rip == 0) load_first_program();
  first.clear_tid = handover.clear_tid;
  size_t list_size = 0;
  forward(SYS_get_robust_list, 0, &first.robust_list, &list_size);
  first.signals.blocked = handover.blocked_signals;
  for (int signal = 1; signal < NSIG; ++signal) {
    if ((handover.pending_signals & set_of(signal)) != 0) send_signal(signal_info(signal, SI_TKILL), first);
  }
  run_threads();
}
