// Listing, giving up and resolving a VM's calls. Nothing fences an earlier holder at an HTTP outlet: one that
// froze just before its write may send the call whenever it wakes. So "not sent" needs a word from each that
// might.
//
// It also needs proof that Keel has missed no sign that the call ran: each sender's report. A call to another
// VM never has that. Only an operator who says so can do without it.
#include "protocol/calls/calls.h"
#include "protocol/node/parts.h"
#include "protocol/node/primary_entry.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

constexpr Duration kSurveyWait = 1s;

// `present` is the generation that asks, which begins no attempt at a call in doubt.
bool has_ceased(const HostReport& report, const std::string& vm, Generation present) {
  const auto is_earlier = [&](const VmStatus& held) { return held.generation < present; };
  return std::ranges::none_of(report.vms, is_earlier) && std::ranges::count(report.calling_for, vm) == 0;
}

void check_lost(LeaseStore& leases, std::vector<HostId> hosts, const Callback<>& done) {
  if (hosts.empty()) return done({});
  const HostId host = hosts.back();
  hosts.pop_back();
  leases.get(life_key(host), [&leases, host, hosts, done](const Result<Entry>& entry) {
    if (entry.and_then(decode_life).value_or(LifeRecord{}).lost) return check_lost(leases, hosts, done);
    done(fail(
        Errc::conflict, reason::kMayStillSend,
        "{0} may still send this call. Try again once it is back and its calls have ended, or if it will "
        "never run again, run `keel host lost {0}`",
        host));
  });
}

tl::unexpected<Error> unproven(const Call& call, const std::string& why) {
  return fail(
      Errc::conflict, reason::kUnproven,
      "nothing shows that call {} was not sent: {}. Make sure that the receiver is no longer working on "
      "it, and that its books lack it. Then add `--without-proof`",
      to_string(call.id), why);
}

// A daemon keeps an answer only in its memory until that is committed.
Result<> check_reports(const Call& call) {
  if (call.is_to_vm() || call.lacks_senders || call.senders.empty()) return unproven(call, call.why);
  if (call.was_sent_on())
    return unproven(call,
                    fmt::format("an attempt got the status {}, which can follow the work", call.status));
  const auto silent = std::ranges::find(call.senders, false, &CallSender::reported);
  if (silent == call.senders.end()) return {};
  return unproven(call, fmt::format("{} may have had its answer, and can no longer say", silent->host));
}

// A forced recovery or a restore can make a VM forget what it ran.
tl::unexpected<Error> not_run_so_far(const Call& call) {
  return unproven(call,
                  fmt::format("the VM {} knows of no run of it, but may have forgotten one", call.callee));
}

void check_original(Directory& directory, const Call& call, const Callback<>& done) {
  read_present_id(directory, call.original, [call, done](const Result<VmId>& original) {
    if (!original) return done(pass_on(original));
    if (*original == call.original_id) {
      return done(fail(Errc::conflict, reason::kMayStillSend, "its original, {}, may still send this call",
                       call.original));
    }
    done(not_run_so_far(call));
  });
}

// A call can wait in its callee's inbox long after its senders have ceased. No host of a copy has sent its
// original's calls, but the original may have, or may yet.
void check_with_callee(Context& context, const Call& call, Submission question, const Callback<>& done) {
  const auto answered = [&context, call, done](Result<std::string> answer) {
    if (!answer && answer.error().code == Errc::not_found)
      return done(unproven(call, fmt::format("there is no VM {} to ask", call.callee)));
    CallAtCallee word = answer ? decode_at_callee(std::move(*answer)) : CallAtCallee::untold;
    if (word == CallAtCallee::unheard_of && !call.original_id)
      word = CallAtCallee::untold;  // It is not closed.
    switch (word) {
      case CallAtCallee::untold:
        return done(
            fail(Errc::conflict, reason::kMayStillSend,
                 "the VM {} has not said whether it has this call. It needs a primary of this release",
                 call.callee));
      case CallAtCallee::open:
        return done(fail(Errc::conflict, reason::kMayStillSend,
                         "the VM {0} has this call, and may still run it: see `keel vm requests {0}`",
                         call.callee));
      case CallAtCallee::ran:
        return done(fail(Errc::conflict, reason::kWasAnswered, "call {} was sent: the VM {} has answered it",
                         to_string(call.id), call.callee));
      case CallAtCallee::forgotten:
        return done(
            unproven(call, fmt::format("the VM {} may have answered it, and no longer knows", call.callee)));
      case CallAtCallee::unanswered:
        return done(unproven(
            call, fmt::format("the VM {} took it, and gave no response that says what it did", call.callee)));
      case CallAtCallee::refused:
      case CallAtCallee::unheard_of:
        return call.original_id ? check_original(context.directory, call, done) : done(not_run_so_far(call));
    }
  };
  context.submit(std::move(question), answered, nullptr);
}

}  // namespace

void Node::list_calls(const std::string& name, Callback<CallList> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.list_calls(std::move(done)); });
}

void Node::list_connections(const std::string& name, const Callback<network::ConnectionList>& done) {
  const auto list = [](Primary& primary) { return primary.network().list_connections(); };
  done(read_from(if_leased(parts_->primary(name)), list));
}

void Node::trace_key(const std::string& name, const std::string& key,
                     const std::vector<std::string>& hostnames, Callback<KeyTrace> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.trace_key(key, hostnames, std::move(done)); });
}

void Node::give_up_call(const std::string& name, CallId id, Callback<GivenUp> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.give_up_call(id, std::move(done)); });
}

void Node::resolve_call(const std::string& name, CallId id, Resolution resolution, const Callback<>& done) {
  const Primary* asked = parts_->primary(name);
  if (asked == nullptr || !asked->leased()) return done(not_yet());
  const Generation generation = asked->generation();
  const auto resolve = [=, this](Result<> allowed) {
    Primary* primary = parts_->primary(name);
    if (primary == nullptr || primary->generation() != generation) return done(not_yet());
    const Call* now = primary->calls().in_doubt(id);
    if (allowed && now != nullptr && resolution != Resolution::sent && !now->original_id)
      allowed = check_reports(*now);
    // The primary has a better reason to refuse one that has run.
    const bool needs_proof =
        resolution == Resolution::not_sent && now != nullptr && !now->is_known_to_have_run();
    if (!allowed && (needs_proof || !allowed.error().is(reason::kUnproven))) return done(allowed);
    primary->bulkhead().run([&] { primary->resolve_call(id, resolution, done); });
  };
  const Call* call = asked->calls().in_doubt(id);
  if (call == nullptr || resolution == Resolution::sent) return resolve({});
  if (call->original_id) return check_with_callee(parts_->context, *call, copys_question(*call), resolve);
  Callback<> after_senders = resolve;
  // A call that is bound to no VM was in the part that a forced recovery has kept, and may be bound in the
  // rest.
  const VmRecord* callee = call->is_to_vm() ? parts_->context.directory.find(call->callee) : nullptr;
  if (call->callee_id || callee != nullptr) {
    Submission question = asked->calls().closing_question(*call);
    if (!question.vm_id) question.vm_id = callee->id;
    after_senders = [this, call = *call, question, resolve](const Result<>& ceased) {
      ceased ? check_with_callee(parts_->context, call, question, resolve) : resolve(ceased);
    };
  }
  std::vector<HostId> hosts = call->sending_hosts();
  survey(hosts, name, kSurveyWait, [=, this](const std::map<HostId, HostReport>& reports) mutable {
    std::erase_if(hosts, [&](const HostId& host) {
      return reports.contains(host) && has_ceased(reports.at(host), name, generation);
    });
    check_lost(leases(), hosts, after_senders);
  });
}

}  // namespace keel
