#include "vm/runner/daemon_link.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "protocol/network/guest_notes.h"
#include "vm/runner/cpu.h"

namespace keel::vm {
namespace {

constexpr size_t kSmallRing = 2 * RingWriter::kRewindAt;

}  // namespace

void DaemonLink::sleep(uint32_t seen_updates, uint32_t reasons, Time deadline) {
  const timespec until = to_timespec(deadline.time_since_epoch());
  control_.waiting_for = reasons;
  syscall(SYS_futex, &control_.updates, FUTEX_WAIT_BITSET, seen_updates,
          deadline == Time::max() ? nullptr : &until, nullptr, FUTEX_BITSET_MATCH_ANY);
  control_.waiting_for = 0;
}

bool DaemonLink::interrupt_for(uint32_t seen_updates, uint32_t reasons) {
  control_.waiting_for = reasons | kWakeBySignal;
  return updates() == seen_updates;
}

std::optional<Frame> DaemonLink::peek_input() {
  if (const auto frame = inputs_.peek()) return frame;
  if (control_.inputs_held != 0 && control_.inputs_held.exchange(0) != 0) ring_doorbell();
  return std::nullopt;
}

void DaemonLink::show(const Vitals& vitals, const OwingFrame& owing) {
  control_.free_pages = vitals.free_bytes / kPageSize;
  control_.old_kernel = vitals.old_kernel;
  control_.sees_to_end = vitals.sees_to_end;
  control_.lacks_tcp = vitals.lacks_tcp;
  control_.owing.known = owing.known;
  control_.owing.first_kernel = owing.first_kernel;
  control_.owing.keeps_read = owing.keeps_read;
  control_.owing.newest = owing.newest;
  control_.owing.last = owing.last;
  control_.owing.acknowledges = owing.acknowledges;
  control_.resumed = 1;
}

void DaemonLink::count_input(size_t passed) {
  const Passing passing{static_cast<uint32_t>(uncut_.inputs), static_cast<uint32_t>(passed)};
  if (passed > 0) send(FrameKind::passed, {bytes_of(passing)});
  ++uncut_.inputs;
}

std::span<char> DaemonLink::wait_for_room(size_t least) {
  if (std::exchange(rewind_next_, false)) outputs_.rewind();
  for (uint64_t rung_at = UINT64_MAX;;) {
    const uint32_t seen = updates();
    const std::span<char> room = outputs_.room(least);
    if (!room.empty()) return room;
    if (std::exchange(rung_at, control_.outputs.written) != control_.outputs.written) ring_doorbell();
    sleep(seen, kWakeRoom, Time::max());
    Cpu::interrupt();  // Sleeping withdrew any request for interrupts, so the scheduler must look again.
  }
}

size_t DaemonLink::send_joined(FrameKind kind, std::span<const std::string_view> pieces) {
  size_t size = 0;
  for (const std::string_view piece : pieces) size += piece.size();
  char* out = wait_for_room(size).data();
  for (const std::string_view piece : pieces) out += piece.copy(out, piece.size());
  outputs_.commit(kind, size);
  return size;
}

void DaemonLink::send_swap(uint32_t outlet, std::string_view key, std::optional<std::string_view> expected,
                           std::string_view value) {
  const SwapFrame frame{static_cast<uint32_t>(key.size()),
                        expected ? static_cast<int32_t>(expected->size()) : -1, outlet,
                        static_cast<uint32_t>(uncut_.inputs)};
  uncut_.output_bytes += send(FrameKind::swap, {bytes_of(frame), key, expected.value_or(""), value});
  ++uncut_.swaps;
}

// Only what the guest will wait for hastens the epoch's end.
void DaemonLink::send_call(const CallFrame& frame, std::string_view head, std::string_view body) {
  const size_t size = send(FrameKind::call, {bytes_of(frame), head, body});
  const auto step = static_cast<CallStep>(frame.step);
  if (step == CallStep::made || step == CallStep::wants) uncut_.output_bytes += size;
}

void DaemonLink::send_reply(uint64_t ticket, std::string_view body) {
  uncut_.output_bytes += send(FrameKind::reply, {bytes_of(ReplyFrame{ticket}), body});
  ++uncut_.replies;
  reply_bytes_ += body.size();
}

void DaemonLink::send_packet(std::span<const std::string_view> pieces) {
  const size_t size = send_joined(FrameKind::packet, pieces);
  // Nobody waits for that note. To cut for it would leave the write's own packet to a further epoch.
  if (!network::guest_notes::read<network::guest_notes::Wrote>(pieces.front())) uncut_.output_bytes += size;
  ++uncut_.packets;
}

void DaemonLink::send_console(std::string_view text) {
  if (!text.empty()) uncut_.console_bytes += send(FrameKind::console, {text});
}

void DaemonLink::send_up() {
  if (!std::exchange(up_, true) && control_.report_up != 0) uncut_.output_bytes += send(FrameKind::up, {"!"});
}

void DaemonLink::send_root_laid() { uncut_.output_bytes += send(FrameKind::root_laid, {"!"}); }

void DaemonLink::send_switching() {
  if (!std::exchange(uncut_.switching, true)) send(FrameKind::switching, {"!"});
}

void DaemonLink::send_started() {
  control_.started = 1;
  ring_doorbell();
}

void DaemonLink::close_changes_frame() {
  if (control_.setup.checks_patches) patch_check_.check({changes_room_.data(), changes_size_});
  if (changes_size_ > 0) outputs_.commit(FrameKind::changes, changes_size_);
  bytes_ += std::exchange(changes_size_, 0);
  changes_room_ = {};
}

void DaemonLink::next_changes_frame() {
  close_changes_frame();
  changes_room_ = wait_for_room(kMaxPatchSize);
}

void DaemonLink::trim_ring() {
  if (control_.outputs.read != control_.outputs.written) return;
  const auto rest = std::span(channel().outputs).subspan(kSmallRing);
  madvise(rest.data(), rest.size(), MADV_REMOVE);
  ring_grown_ = false;
}

void DaemonLink::send_cut(CutFrame cut) {
  close_changes_frame();
  ring_grown_ |= control_.outputs.written % sizeof(Channel::outputs) > kSmallRing;
  cut.inputs_taken = std::exchange(uncut_, {}).inputs;
  send(FrameKind::cut, {bytes_of(cut)});
  ++epochs_;
  // Rewinding leaves little room at first, which would stall a large epoch.
  rewind_next_ = bytes_ - std::exchange(bytes_at_cut_, bytes_) < RingWriter::kRewindAt / 2;
  ring_doorbell();
}

}  // namespace keel::vm
