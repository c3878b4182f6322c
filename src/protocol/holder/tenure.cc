#include "protocol/holder/tenure.h"

#include "protocol/calls/call_book.h"
#include "protocol/devices/inbox_notes.h"
#include "protocol/program/http_guest.h"
#include "protocol/releases/guest_sizes.h"
#include "protocol/releases/rule_changes.h"

namespace keel {

void LeasedClock::count(Time now, Time lease_deadline) {
  if (counted_lease_ > counted_until_) leased_ += std::min(now, counted_lease_) - counted_until_;
  counted_until_ = now;
  counted_lease_ = lease_deadline;
}

bool Tenure::is_let_run() const {
  return record().goal.run && !debts.holds_program() && !call_hold::in(state());
}

// A rebuilt record may have forgotten it.
std::string Tenure::replaced_by() const {
  const std::string& recorded = record().goal.replaced_by;
  return recorded.empty() ? inbox_notes::replaced_by(state(), meta().vm) : recorded;
}

bool Tenure::serves_http() const {
  const std::optional<Program>& program = state().program;
  return program && http_guest::port_in(program->environment) != 0;
}

const network::Rules& Tenure::rules() const {
  if (!rule_changes::any_in(state())) return record().goal.network;
  return changed_rules = rule_changes::apply(rule_changes::in(state()), record().goal.network);
}

ImageSizes Tenure::guest_sizes() const { return pinned_sizes(state()).value_or(meta().sizes).of_guest(); }

bool Tenure::images_ready() {
  if (!local.whole()) return false;
  if (local.applied() >= group.log().last().number) return true;
  group.tell_commit();
  return false;
}

}  // namespace keel
