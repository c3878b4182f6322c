#include "protocol/left_calls.h"

#include "protocol/context.h"

namespace keel {
namespace {

constexpr Duration kLongestWait = 500ms;
// A new holder waits for under a second, and this host must find it in that time.
constexpr Duration kBetweenLooks = 400ms;
// Reports share a connection with heartbeats, so few bytes of each VM's may be on their way.
constexpr size_t kLargeResponse = 1 * KiB;
constexpr size_t kBytesOnTheirWay = 256 * KiB;
constexpr Duration kLongestWaitWhenLarge = 4s;

bool is_large(const Attempt& attempt) { return attempt.response.size() > kLargeResponse; }

}  // namespace

void LeftCalls::add(const std::string& vm_name, CallReport report, std::shared_ptr<Flight> flight) {
  if (left_.empty()) next_look_ = context_.now() + kBetweenLooks;
  const std::tuple name{report.vm, report.call, report.sender};
  flight->on_end = life_.guard([this, name] {
    const auto found = left_.find(name);
    if (found == left_.end()) return;
    found->second.since = context_.now();
    send(found->second);
  });
  left_[name] = {vm_name, std::move(report), std::move(flight), context_.now()};
}

void LeftCalls::tick() {
  for (auto& [name, left] : left_) {
    if (context_.now() >= left.due) send(left);
  }
  send_large_responses();
  if (context_.now() >= next_sign_) show_life();
  if (!left_.empty() && context_.now() >= next_look_) look_for_holders();
}

// A report of an attempt that is pending keeps the holder waiting for all of that sender's.
void LeftCalls::show_life() {
  next_sign_ = left_.empty() ? kLongAgo : context_.now() + timing::kHeartbeat;
  std::set<std::pair<VmId, Generation>> shown;
  for (const auto& [name, left] : left_) {
    if (shown.emplace(left.report.vm, left.report.sender).second) send_to_holder(left.vm_name, left.report);
  }
}

void LeftCalls::send(Left& left) {
  const Attempt& attempt = left.flight->attempt;
  if (attempt.delivery == Delivery::pending || is_large(attempt)) return;
  const Time now = context_.now();
  left.due = now + std::min(now - left.since, kLongestWait);
  send_with_attempt(left);
}

void LeftCalls::send_with_attempt(const Left& left) {
  CallReport whole = left.report;
  whole.attempt = left.flight->attempt;
  send_to_holder(left.vm_name, whole);
}

void LeftCalls::send_large_responses() {
  std::map<VmId, size_t> on_their_way;
  for (const auto& [name, left] : left_) {
    if (left.whole_wait > 0s) on_their_way[left.report.vm] += left.flight->attempt.response.size();
  }
  for (auto& [name, left] : left_) {
    const Attempt& attempt = left.flight->attempt;
    if (!is_large(attempt) || context_.now() < left.whole_due) continue;
    if (left.whole_wait == 0s) {
      size_t& bytes = on_their_way[left.report.vm];
      if (bytes >= kBytesOnTheirWay) continue;
      bytes += attempt.response.size();
    }
    left.whole_wait = std::clamp(2 * left.whole_wait, kLongestWait, kLongestWaitWhenLarge);
    left.whole_due = context_.now() + left.whole_wait;
    send_with_attempt(left);
  }
}

void LeftCalls::send_to_holder(const std::string& vm_name, const CallReport& report) {
  if (const VmRecord* record = context_.directory.find(vm_name)) context_.send(record->holder, report);
}

// Nobody tells a host of a VM in which it has no part any more.
void LeftCalls::look_for_holders() {
  next_look_ = context_.now() + kBetweenLooks;
  std::map<VmId, std::string> names;
  for (const auto& [name, left] : left_) names[left.report.vm] = left.vm_name;
  for (const auto& [vm, name] : names) {
    context_.directory.read(name, life_.guard([this, vm = vm](const Result<VmRecord>& record) {
      if (record ? record->id != vm || record->goal.deleted : record.error().code == Errc::not_found)
        std::erase_if(left_, [vm](const auto& each) { return each.second.report.vm == vm; });
    }));
  }
}

std::vector<std::string> LeftCalls::vms() const {
  std::set<std::string> names;
  for (const auto& [name, left] : left_) names.insert(left.vm_name);
  return {names.begin(), names.end()};
}

}  // namespace keel
