#include "protocol/usage/activity.h"

#include "base/hash.h"
#include "protocol/wire/submission.h"

namespace keel {

uint64_t Activity::owner_key(const std::string& client, std::string_view owner) {
  return client == kCommonClient ? hash64(owner) : 0;
}

void Activity::begin(Generation generation) {
  generation_ = generation;
  by_ticket_.clear();
  by_swap_.clear();
  uncommitted_.clear();
  uncommitted_epochs_.clear();
  cause_.reset();
  tally_.reset();
  window_began_ = {};
  usage_ = {};
}

Sighting* Activity::at(Serial serial) {
  return serial + kSightings < next_ ? nullptr : &ring_[serial % kSightings];
}

// It reuses the memory of the sighting that it replaces.
void Activity::admit(uint64_t ticket, const std::string& client, uint64_t number, std::string_view owner,
                     std::optional<Time> now) {
  if (ring_.size() < kSightings) ring_.emplace_back();
  // A request that is withdrawn, or whose guest ends, gets no reply to remove its ticket.
  if (by_ticket_.size() > 2 * kSightings)
    erase_if(by_ticket_, [this](const auto& entry) { return at(entry.second) == nullptr; });
  by_ticket_[ticket] = next_;
  Sighting& seen = ring_[next_++ % kSightings];
  seen.client = client;
  seen.number = number;
  seen.owner = owner_key(client, owner);
  seen.generation = generation_;
  seen.arrived = now;
  seen.taken = seen.replied = std::nullopt;
  seen.swaps.clear();
  seen.more_swaps = 0;
}

void Activity::recall_swap(uint64_t ticket, uint64_t id) {
  by_swap_[id] = {by_ticket_.at(ticket), kSwapsEach};
}

void Activity::open_epoch(CheckpointNumber checkpoint, Time now, const DeviceState& state) {
  epoch_ = {now, checkpoint};
  if (!tally_) tally_.emplace(state.program, ReplyTally::in(state));
  // What a guest does later, for a timer perhaps, is no longer for a request that it has answered.
  if (const Sighting* seen = cause_ ? at(*cause_) : nullptr; seen == nullptr || seen->replied) cause_.reset();
}

Sighting::Step Activity::step_of(Serial serial) {
  if (uncommitted_.empty() || uncommitted_.back().serial != serial ||
      uncommitted_.back().checkpoint != epoch_.checkpoint)
    uncommitted_.push_back({epoch_.checkpoint, serial});
  return epoch_;
}

void Activity::took(const GuestInput& input) {
  cause_.reset();
  if (const auto* request = std::get_if<GuestRequest>(&input)) {
    if (tally_) tally_->took(*request);
    const auto found = by_ticket_.find(request->ticket);
    if (found == by_ticket_.end() || at(found->second) == nullptr) return;
    cause_ = found->second;
    at(*cause_)->taken = step_of(*cause_);
  } else if (const auto* outcome = std::get_if<Outcome>(&input)) {
    const auto found = by_swap_.find(outcome->number);
    if (found == by_swap_.end()) return;
    cause_ = found->second.serial;
    by_swap_.erase(found);
  }
}

void Activity::issued(uint64_t id, const std::string& outlet, const std::string& key, size_t open_requests,
                      bool in_order) {
  Sighting* seen = cause_ ? at(*cause_) : nullptr;
  if (seen == nullptr) return;
  by_swap_[id] = {*cause_, seen->swaps.size()};
  const uint64_t number = SwapId::unpack(id).number;
  const bool alone = in_order && open_requests == (seen->replied ? 0 : 1);
  ties_.push_back({seen->client, seen->number, seen->owner, outlet, number, key, alone});
  if (seen->swaps.size() == kSwapsEach) return void(++seen->more_swaps);
  seen->swaps.push_back({step_of(*cause_), outlet, number, key, alone});
}

std::optional<ServiceError> Activity::replied(const GuestReply& reply) {
  if (const auto found = by_ticket_.find(reply.ticket); found != by_ticket_.end()) {
    if (Sighting* seen = at(found->second)) seen->replied = step_of(found->second);
    by_ticket_.erase(found);
  }
  const std::optional<ServiceError> error = tally_ ? tally_->replied(reply) : std::nullopt;
  totals_.errors += error ? 1 : 0;
  counts_.service_errors += error ? 1 : 0;
  return error;
}

void Activity::count(const Epoch& epoch) {
  uint32_t blocks = 0;
  for (std::string_view rest = epoch.changes.view(); const auto patch = take_patch(rest);)
    blocks += patch->header.space == Space::disk ? 1 : 0;
  const auto calls = std::ranges::count(epoch.calls, CallStep::made, &GuestCall::step);
  uncommitted_epochs_.push_back({epoch_.checkpoint, epoch_.at, static_cast<uint32_t>(epoch.replies.size()),
                                 static_cast<uint32_t>(epoch.swaps.size()), static_cast<uint32_t>(calls),
                                 blocks, static_cast<uint32_t>(epoch.console.size())});
}

void Activity::abandoned(const std::vector<uint64_t>& tickets) {
  for (const uint64_t ticket : tickets) {
    const auto found = by_ticket_.find(ticket);
    if (found == by_ticket_.end()) continue;
    if (cause_ == found->second) cause_.reset();
    by_ticket_.erase(found);
  }
}

// The new one may number its swaps in another way.
void Activity::program_changed() {
  ++counts_.restarts;
  tally_.reset();
  by_swap_.clear();
  cause_.reset();
}

void Activity::answered(const Outcome& outcome, Time now) {
  const auto found = by_swap_.find(outcome.number);
  Sighting* seen = found == by_swap_.end() ? nullptr : at(found->second.serial);
  if (seen == nullptr || found->second.swap >= seen->swaps.size()) return;
  Sighting::Swap& swap = seen->swaps[found->second.swap];
  swap.answered = now;
  swap.swapped = outcome.swapped;
}

void Activity::committed(CheckpointNumber checkpoint, size_t bytes, Time now,
                         const std::function<void(Time)>& released) {
  totals_.bytes += bytes;
  ++counts_.checkpoints;
  counts_.checkpoint_bytes += bytes;
  for (; !uncommitted_epochs_.empty() && uncommitted_epochs_.front().checkpoint <= checkpoint;
       uncommitted_epochs_.pop_front()) {
    const EpochCounts& epoch = uncommitted_epochs_.front();
    counts_.replies += epoch.replies;
    counts_.swaps += epoch.swaps;
    counts_.calls += epoch.calls;
    counts_.disk_bytes += epoch.blocks * kPageSize;
    counts_.console_bytes += epoch.console_bytes;
    counts_.output_waits.add(now - epoch.cut_at, epoch.replies + epoch.swaps + epoch.calls);
  }
  const auto commit = [&](Sighting::Step& step) {
    const bool first = !step.committed && step.checkpoint <= checkpoint;
    if (first) step.committed = now;
    return first;
  };
  for (; !uncommitted_.empty() && uncommitted_.front().checkpoint <= checkpoint; uncommitted_.pop_front()) {
    Sighting* seen = at(uncommitted_.front().serial);
    if (seen == nullptr) continue;
    if (seen->taken) commit(*seen->taken);
    if (!seen->swaps.empty() && commit(seen->swaps.front().issued) && seen->arrived && released)
      released(*seen->arrived);
    for (Sighting::Swap& swap : seen->swaps) commit(swap.issued);
    if (!seen->replied || !commit(*seen->replied) || !seen->arrived) continue;
    ++totals_.replies;
    counts_.request_waits.add(now - *seen->arrived);
    totals_.waited += now - *seen->arrived;
    totals_.longest = std::max(totals_.longest, now - *seen->arrived);
  }
}

void Activity::tick(Time now, const std::function<Duration()>& cpu) {
  const bool first = window_began_ == Time{};
  if (!first && now - window_began_ < kWindow) return;
  const double window_ms = to_ms(now - std::exchange(window_began_, now));
  const Totals totals = std::exchange(totals_, {});
  const Duration before = std::exchange(cpu_, cpu());
  count_cpu(cpu_);
  if (first) return;
  const auto replies = static_cast<double>(totals.replies);
  // A new machine counts from 0 again.
  usage_ = {.requests_per_s = 1000 * replies / window_ms,
            .mean_wait_ms = to_ms(totals.waited) / std::max(replies, 1.0),
            .longest_wait_ms = to_ms(totals.longest),
            .cpu_share = to_ms(cpu_ >= before ? cpu_ - before : cpu_) / window_ms,
            .bytes_per_s = 1000 * static_cast<double>(totals.bytes) / window_ms,
            .errors_per_s = 1000 * static_cast<double>(totals.errors) / window_ms};
}

void Activity::count_cpu(Duration of_machine) {
  if (of_machine > counted_cpu_) counts_.cpu += of_machine - std::exchange(counted_cpu_, of_machine);
}

Usage Activity::usage() const {
  Usage usage = usage_;
  usage.latest = latest_replies();
  return usage;
}

std::vector<Sighting> Activity::find(const std::string& client, uint64_t number,
                                     std::string_view owner) const {
  const uint64_t key = owner_key(client, owner);
  std::vector<Sighting> found;
  std::ranges::copy_if(ring_, std::back_inserter(found), [&](const Sighting& seen) {
    return seen.number == number && seen.client == client && seen.owner == key;
  });
  return found;
}

}  // namespace keel
