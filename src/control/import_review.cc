#include "control/import_review.h"

#include "protocol/calls/call_book.h"
#include "protocol/devices/inbox.h"
#include "protocol/devices/inquiry.h"
#include "protocol/devices/stream.h"
#include "protocol/program/secrets.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

constexpr Duration kSurveyWait = 1s;
constexpr Generation kAnyGeneration{UINT64_MAX};
constexpr uint64_t kLessThanARebuild = 10'000;  // Generations: a rebuild of the lease store leaps further.

// The original has had no forced recovery after this generation.
Generation last_recovery(const VmRecord& record, const device::Origin& origin) {
  // A later VM of its name began above all of its generations.
  if (record.id != origin.id) return {record.generation.value - 1};
  // A rebuilt record may have forgotten one.
  return record.generation.value < origin.generation.value + kLessThanARebuild ? record.forced
                                                                               : record.generation;
}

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
      has_calls_ = call_hold::in(state);
      is_held_ = HeldCopy::is_held(state);
      if (is_held_) read_copy(state);
      return std::vector<DeviceEvent>();
    };
    amend(look, [this] {
      if (importing_) return done_(fail(Errc::conflict, "the import of {} is not finished", name()));
      if (is_drill_)
        return done_(fail(Errc::conflict, reason::kDrill, "{} is a drill, and can never pay", name()));
      if (!is_held_)
        return has_calls_ && halted_.empty() && !replacing() ? review_calls() : done_(not_held());
      if (replacing() && has_calls_ && !request_.withdrawn) {
        return done_(fail(Errc::conflict, reason::kCannotFence,
                          "nothing can fence the original of {} at an HTTP outlet: delete it, or withdraw "
                          "its credentials and add --withdrawn, or use --beside-original",
                          name()));
      }
      if (replacing() && !origin_.id)
        return done_(fail(Errc::conflict, reason::kNoOriginal,
                          "the import of {} did not name an original to replace", name()));
      if (!origin_.id || origin_.end) return ask_services();
      find_original();
    });
  }

 private:
  struct Case {
    HeldCopy copy;
    std::shared_ptr<Findings> findings = std::make_shared<Findings>();
    Risk risk;
  };

  void read_copy(const DeviceState& state) {
    origin_ = *state.origin;
    secrets_ = Secrets(state);
    for (const auto& [ticket, taken] : state.open)
      taken_requests_.push_back({Inbox::name_and_owner(taken.key.client).first, taken.key.number});
    OutletNames outlets = state.outlets_in_use();
    in_use_ = outlets.size();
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

  void review_calls() {
    const Reviewed result{.held = !request_.calls, .may_repeat_calls = true};
    if (result.held) return done_(result);
    amend([](const DeviceState&) { return std::vector<DeviceEvent>{call_hold::as_event(false)}; },
          [this, result] { done_(result); });
  }

  void amend(const Amendment& amendment, const std::function<void()>& next) {
    node_.amend_import(request_.copy.id, amendment,
                       [this, self = shared_from_this(), next](const Result<>& committed) {
                         committed ? next() : done_(pass_on(committed));
                       });
  }

  // A missing record is no evidence: the original may be in another cluster, or the store may have lost it.
  void find_original() {
    ports_.leases.get(vm_key(origin_.name), [this, self = shared_from_this()](const Result<Entry>& entry) {
      const Result<VmRecord> record = entry.and_then(decode_record);
      if (!record) return ask_services();
      const Generation forced = last_recovery(*record, origin_);
      if (record->shows_deleted(origin_.id)) origin_.end = {forced};
      if (record->id != origin_.id || origin_.end) return ask_services();
      forced_ = forced;
      ask_its_holder(*record);
    });
  }

  void ask_its_holder(const VmRecord& record) {
    const auto answered = [this, self = shared_from_this(),
                           record](const std::map<HostId, HostReport>& reports) {
      for (const auto& [host, report] : reports) {
        for (const VmStatus& vm : report.vms) {
          if (vm.id != record.id || vm.generation != record.generation) continue;
          if (vm.state == VmState::halted && vm.committed == vm.last) origin_.end = {record.forced};
          for (const StreamStatus& stream : vm.streams) {
            if (stream.checked) senders_[stream.outlet] = vm.generation;
          }
        }
      }
      ask_services();
    };
    node_.survey({record.holder}, record.name, kSurveyWait, answered);
  }

  // The original may have been given other outlets since the export, and have done there what the copy would
  // do again at its own. While it lives that needs no asking, as the operator must accept all that it does.
  void ask_services() {
    if (!origin_.end && !replacing()) cases_.resize(in_use_);
    for (Case& each : cases_) {
      each.copy.origin = origin_;
      each.findings->forced = origin_.end ? origin_.end->forced : forced_;
    }
    if (!origin_.id || cases_.empty()) return decide();
    unanswered_ = cases_.size();
    for (const Case& each : cases_) {
      const std::string& outlet = each.copy.outlet;
      inquire(ports_.outlets.named(outlet), each.copy, senders_[outlet], each.findings,
              [this, self = shared_from_this(), outlet](const Result<>& asked) {
                if (!asked) trouble_ = {outlet, asked.error().message};
                if (--unanswered_ > 0) return;
                replacing() && !origin_.end && !trouble_ ? replace_original() : decide();
              });
    }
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
    }
    const bool calls_accepted =
        request_.calls && (origin_.end || request_.live_original == LiveOriginal::beside);
    if (refused_ != nullptr || (has_calls_ && !calls_accepted)) return conclude(false);
    origin_.id ? mark_from(marked_) : conclude(true);
  }

  void mark_from(size_t index) {
    marked_ = index;
    if (index == cases_.size()) return conclude(true);
    const Case& next = cases_[index];
    const auto marked = [this, self = shared_from_this(), index, &next](const Result<>& result) {
      if (result) return mark_from(index + 1);
      if (result.error().code == Errc::fenced && !std::exchange(next.findings->other_copy, true))
        return decide();
      trouble_ = {next.copy.outlet, result.error().message};
      conclude(false);
    };
    Outlet& outlet = ports_.outlets.named(next.copy.outlet);
    const std::string original = stream_name(origin_.id, next.copy.outlet);
    next.risk.endless() ? mark_copied(outlet, original, marked)
                        : mark_first_copy(outlet, original, request_.copy.id, marked);
  }

  std::string reason_to_hold() const {
    if (!trouble_ && refused_ == nullptr)
      return fmt::format(
          "it could repeat any call that its original has made since the export; see `keel vm accept {}`",
          name());
    if (!trouble_) return refused_->reason_to_hold(name());
    return fmt::format("{} has not said what its original did ({}); try `keel vm accept {}{}`",
                       service_of(trouble_->first), trouble_->second, name(),
                       replacing() ? " --replace" : "");
  }

  void conclude(bool may_run) {
    const std::string reason = may_run ? "" : reason_to_hold();
    Reviewed result{.held = !may_run,
                    .may_repeat_calls = has_calls_,
                    .original_may_run = !origin_.end,
                    .taken_requests = taken_requests_};
    for (const Case& each : cases_) {
      result.risks.push_back(each.risk);
      result.findings.push_back(*each.findings);
    }
    const auto store = [&](const DeviceState& state) {
      std::vector<DeviceEvent> events = hold_events(state, result.risks, reason);
      if (may_run && has_calls_ && state.origin) events.emplace_back(call_hold::as_event(false));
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
  bool has_calls_ = false;
  device::Origin origin_;
  Secrets secrets_;
  std::vector<RequestKey> taken_requests_;
  std::optional<Generation> forced_;
  std::map<std::string, std::optional<Generation>> senders_;  // By outlet.
  std::vector<Case> cases_;
  size_t in_use_ = 0;  // The first cases are of outlets that the copy uses.
  size_t unanswered_ = 0;
  size_t marked_ = 0;
  const Risk* refused_ = nullptr;
  std::optional<std::pair<std::string, std::string>> trouble_;  // An outlet, and what went wrong there.
};

}  // namespace

void review_import(Node& node, Ports ports, ReviewRequest request, Callback<Reviewed> done) {
  std::make_shared<Review>(node, ports, std::move(request), std::move(done))->start();
}

}  // namespace keel
