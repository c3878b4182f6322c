// How a host comes to hold a VM, and how it ceases to.
#include "protocol/node/vm.h"

namespace keel {
namespace {

constexpr Duration kCreatePatience = 10s;
constexpr Duration kHeirPatience = 400ms;
constexpr Duration kMostPatience = 16s;

}  // namespace

void Vm::create(VmRecord record, Bytes image, Callback<VmRecord> done) {
  swapping_ = true;
  record.members = {{context_.self(), replica_.id()}};
  replica_.seed(record.generation, std::move(image), [this, record, done = std::move(done)] {
    publish(record, context_.now() + kCreatePatience, done);
  });
}

void Vm::publish(const VmRecord& record, Time give_up_at, const Callback<VmRecord>& done) {
  context_.directory.swap(record, life_.guard([this, record, give_up_at, done](const Result<VmRecord>& now) {
    if (!now && context_.now() < give_up_at) return publish(record, give_up_at, done);
    swapping_ = false;
    if (!now) return done(now);
    if (now->id != record.id && now->goal.deleted) {
      return done(fail(Errc::busy, "an earlier VM named {} was being cleared away; try again", record.name));
    }
    if (now->id != record.id) return done(fail(Errc::conflict, "a VM named {} already exists", record.name));
    if (now->generation == record.generation && !unwanted()) hold(*now, {}, Reason::create);
    done(now);
  }));
}

// A program was stored for a record that has not appeared. It still may, so a tombstone must take its place
// before the program can go.
void Vm::bury(Revision revision) {
  const ReplicaMeta& meta = replica_.meta();
  const VmRecord tombstone{.name = meta.name,
                           .id = meta.vm,
                           .sizes = meta.sizes,
                           .generation = meta.promised,
                           .holder = context_.self(),
                           .goal = {.deleted = true},
                           .revision = revision};
  context_.directory.swap(tombstone, [](const Result<VmRecord>&) {});
}

void Vm::claim(const VmRecord& seen, Generation released, Reason why) {
  if (seen.goal.deleted || !context_.trouble.empty()) return;
  VmRecord wanted = seen;
  wanted.generation = {std::max(seen.generation, replica_.meta().promised).value + 1};
  wanted.holder = context_.self();
  wanted.holder_boot = context_.boot;
  wanted.goal.primary.reset();
  swapping_ = true;
  context_.directory.swap(wanted,
                          life_.guard([this, seen, wanted, released, why](const Result<VmRecord>& now) {
                            swapping_ = false;
                            on_claimed(seen, wanted, now, released, why);
                          }));
}

void Vm::on_claimed(const VmRecord& seen, const VmRecord& wanted, const Result<VmRecord>& now,
                    Generation released, Reason why) {
  store_trouble_ = now ? "" : now.error().message;
  if (!now || now->id != wanted.id) return;
  const bool mine = now->generation == wanted.generation && now->holder == context_.self() &&
                    now->holder_boot == context_.boot;
  const bool won = mine && now->generation > replica_.meta().promised && now->generation > released_;
  // A claim can take seconds to land. If the holder has been heard meanwhile, it keeps the VM.
  if (why == Reason::failover && context_.now() < replica_.granted_until()) {
    replica_.note(EventKind::claim_lost, wanted.generation, "the holder was heard again");
    if (!won) return;
    released_ = now->generation;
    return context_.send(seen.holder, Handover{*now});
  }
  if (won && !unwanted()) return hold(*now, released, why);
  // A change of goal alone takes nothing from the reason to claim.
  if (now->generation == seen.generation && now->members == seen.members && now->involves(context_.self())) {
    return claim(*now, released, why);
  }
  replica_.note(EventKind::claim_lost, wanted.generation, fmt::format("to {}", now->holder));
  watchdog_.hold_off(context_.now() + Duration(context_.ports.clock.random() % timing::kRetry.count()));
}

void Vm::hold(const VmRecord& record, Generation released, Reason why) {
  if (holder_ || !context_.trouble.empty()) return;
  replica_.note(EventKind::claimed, record.generation, boost::describe::enum_to_string(why, ""));
  offer_.reset();
  if (context_.now() - abandoned_at_ > 2 * kMostPatience) patience_ = timing::kTakeoverStep;
  const auto resumed = [this] {
    patience_ = timing::kTakeoverStep;
    on_primary_(replica_.meta().name);
  };
  holder_ = std::make_unique<Holder>(
      context_, replica_, record, released, patience_,
      Holder::Hooks{resumed, [this](std::optional<HostId> heir) { on_ended(std::move(heir)); }});
  // The directory may have heard of a later change while the claim's answer was on its way.
  if (const VmRecord* known = this->record()) holder_->on_record(*known);
}

void Vm::stop_holding() {
  if (!holder_) return;
  released_ = holder_->group().generation();
  holder_.reset();
  replica_.release(released_);
  on_primary_(replica_.meta().name);
}

void Vm::depose(const std::string& why) {
  replica_.note(EventKind::deposed, holder_->group().generation(), why);
  stop_holding();
}

void Vm::on_ended(std::optional<HostId> heir) {
  const VmRecord held = holder_->group().record();
  stop_holding();
  if (!heir) {
    // If every disk is slower than the patience, only more patience ends the round of takeovers.
    patience_ = std::min(2 * patience_, kMostPatience);
    abandoned_at_ = context_.now();
    return;
  }
  offer_ = {*heir, held, context_.now()};
  tend_offer();
}

void Vm::tend_offer() {
  const Time now = context_.now();
  const VmRecord* known = record();
  if (known == nullptr || now - offer_->made_at > timing::kLease) return offer_.reset();
  // The heir may be dead. Taking the VM back is quicker than a failover, and the lease store picks one
  // winner.
  const bool take_back =
      now - offer_->made_at > kHeirPatience && known->generation == offer_->record.generation;
  if (offer_->heir == context_.self() || take_back) {
    if (!swapping_) claim(*known, released_, Reason::handover);
  } else if (now - offer_->sent_at >= timing::kRetry) {
    offer_->sent_at = now;
    context_.send(offer_->heir, Handover{offer_->record});
  }
}

void Vm::on(const HostId& /*from*/, const Handover& handover) {
  const VmRecord* known = record();
  if (known == nullptr || swapping_ || unwanted() || known->generation != handover.record.generation) return;
  if (holder_) {
    if (holder_->group().generation() < known->generation) holder_->on_claim_given_up();
    return;
  }
  claim(*known, handover.record.generation, Reason::handover);
}

}  // namespace keel
