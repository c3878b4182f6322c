// A replica's votes and leases.
#include "protocol/replica/replica.h"
#include "base/growth.h"

namespace keel {
namespace {

RulesChange rules_in(const VmRecord& record) {
  return {record.generation, record.revision, record.goal.network};
}

}  // namespace

Replica::Replica(Context& context, RecoveredReplica recovered)
    : context_(context), meta_(std::move(recovered.meta)) {
  restart_log(recovered.applied);
  for (Checkpoint& checkpoint : recovered.log) log_.push(std::move(checkpoint), context_.now());
  durable_ = mixed_until_ = log_.last().number;
  if (!whole()) doubts_.add_all();
  if (!recovered.damage.empty()) note(EventKind::replica_damaged, meta_.promised, recovered.damage);
  grants_.assume_longest();
}

Replica::Replica(Context& context, const VmRecord& record)
    : context_(context), meta_{record.id, record.name, record.sizes, context.ports.clock.random()} {
  meta_.end_unknown = context.lost_records && record.member_on(context.self()) != nullptr;
  note(EventKind::replica_created, record.generation);
}

// A root is too large for a checkpoint, which the core thread sums and applies in one go. So it is written as
// a copy would be. The log then starts after it, and so no other replica can be fed from the log alone.
void Replica::seed(Generation generation, Seed seed, std::function<void()> done) {
  meta_.promised = generation;
  seeding_ = true;
  if (!seed.disk.empty()) meta_.copying_over = 0;
  save();
  if (!seed.disk.empty()) {
    restart_log({Generation{}, 1});
    context_.ports.store.begin_copy(meta_.vm, log_.base(), track_write());
  }
  std::ranges::reverse(seed.disk);
  go_on_seeding(std::move(seed), std::move(done));
}

void Replica::go_on_seeding(Seed rest, std::function<void()> done) {
  constexpr size_t kBytesAtOnce = 32 * MiB;
  for (size_t bytes = 0; bytes < kBytesAtOnce && !rest.disk.empty(); rest.disk.pop_back()) {
    bytes += rest.disk.back().size();
    context_.ports.store.write_pages(meta_.vm, rest.disk.back(), track_write());
  }
  if (!rest.disk.empty())
    return when_durable(std::bind_front(&Replica::go_on_seeding, this, std::move(rest), std::move(done)));
  const CheckpointNumber number = log_.last().number + 1;
  log_.push(Checkpoint::seal({Generation{}, number}, std::move(rest.program), {}), context_.now());
  context_.ports.store.append(meta_.vm, log_.at(number), track_write());
  if (std::exchange(meta_.copying_over, std::nullopt)) save();
  when_durable([this, done = std::move(done)] {
    seeding_ = false;
    done();
  });
}

void Replica::begin_life(bool suspect) {
  if (suspect) context_.suspects.insert(meta_.vm);
  knows_promise_ = !suspect;
  last_answer_.reset();
  if (suspect) return;
  // A copy of the host may have started before the life that left the evidence had made its last grant.
  grants_.assume_longest();
}

void Replica::grow_to(ImageSizes sizes) {
  if (holds(meta_.sizes, sizes) || !votes()) return;
  meta_.sizes = larger_of(meta_.sizes, sizes);
  save();
}

void Replica::note_originals(const Goal& goal) {
  if (goal.originals.empty() || !meta_.promised || !votes()) return;
  const size_t before = meta_.originals.size();
  for (const VmId vm : goal.originals) {
    if (std::ranges::count(meta_.originals, vm) == 0) meta_.originals.push_back(vm);
  }
  if (meta_.originals.size() > before) save();
}

// That there are none is noted too, since an old snapshot of the lease store may have some. A promise does
// that at no cost, but one of an earlier release did not.
void Replica::note_rules(const VmRecord& record) {
  const RulesChange& noted = meta_.rules_change;
  if ((noted.generation && record.goal.network == noted.rules) || !meta_.promised || !votes()) return;
  RulesChange change = rules_in(record);
  if (!change.follows(meta_.rules_change)) return;
  meta_.rules_change = std::move(change);
  save();
}

void Replica::note_goal(const VmRecord& record) {
  note_originals(record.goal);
  note_rules(record);
  const RunChange change{record.generation, record.revision, !record.goal.run};
  if (change.stopped == meta_.run_change.stopped || change < meta_.run_change || !meta_.promised || !votes())
    return;
  // A rebuild that did not hear from this replica may have missed its stop.
  if (!change.stopped && !record.has_member(context_.self(), id())) return;
  meta_.run_change = change;
  save();
}

// After a message that does not fit: the VM may have grown, and the announcement been lost.
void Replica::ask_for_record(const HostId& holder) const { context_.send(holder, Where{meta_.name}); }

void Replica::catch_up_with(const VmRecord& record) {
  if (std::exchange(knows_promise_, true)) return;
  if (record.generation > meta_.promised) promise({record});
}

bool Replica::admit(const HostId& from, const Route& route) {
  if (route.replica != id() || !votes()) return false;
  if (route.generation < meta_.promised) {
    note(EventKind::refused, route.generation, fmt::format("from {}; promised {}", from, meta_.promised));
    context_.send(from, Refusal{route, meta_.promised});
    return false;
  }
  return route == this->route();
}

void Replica::on(const HostId& from, const Fence& fence) {
  const Generation generation = fence.record.generation;
  if (!votes()) return;
  // If this record has not been overtaken, the lease store has gone back, and reading it will show that.
  if (generation >= meta_.promised && fence.record.roster < meta_.seating.roster)
    return context_.directory.read(
        meta_.name, [](const auto&) {}, &meta_);
  if (generation == meta_.promised && !meta_.promised_to.value.empty() &&
      meta_.promised_to != fence.record.holder)
    return context_.directory.note_two_holders(meta_.name);
  std::vector<Seat> members;
  members.reserve(kReplicas);
  for (const Member& member : fence.record.members) members.push_back({member.host, member.replica});
  const bool reseated =
      generation >= meta_.promised && (fence.seating > meta_.seating || members != meta_.members);
  if (reseated) {
    meta_.seating = std::max(meta_.seating, fence.seating);
    meta_.members = std::move(members);
  }
  if (generation > meta_.promised) {
    promise(fence);
  } else if (reseated) {
    save();
  }
  if (!admit(from, {meta_.vm, id(), context_.life, generation})) return;
  const Terms terms = grants_.grant(from, fence.record.holder_life);
  when_durable(
      [this, from,
       answer = Promise{route(), fence.sent_at, freshness(), shape(), {}, suspect(), terms, meta_.seating},
       earlier_until = grants_.earlier_until()]() mutable {
        answer.earlier_leases = std::max(earlier_until - context_.now(), Duration{});
        context_.send(from, std::move(answer));
      });
}

void Replica::promise(const Fence& fence) {
  if (RulesChange rules = rules_in(fence.record); rules.follows(meta_.rules_change))
    meta_.rules_change = std::move(rules);
  release(fence.released);
  // Its committed checkpoints may not be the VM's any more, so only a copy can bring it into line.
  if (given_up_by(fence.record)) {
    meta_.stamp = {};
    meta_.copying_over = 0;
    meta_.end_unknown = false;
    stop_mending();
  }
  grants_.supersede();
  meta_.promised = fence.record.generation;
  meta_.promised_to = fence.record.holder;
  matched_ = 0;
  last_answer_.reset();
  pass_ = declined_pass_ = 0;
  break_off_copy();
  save();
  when_durable([this, generation = meta_.promised] { note(EventKind::promised, generation); });
}

bool Replica::given_up_by(const VmRecord& record) const {
  return meta_.promised && meta_.promised < record.forced && !record.has_member(context_.self(), id());
}

bool Replica::renew(const HostId& from, Life life, const Renewal& renewal, Terms terms) {
  if (!admit(from, {renewal.vm, renewal.replica, context_.life, renewal.generation})) return false;
  grants_.renew(from, life, terms);
  if (from != context_.self() && log_.last().generation == meta_.promised) grants_.note_guest_alive();
  // The holder of an idle VM sends nothing else that would expose a lost request.
  ask_for_copy();
  return true;
}

void Replica::release(Generation generation) {
  if (generation == meta_.promised) grants_.release();
}

Store::Done Replica::track_write() {
  writes_.push_back({context_.now()});
  return life_.guard([this, last = log_.last().number, cuts = cuts_] {
    const Write write = std::move(writes_.front());
    writes_.pop_front();
    ++work_done_;
    if (context_.life) context_.ports.evidence.advance(context_.ports.store.position());
    if (cuts == cuts_) durable_ = last;
    apply_committed();
    for (const auto& action : write.then) action();
  });
}

void Replica::when_durable(std::function<void()> action) {
  if (writes_.empty()) return action();
  writes_.back().then.push_back(std::move(action));
}

Freshness Replica::freshness() const {
  return {meta_.stamp, meta_.copying_over.value_or(log_.last().number), whole()};
}

LogShape Replica::shape() const {
  const bool lost = meta_.log_lost || (meta_.mendable && !log_.holes().empty());
  if (overwritten_ && !takes_log()) return {0, {Position{}}, true, pass_, false, lost, meta_.end_unknown};
  return {committed_, log_.run_ends(),   needs_copy(),  pass_, filling_,
          lost,       meta_.end_unknown, intact_after()};
}

ReplicaStatus Replica::status() const {
  ReplicaStatus status{meta_.name, meta_.vm, id(), meta_.promised,   meta_.stamp, log_.last(),
                       applied_,   !whole(), {},   freshness().last, meta_.sizes, suspect()};
  status.members = meta_.members;
  status.proposed = meta_.seating.newcomers;
  status.mending = !whole() && !beyond_mending();
  status.lost_commit = lost_commit_;
  status.end_unknown = meta_.end_unknown;
  status.votes = votes();
  status.originals = meta_.originals;
  status.rules_change = meta_.rules_change;
  return status;
}

ImageProgress Replica::image_progress() const {
  return {.vm = meta_.vm,
          .name = meta_.name,
          .sizes = meta_.sizes,
          .applied = applied_,
          .applying = log_.position(applying_),
          .settled = votes() && images_will_hold() > 0,
          .edition = {id(), cuts_}};
}

void Replica::note(EventKind kind, Generation generation, std::string detail) const {
  context_.ports.observer.event({kind, meta_.name, meta_.vm, id(), generation, std::move(detail)});
}

void Replica::note_accepted(const Route& route) {
  if (std::exchange(accepted_, route.generation) != route.generation)
    note(EventKind::accepted, route.generation);
}

}  // namespace keel
