// Listing and resolving a VM's calls. Nothing fences an earlier holder at an HTTP outlet: one that froze just
// before its write may send the call whenever it wakes. So "not sent" needs a word from each that might.
#include "protocol/calls/calls.h"
#include "protocol/node/parts.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

constexpr Duration kSurveyWait = 1s;

tl::unexpected<Error> no_primary() {
  return fail(Errc::unavailable, "the VM is paused, or has no primary here at present");
}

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

}  // namespace

void Node::list_calls(const std::string& name, Callback<CallList> done) {
  Primary* primary = parts_->primary(name);
  primary != nullptr && primary->leased() ? primary->list_calls(std::move(done)) : done(no_primary());
}

void Node::resolve_call(const std::string& name, CallId id, Resolution resolution, const Callback<>& done) {
  const Primary* asked = parts_->primary(name);
  if (asked == nullptr || !asked->leased()) return done(no_primary());
  const Generation generation = asked->generation();
  std::vector<HostId> hosts;
  if (resolution == Resolution::not_sent) {
    for (const CallSender& sender : asked->calls().senders_of(id)) hosts.push_back(sender.host);
  }
  const auto resolve = [=, this](const Result<>& allowed) {
    if (!allowed) return done(allowed);
    Primary* primary = parts_->primary(name);
    if (primary == nullptr || primary->generation() != generation) return done(no_primary());
    primary->resolve_call(id, resolution, done);
  };
  survey(hosts, name, kSurveyWait, [=, this](const std::map<HostId, HostReport>& reports) mutable {
    std::erase_if(hosts, [&](const HostId& host) {
      return reports.contains(host) && has_ceased(reports.at(host), name, generation);
    });
    check_lost(leases(), hosts, resolve);
  });
}

}  // namespace keel
