// keel-runner: runs one guest for keeld. Its only argument is the VM's name, for the process list.
#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstring>

#include "vm/runner/cpuid.h"
#include "vm/runner/devices.h"
#include "vm/runner/kernel_host.h"
#include "vm/runner/sandbox.h"
#include "vm/runner/termination.h"

namespace keel::vm {
namespace {

constexpr uint64_t kGeneralProtection = 13;
constexpr uint32_t kShareForEnd = 8;  // Of the reserved frames.

// When memory runs out, the kernel is to kill one guest, which resumes, and not the daemon with all of them.
void be_killed_first() {
  const int file = ::open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC);
  std::ignore = ::write(file, "1000", 4);
  ::close(file);
}

class Runner {
 public:
  explicit Runner(Guest& guest) : guest_(guest) {
    guest.memory.withholds_frames = [this](uint32_t place) { return takes_last_frames(place); };
  }

  [[noreturn]] void run() {
    Cpu::interrupt();  // So that the scheduler waits for the first lease.
    if (kernel_.loaded() || guest_.state.kernel.with_services != 0) trap_cpuid();
    try {
      // With no instruction to start at, the kernel must find the program among the VM's files.
      if (guest_.state.heap_start == 0 && !kernel_.loaded() && !kernel_.load()) guest_.exit(0, SIGKILL);
      termination_.begin();
      while (guest_.state.exited == 0) step();
    } catch (const OutOfMemory& error) {
      note_no_memory(error.address);
      guest_.exit(0, SIGKILL);
    }
    scheduler_.end();
  }

 private:
  void note_no_memory(uint64_t address) {
    guest_.note("the guest ran out of memory: no page is free for address %#lx", address);
  }

  // Wherever a kernel uses its program's memory, it is ready to fail. Amid its own it may be in `malloc`.
  bool kernel_can_end_at(uint32_t place) const {
    return guest_.kernel_sees_to_end() && guest_.state.killed == 0 && !kKernelPages.contains(place);
  }

  bool kernel_can_free_mutexes() const {
    const GuestState& state = guest_.state;
    return guest_.kernel_sees_to_end() && state.killed == 0 && state.kernel_version >= kFirstToEndAnywhere;
  }

  // A kernel needs these to see to its program's end.
  bool takes_last_frames(uint32_t place) const {
    const AddressSpace& space = guest_.memory.space();
    const uint32_t reserve = guest_.reserved_frames();
    // The count of free pages spares most faults the search.
    return space.free_pages() < 2 * reserve * space.frame_size() && kernel_can_end_at(place) &&
           !space.has_frames(reserve / kShareForEnd + 1);
  }

  void step() try {
    system_calls_.finish();
    scheduler_.yield();
    kernel_.check_turn();
    Trap trap = guest_.cpu.run();
    for (; only_asks(trap); trap = guest_.cpu.run()) on_call(trap);
    switch (trap.kind) {
      case TrapKind::interrupt:
        return;
      case TrapKind::call:
        on_call(trap);
        break;
      case TrapKind::system_call:
        on_system_call(trap);
        break;
      case TrapKind::page_fault:
        return on_page_fault(trap);
      case TrapKind::crash:
        return on_crash(trap);
    }
    guest_.state.call = {};
  } catch (const OutOfMemory& error) {
    const bool is_sound = kernel_can_end_at(page_of(error.address));
    if (!is_sound && !kernel_can_free_mutexes()) throw;
    note_no_memory(error.address);
    termination_.kill_at_once(!is_sound);
  }

  // Most calls are of these. They change nothing that the scheduler looks at.
  bool only_asks(const Trap& trap) const {
    const auto call = static_cast<uint32_t>(guest_.registers.rdi);
    return trap.kind == TrapKind::call &&
           (call == KEEL_CALL_NOW || call == kWallClockCall || call == KEEL_CALL_DISK_BLOCKS ||
            KernelCall{call} == KernelCall::allows);
  }

  void on_call(const Trap& trap) {
    if (termination_.replaces_call() || kernel_.serve_call()) return;
    const uint32_t seen = guest_.link.updates();
    const auto result = serve_call(guest_, scheduler_);
    if (static_cast<uint32_t>(guest_.registers.rdi) == KEEL_CALL_WAIT_UNTIL && result == KEEL_NOTHING) {
      guest_.cpu.polled_in_vain(seen);
    }
    result ? complete(trap, *result) : kernel_.stop_thread(Stop::waiting);
  }

  void on_system_call(const Trap& trap) {
    const SystemCall call = SystemCall::in(guest_.registers);
    if (kernel_.thread_running() && !system_calls_.needs_no_kernel(call)) {
      return kernel_.stop_thread(Stop::system_call);
    }
    const auto result = system_calls_.serve(call);
    // The program makes its call again once the kernel has started.
    if (!result && !kernel_.loaded() && kernel_.load()) return;
    complete(trap, result ? *result : system_calls_.refuse(call));
  }

  // A call checks its pointers before it does anything, so the thread can make it again.
  void complete(const Trap& trap, int64_t result) {
    const auto absent = guest_.memory.take_absent();
    if (result != -EFAULT || !absent || !kernel_.thread_running()) return guest_.cpu.complete(trap, result);
    kernel_.stop_thread(Stop::fault, {.signal = SIGSEGV, .code = SEGV_ACCERR, .address = *absent});
  }

  void on_page_fault(Trap trap) {
    Memory& memory = guest_.memory;
    if (!memory.allows(trap.address, 1, trap.access())) {
      const bool mapped = in_address_space(trap.address, 1) &&
                          (memory.space().region_at(page_of(trap.address)).kind & kMapped) != 0;
      trap.signal = SIGSEGV;
      trap.code = mapped ? SEGV_ACCERR : SEGV_MAPERR;
      return on_crash(trap);
    }
    memory.read_ahead(trap.address);
    if (trap.access() != PROT_WRITE) {
      memory.readable(trap.address, 1);
    } else if (kernel_.loaded()) {
      memory.open_ahead(trap.address);
    } else {
      memory.writable(trap.address, 1);
    }
  }

  bool is_cpuid(const Trap& trap) {
    const uint64_t address = guest_.registers.rip;
    return trap.number == kGeneralProtection && guest_.memory.allows(address, kCpuidCode.size(), PROT_EXEC) &&
           guest_.memory.readable(address, kCpuidCode.size()) == kCpuidCode;
  }

  void on_crash(const Trap& trap) {
    if (trap.uses != nullptr) {
      guest_.note("the guest uses %s, which its next host may lack", trap.uses);
    } else if (is_cpuid(trap)) {
      return answer_cpuid(guest_.registers);
    } else if (kernel_.thread_running()) {
      return kernel_.stop_thread(Stop::fault, trap);
    }
    guest_.crash(trap.signal, trap.address);
  }

  Guest& guest_;
  Scheduler scheduler_{guest_};
  SystemCalls system_calls_{guest_, scheduler_};
  KernelHost kernel_{guest_, scheduler_, system_calls_};
  Termination termination_{guest_, kernel_, system_calls_};
};

}  // namespace
}  // namespace keel::vm

int main() {
  using namespace keel::vm;
  const Setup setup = channel().control.setup;
  if (setup.format != kChannelFormat)
    give_up(keel::Errc::io, "keel-runner and keeld are of different versions");
  prctl(PR_SET_NAME, kRunnerName);  // The daemon may have started it through a descriptor.
  die_with(setup.daemon_pid);
  be_killed_first();
  static Guest guest(setup);
  // Twice the writes, because a block that is written again is held in two versions until the next cut.
  enter_sandbox(address_of(setup.sizes.memory_pages) * (setup.checks_patches ? 3 : 1) +
                (setup.trial ? 2 * kMaxTrialWrites : 0));
  guest.link.send_started();
  guest.resume();
  Runner(guest).run();
}
