#include "vm/runner/scheduler.h"

#include <unistd.h>

#include "vm/runner/owed.h"

namespace keel::vm {
namespace {

constexpr Duration kLongestEpoch = 25ms;
// A checkpoint costs three hosts far more than a few pages do, and a sleeping guest has no work to lose.
constexpr Duration kLongestQuietEpoch = 5s;
constexpr size_t kQuietEpochPages = 16;
// Such a guest may also run for this part of the time that it sleeps. On a busy host, a few wakes take 25 ms.
constexpr int kWakingShare = 8;
// Outputs come in groups, such as a reply and the next swap, which are cheaper in one epoch.
constexpr Duration kLinger = 100us;
// After a cut, a busy guest runs for as long as that took, or kServingTurn times as long.
constexpr Duration kLongestTurn = 2ms;
constexpr int kServingTurn = 6;
// A service's runtime keeps thousands of pages hot. A cut compares them all, and so empties the processor's
// cache.
constexpr int kServicesTurn = 16;
// Beyond this, packets earn an epoch no overdraft. A stream would fill all of that, and so have only one
// epoch under way, with no overlap of its sending and its commits.
constexpr size_t kStreamBytes = 256 * KiB;
constexpr size_t kHotPagesForEachNew = 4;
constexpr Duration kTrimAfter = 1s;
constexpr Duration kLongestRun = 250ms;  // So that a guest which only computes does not seem to stand still.
// Enough for any one instruction.
constexpr size_t kLeastEpochPages = 8;
// Pages that hardly change cost few bytes, so an epoch takes more of them: each epoch costs a round trip.
// This bounds the one that finds them wholly rewritten instead.
constexpr size_t kMostSparsePages = 256;
constexpr size_t kLeastBytesAPage = kPageSize / 8;
// While scanning, only the timer stops the guest. It cannot write new pages faster than this.
constexpr Duration kFastestPage = 1500ns;

// `kinds` are bits of InputKind.
uint32_t wakes_for(uint32_t kinds) {
  return (wants_events(kinds) ? kWakeInput : kWakeNothing) |
         ((kinds & kPackets) != 0 ? kWakePackets : kWakeNothing);
}

}  // namespace

// Says whether the guest has just given an output that may bring the cut forward.
bool Scheduler::count_answers() {
  const DaemonLink::Uncut before = std::exchange(counted_, guest_.link.uncut());
  unanswered_ += counted_.inputs - before.inputs;
  if (counted_.output_bytes == before.output_bytes) return false;
  unanswered_ -= std::min<size_t>(unanswered_, 1);
  return output_ == Output::none || !serving();
}

// An output does not wait for a single other input, which may be the start of a long job. A service's does,
// since its cuts cost as much as its requests. Nothing shows which packets have been answered.
bool Scheduler::serving() const {
  const DaemonLink::Uncut& uncut = guest_.link.uncut();
  if (uncut.output_bytes < kStreamBytes && (uncut.packets_taken > 1 || guest_.inputs.has(kPackets)))
    return true;
  const size_t least = uncut.output_bytes == 0 || is_service() ? 1 : 2;
  return unanswered_ >= least || (unanswered_ + 1 == least && guest_.inputs.has(kAnyEvent));
}

// While its few threads wait for the bank, a service keeps other requests waiting for them.
bool Scheduler::may_have_queue() const { return read_owing(guest_).newest != 0; }

size_t Scheduler::epoch_limit() const {
  // A guest that was cut at its answer, and not once it waits, would need a further epoch for its last steps.
  const bool finishing = counted_.inputs > 0 && counted_.output_bytes > 0 && output_ != Output::hurried;
  return finishing || serving()
             ? std::min(std::max(pages_before_input_, epoch_pages_) + (Pace::kOverdraft - 1) * epoch_pages_,
                        kMaxEpochPages)
             : bulk_limit();
}

Time Scheduler::lingering_ends() const { return output_at_ + std::max(kLinger, guest_.link.linger()); }

Time Scheduler::output_due() const {
  if (output_ == Output::none) return Time::max();
  const Duration cut = std::ranges::min(cuts_took_);
  const int factor = is_service() ? kServicesTurn : kServingTurn;
  const Duration turn = serving() ? std::min(factor * cut, kLongestEpoch) : std::min(cut, kLongestTurn);
  return std::max(cut_ended_ + turn, output_ == Output::lingering ? lingering_ends() : output_at_);
}

size_t Scheduler::epoch_size() const {
  return guest_.memory.new_pages() + guest_.disk.dirty_blocks() * block_weight_ +
         guest_.link.uncut().output_bytes / kPageSize;
}

bool Scheduler::epoch_full() const {
  const DaemonLink::Uncut& uncut = guest_.link.uncut();
  return (epoch_size() >= bulk_limit() && epoch_size() >= epoch_limit()) ||
         uncut.replies >= kMaxEpochReplies || uncut.packets >= kMaxEpochPackets ||
         uncut.console_bytes + kMaxConsoleStep > limits::kConsole;
}

bool Scheduler::epoch_quiet() const {
  const DaemonLink::Uncut& uncut = guest_.link.uncut();
  return has_run() && uncut.inputs + uncut.output_bytes + uncut.console_bytes == 0 &&
         epoch_size() <= kQuietEpochPages;
}

void Scheduler::yield() {
  guest_.memory.between_steps();
  if (count_answers() || Cpu::interrupted() || epoch_full() || guest_.disk.full() ||
      guest_.link.awaits_reply_room())
    wait(0, kNoInput);
}

void Scheduler::found_no_input() {
  if (output_ == Output::lingering) {
    output_ = Output::hurried;
    Cpu::interrupt();
  }
  yield();
}

Time Scheduler::turn_deadline() const {
  const KernelState& kernel = guest_.state.kernel;
  return kernel.turn != 0 ? guest_.host_time(kernel.limits.deadline) : Time::max();
}

void Scheduler::turn_begins() {
  const bool hears_of_input =
      guest_.link.interrupts_for(wakes_for(guest_.state.kernel.limits.stop_for_input));
  if (!hears_of_input || !guest_.cpu.interrupts_by(turn_deadline())) Cpu::interrupt();
}

Pace Scheduler::look_around(Time now) {
  const Pace pace = guest_.link.pace();
  const size_t sparse_pages =
      std::min(pace.epoch_bytes / std::max(bytes_a_page_, kLeastBytesAPage), kMostSparsePages);
  const size_t whole_pages = std::clamp(pace.epoch_bytes / kPageSize, kLeastEpochPages, kMaxEpochPages);
  epoch_pages_ = std::max(whole_pages, sparse_pages);
  block_weight_ = was_of_blocks_ ? 1 : epoch_pages_ / whole_pages;
  if (is_service()) epoch_pages_ = std::max(epoch_pages_, guest_.memory.hot_pages() / kHotPagesForEachNew);
  if (guest_.link.bytes_cut() < pace.bytes) unpaid_pages_ = 0;
  guest_.disk.forget_applied(pace.applied);
  if (has_run()) guest_.memory.recount();
  count_answers();
  if (counted_.inputs == 0 && epoch_size() > epoch_pages_ && !serving()) pages_before_input_ = epoch_size();
  if (output_ == Output::none && counted_.output_bytes > 0) {
    output_ = Output::lingering;
    output_at_ = now;
  }
  if (output_ == Output::lingering && now >= lingering_ends()) output_ = Output::hurried;
  return pace;
}

void Scheduler::wait(const int64_t& deadline, uint32_t inputs) {
  DaemonLink& link = guest_.link;
  for (;;) {
    Cpu::take_interrupt();
    const uint32_t seen = link.updates();
    const Time last_lapse = link.lapsed_at();
    if (link.finishing()) cut_last();
    const Time now = host_now();
    guest_.note_standstill(now);
    const Time until = guest_.host_time(deadline);
    const Pace pace = look_around(now);
    const bool parked = now < until && !guest_.inputs.has(inputs) && !guest_.pieces.are_news() &&
                        guest_.state.has_untold_standstill == 0;
    if (parked && wants_events(inputs) && !may_have_queue()) unanswered_ = 0;
    const bool full = epoch_full();
    const Time due = std::min(cut_due_, output_due());
    const bool cut_wanted = full || now >= due || link.wants_list() || (parked && output_ != Output::none);
    if (cut_wanted && link.may_cut(pace)) {
      guest_.state.next_cut_by =
          (parked ? std::min(deadline, kNever / 2) : guest_.clock(now)) + kLongestQuietEpoch.count();
      cut(now);
      continue;
    }
    if (now >= guest_.memory.preloading_due()) {
      guest_.memory.preload_some();
      continue;
    }
    if (parked && now >= chores_due()) {
      do_chore(now);
      continue;
    }

    uint32_t reasons = kWakeFinish | (cut_wanted ? kWakePace : kWakeNothing);
    // A guest that has answered and only waits should be at rest, and not change again seconds later.
    const bool comes_to_rest = follows_output_ && deadline == kNever;
    const bool dozing = parked && !cut_wanted && epoch_quiet() && !comes_to_rest;
    Time wake = cut_wanted ? Time::max() : dozing ? quiet_ends_ : due;
    wake = std::min(wake, guest_.memory.preloading_due());
    if (parked) {
      reasons |= wakes_for(inputs);
      const bool is_leased = now < link.lease();
      reasons |= is_leased ? kWakeNothing : kWakeLease;
      wake = std::min({wake, is_leased ? until : Time::max(), chores_due()});
    } else if (now >= link.lease()) {
      reasons |= kWakeLease;
    } else if (full || guest_.disk.full() || link.awaits_reply_room()) {
      reasons |= kWakePace | kWakeInput;
    } else {
      reasons |= wakes_for(guest_.state.kernel.limits.stop_for_input);
      if (link.interrupt_for(seen, reasons)) return let_run(now, wake);
      continue;
    }
    guest_.cpu.no_interrupt_before(wake);
    if (parked && !has_run()) follows_output_ = false;
    if (parked) guest_.show_vitals();
    if (parked) link.falls_asleep(now);
    link.sleep(seen, reasons, wake);
    if (parked) {
      const Time woke = std::min(host_now(), until);
      link.wakes(woke);
      // Without a lease, nothing could have woken it. The daemon notes a lapse before it renews the lease.
      const Time lease = link.lease();
      const Time lapse = link.lapsed_at();
      guest_.note_slept_until(std::min(woke, lapse != last_lapse ? lapse : lease));
    }
    if (dozing) {
      const Duration slept = host_now() - now;
      cut_due_ = std::min(cut_due_ + slept + slept / kWakingShare, quiet_ends_);
    }
    if (!full) continue;
    const Duration held = host_now() - now;
    guest_.packer.guest_was_held(held);
    held_ += held;
  }
}

void Scheduler::let_run(Time now, Time wake) {
  guest_.note_let_run(now);
  if (!has_run()) {
    cut_due_ = now + kLongestEpoch;
    wake = std::min(cut_due_, guest_.memory.preloading_due());
    quiet_ends_ = now + kLongestQuietEpoch;
  }
  if (guest_.memory.scanning()) {
    const auto room = static_cast<int64_t>(epoch_limit()) - static_cast<int64_t>(epoch_size());
    wake = std::min(wake, now + std::max(room * kFastestPage, kLinger));
  }
  guest_.cpu.interrupt_by(std::min({wake, turn_deadline(), guest_.link.lease(), now + kLongestRun}), now);
}

void Scheduler::cut(Time now) {
  const bool large = guest_.uses_much_memory();
  const size_t pages = epoch_size();
  const size_t blocks = guest_.disk.dirty_blocks();
  const size_t true_pages = pages - blocks * (block_weight_ - 1);
  const uint64_t bytes_before = guest_.link.bytes_cut();
  // Its inputs have had their overdraft, or a whole epoch, and have turned out to be long jobs.
  if (!is_service() && output_ == Output::none &&
      (counted_.inputs == 0 || pages > std::max(pages_before_input_, epoch_pages_)))
    unanswered_ = 0;
  guest_.cut(false);
  counted_ = {};
  pages_before_input_ = 0;
  unpaid_pages_ += pages;
  bytes_a_page_ =
      pages >= epoch_pages_ ? (guest_.link.bytes_cut() - bytes_before) / true_pages + 1 : kPageSize;
  was_of_blocks_ = 2 * blocks >= true_pages;
  guest_.memory.after_cut(now, std::exchange(held_, {}), epoch_pages_, output_ != Output::none);
  const Time done = host_now();
  cut_ended_ = done;
  cuts_took_ = {cuts_took_[1], done - now};
  cut_due_ = Time::max();
  follows_output_ = std::exchange(output_, Output::none) != Output::none;
  if (large || guest_.uses_much_memory()) trim_due_ = done + kTrimAfter;
}

Time Scheduler::chores_due() const {
  return has_run() ? Time::max() : std::min(trim_due_, guest_.memory.scanning_ends());
}

void Scheduler::do_chore(Time now) {
  if (now < trim_due_) return guest_.memory.stop_scanning_some();
  guest_.trim();
  trim_due_ = guest_.uses_much_memory() ? now + kTrimAfter : Time::max();
}

void Scheduler::end() {
  DaemonLink& link = guest_.link;
  for (;;) {
    const uint32_t seen = link.updates();
    if (link.finishing() || link.may_cut(link.pace())) cut_last();
    link.sleep(seen, kWakeFinish | kWakePace, Time::max());
  }
}

void Scheduler::cut_last() {
  guest_.state.next_cut_by = 0;
  guest_.cut(true);
  _exit(0);
}

}  // namespace keel::vm
