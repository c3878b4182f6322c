#include "vm/runner/inputs.h"

#include <bit>
#include <cstring>
#include <ctime>

namespace keel::vm {
namespace {

template <class T>
T field(std::string_view bytes, size_t offset) {
  T value;
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

Duration processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Inputs::Input split(std::string_view body) {
  const size_t size = kEventHeaderSize + field<uint32_t>(body, offsetof(keel_event, size)) + 1;
  return {body.substr(0, size), body.substr(size)};
}

}  // namespace

bool Inputs::has(uint32_t kinds) {
  if ((kinds & kPackets) != 0 && link_.peek_packet()) return true;
  if (!wants_events(kinds)) return false;
  if ((kinds & kAnyEvent) != 0) return peek(false).has_value();
  const bool outcome = peek(true).has_value();
  return ((kinds & kOutcomes) != 0 && outcome) || ((kinds & kRequests) != 0 && !passed_.empty()) ||
         ((kinds & kAbandonments) != 0 && !abandoned_.empty());
}

// A restart on a host of 0.6.0 or before may have held the guest's swaps back. Every release's kernel tries
// them again after any outcome, and ignores one that is not for its own.
std::optional<Inputs::Input> Inputs::end_of_hold() {
  if (held_outlets_ == 0) return std::nullopt;
  const uint32_t type = KEEL_OUTCOME;
  const uint64_t number = SwapId{static_cast<size_t>(std::countr_zero(held_outlets_)), 0}.pack();
  made_up_.assign(kEventHeaderSize + 1, '\0');
  std::memcpy(&made_up_[offsetof(keel_event, type)], &type, sizeof type);
  std::memcpy(&made_up_[offsetof(keel_event, number)], &number, sizeof number);
  return split(made_up_);
}

void Inputs::withhold_outcomes(Duration most) { withheld_until_ = processor_time() + most; }

bool Inputs::withholds(std::string_view event) {
  if (!withheld_until_ || field<uint32_t>(event, offsetof(keel_event, type)) == KEEL_REQUEST) return false;
  if (processor_time() >= *withheld_until_) release_outcomes();
  return withheld_until_.has_value();
}

std::optional<Inputs::Input> Inputs::peek(bool outcomes_only) {
  made_up_.clear();
  if (const auto outcome = end_of_hold()) return outcome;
  if (!outcomes_only && !passed_.empty()) return split(passed_.front());
  for (; const auto frame = link_.peek_input(); link_.pop_input()) {
    if (frame->kind == FrameKind::abandoned) {
      abandon(field<uint64_t>(frame->body, 0));
    } else if (outcomes_only && field<uint32_t>(frame->body, offsetof(keel_event, type)) == KEEL_REQUEST) {
      passed_.emplace_back(frame->body);
    } else if (withholds(frame->body)) {
      break;
    } else {
      return split(frame->body);
    }
  }
  return std::nullopt;
}

void Inputs::take(bool outcomes_only) {
  if (!made_up_.empty()) {
    held_outlets_ &= held_outlets_ - 1;
    return;
  }
  if (!outcomes_only && !passed_.empty()) {
    passed_.pop_front();
    return link_.count_input(0);
  }
  link_.pop_input();
  link_.count_input(passed_.size());
}

void Inputs::abandon(uint64_t ticket) {
  abandoned_.push_back(ticket);
  const auto found = std::ranges::find(passed_, ticket, [](const std::string& request) {
    return field<uint64_t>(request, offsetof(keel_event, ticket));
  });
  if (found == passed_.end()) return;
  link_.count_input(found - passed_.begin());
  passed_.erase(found);
}

uint64_t Inputs::take_abandoned() {
  if (abandoned_.empty()) return 0;
  const uint64_t ticket = abandoned_.back();
  abandoned_.pop_back();
  return ticket;
}

}  // namespace keel::vm
