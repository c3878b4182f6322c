#include "control/import_review.h"

#include "control/copy_marks.h"
#include "control/original.h"
#include "control/own_work.h"
#include "protocol/calls/call_book.h"
#include "protocol/devices/inbox.h"
#include "protocol/devices/inbox_notes.h"
#include "protocol/devices/inquiry.h"
#include "protocol/devices/secrets.h"
#include "protocol/devices/stream.h"
#include "protocol/network/tcp_hold.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

constexpr Duration kSurveyWait = 1s;
constexpr int kAnnouncements = 5;  // Any may be lost.
constexpr Generation kAnyGeneration{UINT64_MAX};
constexpr const char* kLeaseStore = "the lease store";

void hide_secrets(Reviewed& review, const Secrets& secrets) {
  const auto hide = [&](std::string& text) { text = secrets.hide(text); };
  const auto hide_in = [&](auto& request) {
    hide(request.key);
    hide(request.value);
  };
  for (Risk& risk : review.risks) std::ranges::for_each(risk.copy.open, hide_in);
  for (Findings& findings : review.findings) {
    for (auto& [number, decision] : findings.decisions) {
      if (decision.request) hide_in(*decision.request);
      if (decision.outcome.found) hide(*decision.outcome.found);
    }
  }
}

class Review : public std::enable_shared_from_this<Review> {
 public:
  Review(Node& node, Ports ports, ReviewRequest request, Callback<Reviewed> done)
      : node_(node), ports_(ports), request_(std::move(request)), done_(std::move(done)) {}

  void start() {
    const auto look = [this](const DeviceState& state) {
      importing_ = state.import.open;
      halted_ = state.halted;
      is_drill_ = lineage::is_drill(state);
      only_heir_ = lineage::is_only_heir(state);
      has_calls_ = call_hold::in(state) || (tcp_hold::in(state) && !request_.copy.goal.network.empty());
      is_held_ = HeldCopy::is_held(state);
      for (const auto& [ticket, taken] : state.open)
        taken_requests_.push_back({Inbox::name_and_owner(taken.key.client).first, taken.key.number});
      own_outlets_ = state.outlets_in_use();
      own_work_ = own_work_in(state);
      is_undeclared_ = may_hide_own_work(state);
      can_call_ = !request_.copy.goal.network.empty() ||
                  (state.program && !http_outlets_in(state.program->environment).empty());
      if (is_held_) read_copy(state);
      return std::vector<DeviceEvent>();
    };
    amend(look, [this] {
      if (importing_) return done_(fail(Errc::conflict, "the import of {} is not finished", name()));
      if (is_drill_)
        return done_(fail(Errc::conflict, reason::kDrill, "{} is a drill, and can never pay", name()));
      if (!is_held_)
        return has_calls_ && halted_.empty() && !replacing() ? review_recovery() : done_(not_held());
      if (replacing() && !origin_.id)
        return done_(fail(Errc::conflict, reason::kNoOriginal,
                          "the import of {} did not name an original to replace", name()));
      if (origin_.id) return look_for_other_copy();
      allow_for_later_calls();
      ask_services();
    });
  }

 private:
  using Fate = Original::Fate;

  struct Case {
    HeldCopy copy;
    std::shared_ptr<Findings> findings = std::make_shared<Findings>();
    Risk risk;
  };

  void read_copy(const DeviceState& state) {
    origin_ = *state.origin;
    was_replaced_ = !inbox_notes::replaced_by(state, origin_.id).empty();
    secrets_ = Secrets(state);
    ancestors_ = lineage::of_original(state);
    if (state.program) call_outlets_ = http_outlets_in(state.program->environment);
    last_restart_ = lineage::last_restart(state);
    had_rules_ = state.extensions.contains({extension::kConnectionsOwner, ""});
    OutletNames outlets = own_outlets_;
    add_missing(outlets, ports_.outlets.names());
    for (const std::string& outlet : outlets) cases_.push_back({HeldCopy::of(state, outlet)});
  }

  const std::string& name() const { return request_.copy.name; }

  bool replacing() const { return request_.live_original == LiveOriginal::replace; }

  Result<Reviewed> not_held() const {
    if (!halted_.empty()) {
      return fail(Errc::conflict, reason::kHalted,
                  "{} is halted for good, which no acceptance changes: {}. Export it, and import the export",
                  name(), halted_);
    }
    if (!replacing() || only_heir_) return {};
    return fail(Errc::conflict, reason::kNoOriginal, "{} is not a held copy, so --replace now fences nothing",
                name());
  }

  // A copy may have taken the VM's place while it was paused. One in another cluster has marked only the
  // banks.
  void review_recovery() {
    const auto take_mark_at = [this](const std::string& place) {
      return [this, self = shared_from_this(), place](const Result<bool>& marked) {
        if (marked.value_or(false)) other_copy_ = fmt::format("a copy of {} has been allowed to run", name());
        if (!marked && other_copy_.empty())
          other_copy_ = fmt::format("{} has not said whether {} has a copy", place, name());
        if (--unanswered_ == 0) look_for_given_up();
      };
    };
    const VmId id = request_.copy.id;
    const OutletNames banks = own_outlets_.empty() ? ports_.outlets.names() : own_outlets_;
    if (banks.empty() && rebuilt_between({}, request_.copy.generation))
      other_copy_ = "the lease store was rebuilt, and may have forgotten a copy of " + name();
    unanswered_ = banks.size() + 1;
    copy_marks::find_other(ports_.leases, id, id, {}, take_mark_at(kLeaseStore));
    for (const std::string& bank : banks)
      ask_if_copied(ports_.outlets.named(bank), stream_name(id, bank), take_mark_at(service_of(bank)));
  }

  void look_for_given_up() {
    const auto found = [this, self = shared_from_this()](const Result<std::vector<HostId>>& hosts) {
      if (!hosts) return done_(unanswered(hosts.error()));
      const Reviewed result{.held = !accepts_calls(hosts->empty() && other_copy_.empty()),
                            .may_repeat_calls = true,
                            .original_may_run = !hosts->empty(),
                            .other_copy = other_copy_,
                            .given_up = *hosts,
                            .taken_requests = taken_requests_,
                            .own_work = can_call_ ? own_work_ : "",
                            .is_undeclared = can_call_ && is_undeclared_};
      if (result.held) return done_(result);
      amend(
          [](const DeviceState&) {
            return std::vector<DeviceEvent>{call_hold::as_event(false), tcp_hold::as_event(false)};
          },
          [this, result] { done_(result); });
    };
    find_given_up(node_, ports_, request_.copy, found);
  }

  void amend(const Amendment& amendment, const std::function<void()>& next) {
    node_.amend_import(request_.copy.id, amendment,
                       [this, self = shared_from_this(), next](const Result<>& committed) {
                         committed ? next() : done_(pass_on(committed));
                       });
  }

  void look_for_other_copy() {
    const auto looked = [this, self = shared_from_this()](const Result<bool>& found) {
      if (!found) return done_(unanswered(found.error()));
      if (*found || was_replaced_) {
        note_other_copy();
      } else if (ancestors_.shared) {
        other_copy_ = origin_.name + " was itself a copy, and another VM of its line may run";
      } else if (cases_.empty() && rebuilt_between(origin_.generation, request_.copy.generation)) {
        other_copy_ = "the lease store was rebuilt, and may have forgotten another copy of " + origin_.name;
      }
      look_for_original();
    };
    copy_marks::find_other(ports_.leases, origin_.id, request_.copy.id, ancestors_.sole, looked);
  }

  void note_other_copy() {
    other_copy_ = fmt::format("another copy of {}, or of a VM that it came from, has been allowed to run",
                              origin_.name);
  }

  tl::unexpected<Error> unanswered(const Error& error) const {
    return fail(Errc::unavailable, "{} is held: no answer from {}: {}", name(), kLeaseStore, error.message);
  }

  void look_for_original() {
    const auto found = [this, self = shared_from_this()](const Result<Original>& original) {
      if (!original) return done_(unanswered(original.error()));
      original_ = *original;
      allow_for_later_calls();
      // Hosts that are cut off meet the fence with their swaps, but nothing stops their calls.
      if (!origin_.end && (original_.fate == Fate::ended || (original_.fate == Fate::cut_off && !has_calls_)))
        origin_.end = {*original_.forced};
      if (const std::string why = why_no_fence(); !why.empty())
        return done_(fail(Errc::conflict, reason::kCannotFence, "{}, or use --beside-original", why));
      ask_services();
    };
    find_original(node_, ports_, origin_, found);
  }

  // The original may have made or taken its first call after the export, unless its holder says otherwise.
  void allow_for_later_calls() {
    const bool has_none = original_.no_calls_since == last_restart_ &&
                          original_.forced <= origin_.generation && other_copy_.empty();
    has_calls_ =
        has_calls_ || original_.has_rules || (!has_none && !ports_.outlets.names_for_calls().empty());
  }

  // Unless its holder says otherwise, the original may have been given any since the export.
  OutletNames originals_call_outlets() const {
    OutletNames outlets = original_.call_outlets.value_or(call_outlets_);
    if (!original_.call_outlets) add_missing(outlets, ports_.outlets.names_for_calls());
    return outlets;
  }

  bool leads_to_vm(const std::string& outlet) const { return !ports_.outlets.callee_of(outlet).empty(); }

  // Such calls need no credentials, so they outlast even a replacement.
  bool cut_off_original_may_call_a_vm() const {
    return has_calls_ && original_.fate == Fate::cut_off &&
           std::ranges::any_of(originals_call_outlets(), std::bind_front(&Review::leads_to_vm, this));
  }

  bool original_may_run() const { return !origin_.end || cut_off_original_may_call_a_vm(); }

  // Empty unless the original is to be replaced, and could still pay once its streams are fenced.
  std::string why_no_fence() const {
    if (!replacing() || origin_.end) return "";
    const OutletNames outlets = originals_call_outlets();
    const auto is_to_vm = std::bind_front(&Review::leads_to_vm, this);
    const auto can_call = [&](const std::string& outlet) {
      return fmt::format("the original of {} {} the outlet {}", name(),
                         original_.call_outlets ? "has" : "may have", outlet);
    };
    if (const auto to_vm = std::ranges::find_if(outlets, is_to_vm);
        to_vm != outlets.end() && original_.fate == Fate::present)
      return can_call(*to_vm) + ", and nothing can fence its calls to another VM: delete it";
    const auto to_service = std::ranges::find_if_not(outlets, is_to_vm);
    const bool may_use_tcp = had_rules_ || original_.has_rules;
    if ((to_service == outlets.end() && !may_use_tcp) || request_.withdrawn) return "";
    const std::string remedy =
        original_.fate == Fate::present ? "delete it, or "
        : original_.fate == Fate::cut_off
            ? fmt::format("wait until {} have let go of it, or ", fmt::join(original_.hosts, ","))
            : "";
    const std::string why =
        to_service != outlets.end()
            ? can_call(*to_service) + ", and nothing can fence it at an HTTP outlet"
            : fmt::format("the original of {} may use TCP, and nothing can fence it there", name());
    return fmt::format("{}: {}withdraw its credentials and add --withdrawn", why, remedy);
  }

  // The original may have been given other outlets since the export, and have done there what the copy would
  // do again at its own. While it lives that needs no asking, as the operator must accept all that it does.
  void ask_services() {
    if (!origin_.end && !replacing()) cases_.resize(own_outlets_.size());
    for (Case& each : cases_) {
      each.copy.origin = origin_;
      each.findings->forced = origin_.end ? origin_.end->forced : original_.forced;
    }
    if (!origin_.id || cases_.empty()) return services_answered();
    unanswered_ = cases_.size();
    for (const Case& each : cases_) {
      const std::string& outlet = each.copy.outlet;
      inquire(ports_.outlets.named(outlet), request_.copy.id, each.copy, original_.senders[outlet],
              each.findings, [this, self = shared_from_this(), outlet](const Result<>& asked) {
                if (!asked) trouble_ = {service_of(outlet), asked.error().message};
                if (--unanswered_ == 0) services_answered();
              });
    }
  }

  void services_answered() {
    if (trouble_) return decide();
    if (!origin_.end) return replacing() ? replace_original() : note_originals();
    original_.fate == Fate::present ? close_original() : note_originals();
  }

  // Its fences stop only its swaps. Clients and other VMs still find it under its name, and whatever it
  // booked for them would be lost with it.
  void close_original(int tries = kAnnouncements) {
    const auto close = [id = origin_.id, copy = name()](const VmRecord& record) -> Result<Goal> {
      Goal goal = record.goal;
      if (record.id == id && !goal.deleted && goal.replaced_by.empty()) goal.replaced_by = copy;
      return goal;
    };
    node_.change_goal(origin_.name, close,
                      [this, self = shared_from_this(), tries](const Result<VmRecord>& closed) {
                        if (closed && closed->id == origin_.id && !closed->goal.deleted)
                          return confirm_closing(*closed, tries - 1);
                        if (!closed && closed.error().code != Errc::not_found)
                          trouble_ = {kLeaseStore, closed.error().message};
                        trouble_ ? decide() : note_originals();
                      });
  }

  // The tries also outlast a failover from a holder that has died.
  void confirm_closing(const VmRecord& original, int tries_left) {
    const auto found = [this, self = shared_from_this(), original,
                        tries_left](const Result<Unaware>& unaware) {
      if (!unaware) return done_(unanswered(unaware.error()));
      if (unaware->hosts.empty()) return note_originals();
      if (tries_left > 0) return close_original(tries_left);
      if (unaware->holder_answers) {
        return done_(fail(Errc::unavailable,
                          "{} is held: its original {} still takes work on {}. Stop that, and try again",
                          name(), original.name, original.holder));
      }
      done_(fail(
          Errc::conflict, reason::kOriginalUnaware,
          "{} is held: {} may be cut off, and still confirm work for its original {}. Bring them back, or "
          "switch them off and run `keel host lost`. Then repeat this",
          name(), fmt::join(unaware->hosts, ","), original.name));
    };
    find_unaware(node_, ports_, original, found);
  }

  // The lease store may be restored before the original's hosts have heard of its end, and likewise those of
  // an earlier VM of the line. So the copy's replicas keep the word, for the rebuild.
  void note_originals(int tries = kAnnouncements) {
    std::vector<VmId> originals = ancestors_.sole;
    if (origin_.end && original_.fate != Fate::ended) originals.push_back(origin_.id);
    // Backups choose VMs by their labels, so an heir without them would silently have none.
    const Original bequest = replacing() ? original_ : Original{};
    if (originals.empty() && bequest.labels.empty() && bequest.prefer_site.empty()) return decide();
    const auto add = [id = request_.copy.id, originals, bequest](const VmRecord& record) -> Result<Goal> {
      if (record.id != id) return fail(Errc::not_found, "{} was deleted", record.name);
      Goal goal = record.goal;
      goal.add_originals(originals);
      if (goal.labels.empty()) {
        goal.labels = bequest.labels;
        goal.labels.erase(kRolloutLabel);
      }
      if (goal.prefer_site.empty()) goal.prefer_site = bequest.prefer_site;
      return goal;
    };
    node_.change_goal(name(), add, [this, self = shared_from_this(), tries](const Result<VmRecord>& noted) {
      if (noted) return confirm_originals(*noted, tries - 1);
      trouble_ = {kLeaseStore, noted.error().message};
      decide();
    });
  }

  // A replica that has them stores them before the checkpoint that frees the copy.
  void confirm_originals(const VmRecord& copy, int tries_left) {
    const auto answered = [this, self = shared_from_this(), copy, tries_left](const auto& reports) {
      const auto has_them = [&](const Member& member) {
        return reports.contains(member.host) &&
               std::ranges::any_of(reports.at(member.host).replicas, [&](const ReplicaStatus& replica) {
                 const auto is_kept = [&](VmId vm) { return std::ranges::count(replica.originals, vm) > 0; };
                 return replica.id == member.replica && std::ranges::all_of(copy.goal.originals, is_kept);
               });
      };
      if (2 * std::ranges::count_if(copy.members, has_them) > std::ssize(copy.members)) return decide();
      if (tries_left > 0) return note_originals(tries_left);
      done_(fail(Errc::unavailable, "{} is held: too few of its replicas answer", name()));
    };
    node_.survey(copy.hosts(), name(), kSurveyWait, answered);
  }

  // A fence cannot be undone, so it comes last: every service has answered, and the copy must be whole on
  // three disks.
  void replace_original() {
    const auto answered = [this, self = shared_from_this()](const std::map<HostId, HostReport>& reports) {
      const auto is_safe = [&](const VmStatus& vm) {
        return vm.id == request_.copy.id && vm.fully_protected;
      };
      if (reports.empty() || std::ranges::none_of(reports.begin()->second.vms, is_safe)) {
        return done_(fail(Errc::conflict, reason::kCopyUnprotected,
                          "{} is not fenced, since {} does not have three current replicas", origin_.name,
                          name()));
      }
      origin_.end = {kAnyGeneration};  // It can be recovered by force until the fence lands.
      ask_services();
    };
    node_.survey({request_.copy.holder}, name(), kSurveyWait, answered);
  }

  bool accepted(const Risk& risk) const {
    const auto given = request_.accepted.find(risk.copy.outlet);
    if (given == request_.accepted.end()) return risk.accepted_by({});
    return risk.accepted_by(
        {given->second, request_.resend_open, request_.live_original == LiveOriginal::beside});
  }

  void decide() {
    refused_ = nullptr;
    for (Case& each : cases_) {
      for (const Decision& decision : request_.decisions[each.copy.outlet]) each.findings->learn(decision);
      each.risk = assess(each.copy, *each.findings);
      if (refused_ == nullptr && !accepted(each.risk)) refused_ = &each.risk;
      if (origin_.id && !trouble_ && (each.findings->other_copy || each.findings->other_kin))
        note_other_copy();
    }
    // No consent covers trouble: it may hide a fence that was not made.
    if (trouble_ || refused_ != nullptr || (has_calls_ && !accepts_calls(runs_alone())))
      return conclude(false);
    KEEL_ASSERT(!origin_.end ||
                std::ranges::all_of(cases_, [](const Case& it) { return it.findings->fenced; }));
    origin_.id ? mark_from(marked_) : conclude(true);
  }

  bool runs_alone() const { return !original_may_run() && other_copy_.empty(); }

  bool accepts_calls(bool alone) const {
    return request_.calls && (alone || request_.live_original == LiveOriginal::beside);
  }

  // A copy that uses no bank marks them all, since only they can tell a copy in another cluster.
  void mark_from(size_t index) {
    marked_ = index;
    const OutletNames all = ports_.outlets.names();
    if (index == (cases_.empty() ? all.size() : cases_.size())) return mark_in_lease_store();
    const Case* next = cases_.empty() ? nullptr : &cases_[index];
    const std::string name = next != nullptr ? next->copy.outlet : all[index];
    const auto marked = [this, self = shared_from_this(), index, next, name](const Result<>& result) {
      if (result) return mark_from(index + 1);
      if (result.error().code == Errc::fenced && next != nullptr &&
          !std::exchange(next->findings->other_copy, true))
        return decide();
      trouble_ = {service_of(name), result.error().message};
      conclude(false);
    };
    Outlet& outlet = ports_.outlets.named(name);
    const std::string original = stream_name(origin_.id, name);
    next == nullptr || next->risk.endless()
        ? mark_copied(outlet, original, marked)
        : mark_first_copy(outlet, original, request_.copy.id, stream_name(request_.copy.id, name), marked);
  }

  void mark_in_lease_store() {
    const auto marked = [this, self = shared_from_this()](const Result<>& result) {
      if (result) return conclude(true);
      if (result.error().code == Errc::fenced && runs_alone()) {
        note_other_copy();
        return decide();
      }
      trouble_ = {kLeaseStore, result.error().message};
      conclude(false);
    };
    runs_alone() ? copy_marks::mark_first(ports_.leases, origin_.id, request_.copy.id, marked)
                 : copy_marks::mark_shared(ports_.leases, origin_.id, marked);
  }

  std::string reason_to_hold() const {
    if (!trouble_ && refused_ == nullptr)
      return fmt::format(
          "it could repeat any call that its original has made since the export; see `keel vm accept {}`",
          name());
    if (!trouble_) return refused_->reason_to_hold(name());
    return fmt::format("{} has not said what its original did ({}); try `keel vm accept {}{}`",
                       trouble_->first, trouble_->second, name(), replacing() ? " --replace" : "");
  }

  void conclude(bool may_run) {
    const std::string reason = may_run ? "" : reason_to_hold();
    Reviewed result{.held = !may_run,
                    .may_repeat_calls = has_calls_,
                    .original_may_run = original_may_run(),
                    .other_copy = has_calls_ ? other_copy_ : "",
                    .given_up = original_.fate == Fate::cut_off && original_may_run() ? original_.hosts
                                                                                      : std::vector<HostId>{},
                    .taken_requests = taken_requests_};
    for (const Case& each : cases_) {
      result.risks.push_back(each.risk);
      result.findings.push_back(*each.findings);
    }
    if (can_call_ ||
        std::ranges::any_of(result.risks, [](const Risk& risk) { return risk.swaps.has_value(); })) {
      result.own_work = own_work_;
      result.is_undeclared = is_undeclared_;
    }
    const auto store = [&](const DeviceState& state) {
      std::vector<DeviceEvent> events = hold_events(state, origin_, result.risks, runs_alone(), reason);
      if (may_run && has_calls_ && state.origin)
        events.insert(events.end(), {call_hold::as_event(false), tcp_hold::as_event(false)});
      return events;
    };
    amend(store, [this, reason, result]() mutable {
      if (trouble_ && result.held) return done_(fail(Errc::unavailable, "{} is held: {}", name(), reason));
      if (!result.held) std::ranges::for_each(result.risks, std::bind_front(&Review::note_acceptance, this));
      hide_secrets(result, secrets_);
      done_(result);
    });
  }

  void note_acceptance(const Risk& risk) const {
    ports_.observer.event(
        {.kind = EventKind::import_accepted,
         .vm = name(),
         .vm_id = request_.copy.id,
         .generation = request_.copy.generation,
         .detail = fmt::format("of stream {}, may repeat swaps: {}; open swaps to send: {}",
                               stream_name(origin_.id, risk.copy.outlet),
                               risk.swaps ? risk.swaps->text() : "none", risk.copy.open.size())});
  }

  Node& node_;
  const Ports ports_;
  ReviewRequest request_;
  const Callback<Reviewed> done_;
  bool importing_ = false;
  bool is_drill_ = false;
  std::string halted_;
  bool only_heir_ = false;
  bool is_held_ = false;
  bool has_calls_ = false;     // TCP counts as calls.
  bool had_rules_ = false;     // For TCP: the export or the copy has.
  bool was_replaced_ = false;  // The original, before the export. Its heir may be in any cluster.
  device::Origin origin_;
  Secrets secrets_;
  std::vector<RequestKey> taken_requests_;
  std::string own_work_;
  bool is_undeclared_ = false;
  bool can_call_ = false;  // Its own program can, or use TCP.
  lineage::Ancestors ancestors_;
  OutletNames call_outlets_;  // This and the next are the export's.
  uint64_t last_restart_ = 0;
  Original original_;
  std::string other_copy_;  // As in Reviewed.
  std::vector<Case> cases_;
  OutletNames own_outlets_;  // Those that the VM uses for swaps. The first cases are theirs.
  size_t unanswered_ = 0;
  size_t marked_ = 0;
  const Risk* refused_ = nullptr;
  std::optional<std::pair<std::string, std::string>> trouble_;  // A service, and what went wrong there.
};

}  // namespace

void review_import(Node& node, Ports ports, ReviewRequest request, Callback<Reviewed> done) {
  std::make_shared<Review>(node, ports, std::move(request), std::move(done))->start();
}

}  // namespace keel
