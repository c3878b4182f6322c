#include "vm/runner/kernel_host.h"

#include <sys/syscall.h>
#include <cstring>

#include "protocol/network/batch.h"
#include "vm/executable.h"
#include "vm/runner/cpuid.h"
#include "vm/runner/owed.h"

// The build puts the kernel's executables here.
extern "C" const char keel_kernel_image[], keel_kernel_image_end[], keel_service_kernel_image[],
    keel_service_kernel_image_end[];

namespace keel::vm {
namespace {

constexpr uint32_t kGuardPages = 16;
constexpr uint64_t kLeastRoom = 256 * KiB;  // For its stack and heap.

// A stop in a call keeps only the control and status words, and the kernel should not have to know.
void fill_in_vectors(Registers& registers) {
  if (std::exchange(registers.in_call, 0) == 0) return;
  const VectorState& live = registers.vectors;
  registers.vectors = {.x87_control = live.x87_control,
                       .x87_status = live.x87_status,
                       .mxcsr = live.mxcsr,
                       .parts_in_use = kLegacyParts};
}

}  // namespace

bool KernelHost::load() {
  Memory& memory = guest_.memory;
  const std::string_view file =
      state_.with_services != 0 ? std::string_view(keel_service_kernel_image, keel_service_kernel_image_end)
                                : std::string_view(keel_kernel_image, keel_kernel_image_end);
  // The stack, a guard, the kernel's program and then its heap. A runner of 0.5.0 may have let a mapping grow
  // into the first of their addresses.
  const uint32_t first = memory.space().region_at(kKernelPages.end - 1).pages.within(kKernelPages).first;
  const PageRun stack_place{first + kGuardPages, first + kGuardPages + pages_for(MiB)};
  const uint64_t base = address_of(stack_place.end + kGuardPages);
  const Executable kernel = read_executable(file, file.size(), base).value();
  const uint32_t needed = pages_for(kernel.end() - base + kLeastRoom) + 3 * memory.space().frame_size();
  if (memory.space().longest_free_run() < needed || memory.space().full() ||
      !memory.space().all_free({first, kKernelPages.end})) {
    if (!std::exchange(said_no_room_, true)) {
      guest_.note("threads, signals and descriptors need %lu KiB of free memory", address_of(needed) / KiB);
    }
    return false;
  }

  // Nothing here yields, so no checkpoint holds half a kernel.
  const auto write = [&](uint64_t address, std::string_view bytes) {
    bytes.copy(memory.writable(address, bytes.size()), bytes.size());
  };
  for (const Elf64_Phdr& segment : kernel.segments) {
    const PageRun pages = pages_of(segment.p_vaddr, segment.p_memsz);
    memory.set(pages, kMapped | PROT_READ | PROT_WRITE);
    write(segment.p_vaddr, file.substr(segment.p_offset, segment.p_filesz));
    memory.set(pages, kMapped | protection_of(segment));
  }
  memory.set(stack_place, kMapped | PROT_READ | PROT_WRITE);
  const std::string stack = first_stack(address_of(stack_place.end), kernel, {{"kernel"}, {kBaselineCpu}});
  write(address_of(stack_place.end) - stack.size(), stack);

  state_.heap_start = state_.heap_end = address_of(pages_for(kernel.end()));
  state_.resting = guest_.registers;
  guest_.registers = {.rsp = address_of(stack_place.end) - stack.size(), .rip = kernel.entry};
  guest_.state.asked_for_path = 0;
  guest_.state.kernel_version = kKernelVersion;
  guest_.state.kernel_has_tcp = state_.with_services;
  trap_cpuid();
  return true;
}

int64_t KernelHost::take_over(uint64_t address) {
  GuestState& state = guest_.state;
  return system_calls_.put(
      address, Handover{state_.resting, std::exchange(state.blocked_signals, 0),
                        std::exchange(state.pending_signals, 0), state.clear_tid, state.first_stack});
}

Turn& KernelHost::turn_at(uint64_t address) {
  if (address % alignof(Turn) != 0 || !guest_.memory.allows(address, sizeof(Turn), PROT_WRITE)) {
    guest_.note("the guest has overwritten its kernel");
    guest_.exit(0, SIGSEGV);
    scheduler_.end();
  }
  return *reinterpret_cast<Turn*>(guest_.memory.writable(address, sizeof(Turn)));
}

void KernelHost::run_thread(uint64_t address) {
  const Turn& turn = turn_at(address);
  state_.resting = std::exchange(guest_.registers, turn.registers);
  guest_.state.exit_call = ExitCall::none;
  state_.turn = address;
  state_.limits = turn.limits;
  scheduler_.turn_begins();
}

void KernelHost::check_turn() {
  if (!thread_running()) return;
  if (guest_.inputs.has(state_.limits.stop_for_input)) return stop_thread(Stop::input);
  if (guest_.pieces.tell_news()) return stop_thread(Stop::pieces);
  if (std::exchange(guest_.state.has_untold_standstill, 0) != 0) return stop_thread(Stop::stood_still);
  if (state_.limits.deadline != kNever && guest_.clock() >= state_.limits.deadline)
    stop_thread(Stop::deadline);
}

void KernelHost::stop_thread(Stop why, const Trap& trap) {
  Turn& turn = turn_at(std::exchange(state_.turn, 0));
  turn.registers = std::exchange(guest_.registers, state_.resting);
  fill_in_vectors(turn.registers);
  if (why == Stop::system_call && (turn.registers.rax == SYS_exit_group || turn.registers.rax == SYS_exit))
    guest_.state.exit_call = ExitCall::begun;
  guest_.state.call = {};  // Other threads may run before this one makes its call again.
  if (why == Stop::fault) {
    turn.signal = trap.signal;
    turn.code = trap.code;
    turn.address = trap.address;
    turn.trap_number = trap.number;
    turn.error_code = trap.error_code;
  }
  guest_.cpu.complete({.kind = TrapKind::call}, static_cast<int64_t>(why));
}

void KernelHost::idle(int64_t deadline, uint32_t inputs) {
  if (deadline > guest_.clock()) guest_.inputs.release_outcomes();
  scheduler_.wait(deadline, inputs);
}

int64_t KernelHost::write_blocks(uint64_t list, uint64_t count) {
  Memory& memory = guest_.memory;
  if (count > kMostBlockWrites || !memory.allows(list, count * sizeof(BlockWrite), PROT_READ)) return -EINVAL;
  std::vector<BlockWrite> writes(count);
  memory.readable(list, count * sizeof(BlockWrite)).copy(reinterpret_cast<char*>(writes.data()), SIZE_MAX);
  for (const auto [block, address] : writes) {
    if (block >= guest_.sizes.disk_pages || !memory.allows(address, kPageSize, PROT_READ)) return -EINVAL;
  }
  for (const auto [block, address] : writes) {
    const auto first = static_cast<uint32_t>(block);
    guest_.disk.write({first, first + 1}, memory.readable(address, kPageSize).data());
  }
  return 0;
}

int64_t KernelHost::take_piece(uint64_t address, uint64_t size, bool amid_copy) {
  if (!guest_.memory.allows(address, size, PROT_WRITE)) return -EFAULT;
  return guest_.pieces.take(amid_copy, [&](std::string_view piece) {
    piece = piece.substr(0, size);
    return static_cast<int64_t>(piece.copy(guest_.memory.writable(address, piece.size()), piece.size()));
  });
}

int64_t KernelHost::take_packet(uint64_t address, uint64_t size) {
  const std::optional<Frame> frame = guest_.link.peek_packet();
  if (!frame) return 0;
  size = std::min(size, frame->body.size());
  if (!guest_.memory.allows(address, size, PROT_WRITE)) return -EFAULT;
  frame->body.copy(guest_.memory.writable(address, size), size);
  guest_.link.pop_packet();
  return static_cast<int64_t>(size);
}

int64_t KernelHost::send_packet(uint64_t list, uint64_t count) {
  Memory& memory = guest_.memory;
  std::array<Span, kMostSpans> spans;
  if (count > spans.size() || !memory.allows(list, count * sizeof(Span), PROT_READ)) return -EINVAL;
  memory.readable(list, count * sizeof(Span)).copy(reinterpret_cast<char*>(spans.data()), sizeof spans);
  std::array<std::string_view, kMostSpans> pieces;
  size_t total = 0;
  for (size_t place = 0; place < count; ++place) {
    const auto [address, size] = spans[place];
    if (!memory.allows(address, size, PROT_READ)) return -EFAULT;
    total += size;
    if (total > network::kLargestRecord) return -EMSGSIZE;
    pieces[place] = memory.readable(address, size);
  }
  if (total == 0) return -EMSGSIZE;
  guest_.link.send_packet(std::span(pieces).first(count));
  return 0;
}

int64_t KernelHost::raise_format(uint64_t format) {
  guest_.state.format = std::max(guest_.state.format, format);
  return 0;
}

int64_t KernelHost::set_kind(PageRun run, uint32_t kind) {
  const AddressSpace& space = guest_.memory.space();
  if (!is_paged(guest_.state.format)) return -ENOSYS;
  if (run.empty() || space.leading(run, kMapped) != run) return -EINVAL;
  kind = kMapped | (kind & (kAnyAccess | kFromFile | kShared | kAbsent | kWasWritable | kCopyOnWrite));
  const Region first = space.region_at(run.first);
  if (first.kind == kind && first.pages.contains(run)) return 0;
  const bool whole_regions =
      first.pages.first == run.first && space.region_at(run.end - 1).pages.end == run.end;
  if (space.full() && !whole_regions) return -ENOMEM;
  guest_.memory.set(run, kind);
  return 1;
}

bool KernelHost::serve_call() {
  if (!loaded() || thread_running()) return false;
  const uint64_t a = guest_.registers.rsi;
  const uint64_t b = guest_.registers.rdx;
  int64_t result = 0;
  switch (static_cast<KernelCall>(guest_.registers.rdi)) {
    case KernelCall::take_over:
      result = take_over(a);
      break;
    case KernelCall::run_thread:
      run_thread(a);
      return true;
    case KernelCall::idle:
      idle(static_cast<int64_t>(a), b);
      result = std::exchange(guest_.state.has_untold_standstill, 0) != 0 ? kStoodStill
               : guest_.pieces.tell_news()                               ? kHasPieces
               : guest_.inputs.has(b)                                    ? 1
                                                                         : 0;
      break;
    case KernelCall::take_piece:
      result = take_piece(a, b, guest_.registers.rcx != 0);
      break;
    case KernelCall::take_packet:
      result = take_packet(a, b);
      break;
    case KernelCall::send_packet:
      result = send_packet(a, b);
      break;
    case KernelCall::listens:
      if (guest_.state.not_serving == 0 &&
          std::ranges::any_of(channel().control.ports, [a](uint16_t port) { return port == a; }))
        guest_.link.send_up();
      break;
    case KernelCall::has_input:
      result = guest_.inputs.has(a) ? 1 : 0;
      break;
    case KernelCall::take_abandoned:
      result = static_cast<int64_t>(guest_.inputs.take_abandoned());
      break;
    case KernelCall::allows:
      result = guest_.memory.allows(a, b, guest_.registers.rcx) ? 1 : 0;
      break;
    case KernelCall::forward:
      result = system_calls_.serve_forwarded(a);
      break;
    case KernelCall::set_heap:
      guest_.state.heap_start = guest_.state.heap_end = a;
      guest_.state.first_stack = b;
      break;
    case KernelCall::note_file_pages:
      guest_.memory.space().for_each(pages_of(a, b), [this](Region region) {
        const AddressSpace& space = guest_.memory.space();
        const bool fits = !space.full() || space.region_at(region.pages.first).pages == region.pages;
        if ((region.kind & kMapped) != 0 && fits) guest_.memory.set(region.pages, region.kind | kFromFile);
      });
      break;
    case KernelCall::region_at:
      result = system_calls_.put(b, guest_.memory.space().region_at(a));
      break;
    case KernelCall::write_blocks:
      result = write_blocks(a, b);
      break;
    case KernelCall::root_laid:
      guest_.link.send_root_laid();
      while (guest_.link.uncut().output_bytes > 0)
        scheduler_.wait(guest_.clock() + Duration(1ms).count(), kNoInput);
      break;
    case KernelCall::switching:
      guest_.link.send_switching();
      break;
    case KernelCall::is_backed:
      result = guest_.memory.space().image_page(page_of(a)) ? 1 : 0;
      break;
    case KernelCall::can_back: {
      const AddressSpace& space = guest_.memory.space();
      const uint32_t pages = pages_for(std::min(a, space.direct().bytes()));
      result = space.has_frames(pages / space.frame_size() + 2 + guest_.reserved_frames() / 4) ? 1 : 0;
      break;
    }
    case KernelCall::discard_block:
      result = a >= guest_.sizes.disk_pages ? -EINVAL : guest_.disk.discard(a) ? 0 : -EAGAIN;
      break;
    case KernelCall::holds_swaps:
    case KernelCall::passes_hold:
      break;
    case KernelCall::vouches_for_last_replies:
      guest_.state.exit_call = ExitCall::none;
      break;
    case KernelCall::expects_caller:
      guest_.state.expects_caller = a;
      break;
    case KernelCall::set_owed_table:
      guest_.state.owed_table = a;
      break;
    case KernelCall::next_inherited: {
      OwedRecord record;
      result = next_inherited(a, record);
      if (result == 1 && system_calls_.put(b, record) != 0) result = -EFAULT;
      break;
    }
    case KernelCall::takes_notes:
      result = channel().control.setup.trial ? 0 : 1;
      break;
    case KernelCall::start_paging:
      result = raise_format(kPagedImageFormat);
      break;
    case KernelCall::start_copying_on_write:
      result = raise_format(kForkedImageFormat);
      break;
    case KernelCall::stood_still_since:
      result = guest_.stood_still_since(static_cast<int64_t>(a), b != 0);
      break;
    case KernelCall::set_kind:
      result = set_kind(pages_of(a, b), guest_.registers.rcx);
      break;
    case KernelCall::start_processes:
      guest_.state.has_processes = 1;
      result = system_calls_.put(a, Heap{guest_.state.heap_start, guest_.state.heap_end});
      break;
    case KernelCall::takes_term:
      guest_.state.took_term = 1;
      break;
    case KernelCall::set_mirrors:
      result = guest_.mirrors.read(guest_.memory, a, b, guest_.sizes.disk_pages) ? 0 : -EINVAL;
      if (result == 0) std::tie(state_.mirrors, state_.mirror_count) = std::pair(a, b);
      break;
    case KernelCall::set_signaller:
      guest_.state.signaller = a;
      break;
    case KernelCall::serving:
      guest_.state.not_serving = 0;
      guest_.link.send_up();
      break;
    case KernelCall::crash: {
      const Turn& turn = turn_at(a);
      guest_.registers = turn.registers;
      guest_.crash(static_cast<int>(b % NSIG), turn.address);
      return true;
    }
    default:
      return false;
  }
  guest_.cpu.complete({.kind = TrapKind::call}, result);
  return true;
}

}  // namespace keel::vm
