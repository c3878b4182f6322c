// What a replica does about damage. It keeps voting with its log's length until it is mended or copied.
#include "protocol/replica/replica.h"

namespace keel {

void Replica::mark_damaged(const std::string& why) { set_mark(why, whole() || meta_.mendable); }

void Replica::disown(const std::string& why) { set_mark(why, false); }

void Replica::set_mark(const std::string& why, bool mendable) {
  note(EventKind::replica_damaged, meta_.promised, why);
  break_off_copy();
  doubts_.add_all();
  const ReplicaMeta before = meta_;
  if (whole()) meta_.copying_over = log_.last().number;
  mendable ? void(meta_.mendable = true) : stop_mending();
  if (meta_ != before) save();
  ask_for_copy();
  keep_mending();
}

void Replica::keep_mending() {
  if (!meta_.mendable || !votes()) return;
  const auto write = [this](Bytes changes, std::function<void()> done) {
    context_.ports.store.write_pages(meta_.vm, std::move(changes), track_write());
    when_durable(std::move(done));
  };
  const auto fill = [this](const std::vector<Checkpoint>& found, std::function<void()> done) {
    for (const Checkpoint& checkpoint : found) {
      if (!log_.lacks(checkpoint)) continue;
      log_.fill_hole(checkpoint);
      context_.ports.store.fill_hole(meta_.vm, checkpoint, track_write());
    }
    when_durable(std::move(done));
  };
  if (!mender_)
    mender_ = std::make_unique<Mender>(context_, meta_, log_, log_.position(applying_),
                                       Mender::Hooks{write, fill, [this] { on_mended(); }});
  mender_->tick();
}

bool Replica::beyond_mending() const {
  constexpr Duration kLongestPassingError = 1min;
  if (!meta_.mendable) return !whole();
  // A hole is never read again, so only another host could help.
  return mender_ && mender_->stuck() && (mender_->age() > kLongestPassingError || !log_.holes().empty());
}

// After a restart the log may be that of an unfinished copy. That does as well: its sender had every commit.
std::optional<CheckpointNumber> Replica::intact_after() const {
  if (overwritten_ || meta_.copying_over != log_.last().number) return std::nullopt;
  const std::vector<Position> holes = log_.holes();
  return (holes.empty() ? log_.base() : holes.back()).number;
}

bool Replica::can_supply(const LogShape& other) const {
  if (whole()) return true;
  const auto after = intact_after();
  return after && !other.needs_copy && log_.match(other) >= after;
}

void Replica::stop_mending() {
  meta_.mendable = false;
  mender_.reset();
}

// It is now like any replica that has missed some of the log.
void Replica::on_mended() {
  if (!votes()) return mender_.reset();  // It must hold still, and starts again later.
  stop_mending();
  meta_.copying_over.reset();
  mixed_until_ = log_.last().number;  // As the store takes it to be.
  doubts_ = {};
  just_mended_ = true;
  save();
  note(EventKind::cleared, meta_.promised, "of damage: every page passes its sum");
  tell_holder_shape();
  apply_committed();
}

void Replica::on(const HostId& from, const PagesWanted& wanted) {
  find_pages(context_, meta_, log_, applying_, life_, from, wanted);
}

void Replica::on(const HostId& /*from*/, const PagesFound& found) {
  if (mender_ && votes()) mender_->on(found);
}

}  // namespace keel
