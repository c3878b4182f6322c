// What a primary says about its VM.
#include "protocol/calls/calls.h"
#include "protocol/devices/console.h"
#include "protocol/devices/inbox_notes.h"
#include "protocol/holder/admission.h"
#include "protocol/holder/primary.h"
#include "protocol/lineage/lineage.h"
#include "protocol/program/declarations.h"
#include "protocol/program/restart_policy.h"
#include "protocol/releases/rollout_mark.h"
#include "protocol/releases/runs.h"

namespace keel {

OutletNames Primary::outlets_in_use() const {
  OutletNames names = streams_.in_use();
  add_missing(names, call_outlets());
  return names;
}

OutletNames Primary::held_up_outlets() const {
  const auto list = [&] {
    OutletNames names = streams_.held_up();
    add_missing(names, calls_->out_of_reach());
    return names;
  };
  return bulkhead().ask(list).value_or(OutletNames{});
}

OutletNames Primary::fenced_outlets() const {
  return bulkhead().ask([this] { return streams_.fenced(); }).value_or(OutletNames{});
}

OutletNames Primary::call_outlets() const {
  return bulkhead().ask([this] { return calls_->outlets_in_use(); }).value_or(OutletNames{});
}

ConsoleEnd Primary::console_end() const {
  return {tenure_.meta().vm, tenure_.meta().name, generation(), console_->end(), state().exit.has_value()};
}

VmMeasures Primary::measure() {
  if (guest_.runs()) tenure_.activity.count_cpu(guest_.run()->machine().cpu_time());
  const std::optional<Vitals> vitals = guest_.vitals();
  return {tenure_.activity.counts(), guest_sizes(), vitals ? std::optional(vitals->free_bytes) : std::nullopt,
          state().program && state().program->has_root()};
}

void Primary::describe(VmStatus& status) const {
  for (const Device* device : devices_) device->describe(status);
  status.pending = output_.pending();
  status.usage = tenure_.activity.usage();
  status.usage.latest = ReplyTally::in(state());
  RolloutMark mark = RolloutMark::in(state());
  status.rollout_fence = mark.fence;
  status.rollout_base = std::move(mark.base);
  status.concurrency = declared_concurrency(state());
  if (tenure_.serves_http()) status.places = static_cast<uint32_t>(admission_->places().count());
  const Debts& debts = tenure_.debts;
  status.has_paid = debts.has_paid() || debts.has_traffic();
  status.ever_paid = debts.has_ever_paid();
  status.owed_swaps = debts.count();
  status.held = debts.holds_program() && tenure_.record().goal.run;
  status.is_replaced = !tenure_.replaced_by().empty();
  describe_program(status);

  lifecycle_.describe(status);
  if (status.state == VmState::running) {
    if (status.reason.empty()) status.reason = trouble(status.stuck_requests);
    status.output_waits = !status.reason.empty();
    if (const std::string remark =
            *status.is_replaced ? lifecycle_.why_closed() : network_.device().refusal();
        !remark.empty())
      status.reason += (status.reason.empty() ? "" : "; ") + remark;
  }
  // Its committed swaps are still owed.
  if ((status.state == VmState::stopped || status.state == VmState::exited) &&
      status.swaps_answered < status.swaps_issued && !streams_.trouble().empty())
    status.reason += "; " + streams_.trouble();
}

void Primary::describe_program(VmStatus& status) const {
  const std::optional<Program>& program = state().program;
  const bool reconciles = program && declared::reconciles(program->environment);
  status.exit = state().exit;
  if (!status.exit) {
    status.old_kernel = guest_.old_kernel();
    status.first_kernel =
        guest_.old_kernel() == false || !tenure_.serves_http() ? false : guest_.first_kernel();
    status.undeclared_payer =
        accounts_.foresee_end() == EndVerdict::undeclared && !status.drill && !reconciles;
  }
  if (!program) return;
  if (http_outlets_in(program->environment).empty() && !inbox_notes::was_called(state()) &&
      lifecycle_.restart() == nullptr)
    status.no_calls_since = lineage::last_restart(state());
  status.program = {program->name,
                    program->sha256,
                    program->arguments,
                    !state().up_after,
                    program->environment,
                    guest_sizes() != tenure_.meta().sizes.of_guest(),
                    restart_policy::count_in(program->environment)};
  const Releases all = releases_in(state());
  status.program->previous = all.previous && all.previous->kept() ? all.previous->number : 0;
  status.program->kind = declared::kind(program->environment);
  status.program->reconciles = reconciles;
  status.program->release = all.current ? all.current->number : 0;
  status.program->kept = all.current && all.current->kept();
  status.program->knows_root = all.current && all.current->knows_root;
  if (all.current && declared::counts_as_job(program->environment)) {  // One of 0.6.0 may have no name yet.
    status.program->run = all.current->run.empty() ? runs::name_for(all.current->number) : all.current->run;
    status.program->withdrawn = runs::is_withdrawn(state(), *all.current);
  }
  status.program->not_run = status.exit && all.current && all.current->not_run && !status.program->withdrawn;
  status.in_doubt = status.exit && all.current && all.current->in_doubt && status.program->kind.empty();
}

// An outlet's trouble is the likely reason why requests are stuck.
std::string Primary::trouble(size_t stuck_requests) const {
  std::string at_outlets;
  for (const Device* device : devices_) {
    if (const std::string own = device->trouble(); !own.empty())
      at_outlets += (at_outlets.empty() ? "" : "; ") + own;
  }
  if (!at_outlets.empty()) return at_outlets;
  std::string at_inbox = admission_->why_requests_wait();
  if (stuck_requests == 0) return at_inbox;
  return fmt::format("{} of its requests have had no answer for over {} s; see `keel vm requests`{}{}",
                     stuck_requests, timing::kSubmit / 1s, at_inbox.empty() ? "" : "; ", at_inbox);
}

}  // namespace keel
