#include "protocol/holder/holder.h"

namespace keel {

Holder::Holder(Context& context, Replica& local, Warmup& warmup, const VmRecord& record, Generation released,
               Duration patience, Hooks hooks)
    : context_(context),
      local_(local),
      hooks_(std::move(hooks)),
      group_(context, local, record, released),
      membership_(context, local, group_),
      recruiter_(context, local, group_),
      takeover_(std::make_unique<Takeover>(context, local, group_, membership_, warmup, patience,
                                           [this] { advance(); })),
      is_halted_(!record.goal.fault.empty()) {}

void Holder::tick() {
  if (must_claim_again()) return end(Handover{group_.record(), group_.generation(), group_.committed()});
  group_.tick();
  if (has_resumed()) {
    if (primary_ && !bulkhead_.run([this] { primary_->tick(); })) return;
    note_changes();
    if (!leaving_ || !leaving_->claim) membership_.advance(false);
    if (claim_open()) membership_.stand_by();
    if (!leaving_ && !outbid_since_ && !membership_.changing()) recruiter_.advance();
    consider_leaving();
  } else {
    takeover_->tick();
    membership_.advance(true);
    if (!outbid_since_ && !membership_.changing()) recruiter_.relieve(takeover_->wait_for_backups());
  }
  advance();
}

// Only a tick acts on this, since a fault may be caught beneath any other call into the primary.
bool Holder::must_claim_again() const {
  return fault() || (is_halted_ && group_.record().goal.fault.empty());
}

bool Holder::at_rest() const {
  const VmRecord& record = group_.record();
  const auto wanted = [&](const Member& member) {
    return std::ranges::count(record.goal.hosts, member.host) > 0;
  };
  return !must_claim_again() && protected_ && !paused_ && group_.log().base() == group_.log().last() &&
         !leaving_ && !context_.leaving && !record.goal.primary && !record.goal.stand_in &&
         !membership_.changing() && std::ranges::all_of(record.members, wanted);
}

void Holder::on_promise() {
  if (has_resumed() && membership_.changing()) membership_.advance(false);
  advance();
}

// Two of a checkpoint's three answers commit nothing. Unless they also make room for the guest, or matter to
// a change of holder, the primary has nothing to do about them.
void Holder::on(Feeder& feeder, const Appended& appended) {
  const bool is_routine = !takeover_ && !leaving_ && feeder.vote() && appended.applied <= feeder.applied() &&
                          group_.log().bytes_after(group_.committed()) < flow::kCheapEpoch;
  feeder.on(appended);
  if (!is_routine || group_.can_commit()) advance();
}

void Holder::advance() {
  if (takeover_) {
    if (const auto going = finish_takeover(); !going) {
      local_.note(EventKind::takeover_abandoned, group_.generation(), going.error().message);
      return end(std::nullopt);
    }
    if (takeover_) return;
  }
  const bool handing_over = leaving_ && leaving_->began;
  if (is_halted_) {
    group_.commit([](CheckpointNumber) {});
  } else if (!bulkhead_.run([&] { primary_->advance(handing_over); })) {
    return;
  }
  group_.trim();
  if (handing_over && ready_to_leave()) return leave();
  if (leaving_ && leaving_->asked_at != kLongAgo && !handing_over) keep_heir_close();
}

Result<> Holder::finish_takeover() {
  auto journal = takeover_->advance();
  if (!journal) return pass_on(journal);
  if (!*journal) return {};
  takeover_.reset();
  const auto resume = [&] {
    primary_ = std::make_unique<Primary>(context_, local_, group_, std::move(**journal), bulkhead_,
                                         [this] { advance(); });
  };
  if (!is_halted_ && bulkhead_.run(resume))
    local_.note(EventKind::resumed, group_.generation(), host_list(group_.record().members));
  hooks_.resumed();
  return {};
}

void Holder::on_record(const VmRecord& record) {
  if (claim_open() && record.revision > leaving_->claim->revision) settle_claim(record);
  if (record.generation == group_.generation()) {
    group_.update(record);
  } else if (!outbid_since_) {
    outbid_since_ = context_.now();
  }
}

void Holder::add_heartbeats(std::map<HostId, Heartbeat>& heartbeats) {
  group_.add_renewals(heartbeats);
  for (const Spare& spare : recruiter_.candidates()) heartbeats.try_emplace(spare.host);
  const Health present = health();
  // It is about to let go. If its invitations are lost, the backups must wait out what it asks for now.
  if (complaints_.has(Complaint::bad_links) && choose_heir(present, Complaint::bad_links)) {
    for (const auto& [host, follower] : group_.followers()) heartbeats[host].wanted = timing::kLease;
  }
  const bool doubts_links = context_.now() - links_doubted_at_ < timing::kLongestLease;
  if (doubts_links || may_be_stuck(present)) {
    for (const Member& asked : group_.record().members) {
      for (const Member& other : group_.record().members) {
        if (asked.host == other.host || asked.host == context_.self() || other.host == context_.self())
          continue;
        std::vector<HostId>& hosts = heartbeats[asked.host].check_hosts;
        if (std::ranges::count(hosts, other.host) == 0) hosts.push_back(other.host);
      }
    }
  }
  const bool asks = doubts_links || complaints_.has(Complaint::no_lease_store) ||
                    present.own.vigour >= Vigour::Level::stalled ||
                    std::ranges::any_of(present.own.outlets, &OutletHealth::held_up);
  // Its HTTP outlets are named before it asks about them.
  for (const auto& [host, follower] : group_.followers()) {
    heartbeats[host].check_outlet |= asks;
    if (primary_) add_missing(heartbeats[host].check_http_outlets, primary_->call_outlets());
  }
}

void Holder::note_changes() {
  if (const bool paused = !has_lease(); std::exchange(paused_, paused) != paused) {
    local_.note(paused ? EventKind::paused : EventKind::unpaused, group_.generation());
  }
  if (const bool now = group_.fully_protected(); std::exchange(protected_, now) != now) {
    local_.note(now ? EventKind::fully_protected : EventKind::degraded, group_.generation(),
                host_list(group_.record().members));
  }
}

void Holder::describe_halt(VmStatus& status) const {
  status.has_fault = true;
  if (must_claim_again()) {
    status.state = VmState::starting;
    status.reason = fault() ? fmt::format("{}, and is halting it", kFaultInState) : "starting after its halt";
    return;
  }
  // A host of 0.6.0 would take a halt to be for good, and let a copy run beside the VM.
  status.state = context_.level() >= kNinthLevel ? VmState::halted : VmState::paused;
  status.reason = fmt::format("{} ({}); `keel vm start {}` tries again", kFaultInState,
                              group_.record().goal.fault, status.name);
}

VmStatus Holder::status() {
  VmStatus status{.name = group_.record().name,
                  .id = group_.record().id,
                  .generation = group_.generation(),
                  .fully_protected = has_resumed() && group_.fully_protected(),
                  .last = group_.log().last().number,
                  .committed = group_.committed(),
                  .replicas = group_.describe()};
  if (takeover_) {
    if (takeover_->needs_operator()) status.state = VmState::paused;
    status.reason = takeover_->describe();
    return status;
  }
  if (is_halted_ || !bulkhead_.run([&] { primary_->describe(status); })) describe_halt(status);
  if (status.state != VmState::running) return status;
  if (!has_lease()) {
    status.state = VmState::paused;
    status.reason = "no majority of its replicas answers";
  } else if (group_.waits_for_copy()) {
    status.state = VmState::paused;
    status.reason = "no majority of its replicas is up to date";
  }
  return status;
}

}  // namespace keel
