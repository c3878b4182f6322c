#include "backup/vm_sender.h"

#include "backup/history.h"
#include "storage/try.h"

namespace keel::backup {
namespace {

// A sender outlasts its holder for long enough to send the last commits of a VM that is paused.
constexpr Duration kOrderLasts = 10s;
constexpr Duration kOverdue = 5s;

struct Tip {
  std::optional<ObjectName> newest;
  uint64_t highest = 0;
};

Result<Tip> find_tip(ObjectStore& store, const VmFolder& vm, int64_t time_ms) {
  Result<History> history = History::open(store, vm);
  KEEL_TRY(history);
  if (history->listed().empty() && !history->marked(Mark::Kind::began))
    KEEL_TRY(store.put(vm.text(), Mark{Mark::Kind::began, time_ms}.text(), ""));
  return history->at(kEndOfTime).map([&](const std::optional<StoredObject>& newest) {
    return Tip{newest, history->listed().empty() ? 0 : history->listed().front().number};
  });
}

// By a listing, since a host need not be allowed to read objects.
Result<bool> has_object(ObjectStore& store, const VmFolder& vm, const ObjectName& name) {
  const std::string text = name.text();
  return store.list(vm.text(), text.substr(0, text.size() - 1), 1).map([&](const Listing& next) {
    return !next.entries.empty() && next.entries.front().name == text;
  });
}

bool is_later(Position one, Position other) {
  return std::tie(one.generation, one.number) > std::tie(other.generation, other.number);
}

}  // namespace

void VmSender::applied(Position previous, const Checkpoint& checkpoint) {
  if (previous != backlog_.last()) {  // A copy has leapt over some checkpoints.
    drop_chain();
    backlog_ = Backlog(previous);
  }
  backlog_.add(checkpoint);
}

void VmSender::see(Source source, Time at, int64_t time_ms) {
  source_ = std::move(source);
  time_ms_ = time_ms;
  if (source_.images.applying != backlog_.last()) {
    drop_chain();
    backlog_ = Backlog(source_.images.applying);
  }
  if (stage_ != Stage::awaiting_look || at <= entered_at_) return;
  if (source_.usable() && source_.images.edition == images_read_.edition)
    return cut(std::exchange(read_, {}));
  enter(Stage::idle);
}

void VmSender::on(const BackupOrder& order) {
  if (order.generation < order_.generation && world_.now() < ordered_at_ + kOrderLasts) return;
  order_ = order;
  ordered_at_ = world_.now();
  // Until another host has got further, a dismissed sender keeps its place, and may be called on again.
  if (chain_ && order.head.number > chain_->highest()) drop_chain();
  if (is_appointed()) return;
  if (!parcel_) trouble_.clear();
  if (!chain_ && backlog_.reaches(order.head.position)) backlog_.forget_through(order.head.position.number);
}

bool VmSender::is_appointed() const {
  return order_.sender == world_.self && world_.now() < ordered_at_ + kOrderLasts;
}

BackupReport VmSender::report() const {
  BackupReport report{source_.images.vm, is_appointed(), backlog_.start(), {}, trouble_};
  if (chain_) {
    report.head = chain_->head();
    if (chain_->has_base()) report.knows_after = chain_->head().position.number;
  }
  if (trouble_.empty() && stage_ != Stage::idle && world_.now() > entered_at_ + kOverdue)
    report.trouble = stage_ == Stage::reading ? "its replica is slow to read" : "the store is slow to answer";
  return report;
}

void VmSender::enter(Stage stage) {
  stage_ = stage;
  entered_at_ = world_.now();
  if (stage != Stage::idle || parcel_) return;
  read_.reset();
  bytes_under_way_ = 0;
  has_pages_ = false;
}

void VmSender::back_off(const Error& error) {
  trouble_ = error.message;
  not_before_ = world_.now() + kRetryAfter;
  enter(Stage::idle);
}

void VmSender::drop_chain() {
  jobs_.renew();
  chain_.reset();
  parcel_.reset();
  trouble_.clear();
  enter(Stage::idle);
}

void VmSender::step(bool may_cut, bool may_read) {
  if (stage_ != Stage::idle || world_.now() < not_before_) return;
  if (parcel_) return store();
  if (is_appointed() && source_.usable()) chain_ ? go_on(may_cut, may_read) : list();
}

void VmSender::list() {
  enter(Stage::listing);
  const auto then = jobs_.guard(
      [this](const Result<Tip>& tip) { tip ? on_listed(tip->newest, tip->highest) : back_off(tip.error()); });
  world_.send([store = world_.store, vm = source_.folder(), time_ms = time_ms_, then] {
    return std::bind_front(then, find_tip(*store, vm, time_ms));
  });
}

void VmSender::on_listed(const std::optional<ObjectName>& newest, uint64_t highest) {
  trouble_.clear();
  enter(Stage::idle);
  if (!is_appointed()) return;
  // The last sender's replica may be a moment ahead of this one, and a moment is cheaper than a base.
  waited_for_replica_ = !waited_for_replica_ && newest && is_later(newest->position, backlog_.last());
  if (waited_for_replica_) return void(not_before_ = world_.now() + kRetryAfter);
  chain_.emplace(backlog_, world_.key, newest, std::max(highest, order_.head.number));
  cut_at_ = kLongAgo;
  const CheckpointNumber in_images = std::min(source_.images.applied, backlog_.last().number);
  if (!chain_->parent()) backlog_.forget_through(std::max(backlog_.start(), in_images));
}

// VMs that began together would otherwise be due together for good, and take every processor at once.
int64_t VmSender::turn_at(Time time) const {
  return (time.time_since_epoch() + Duration(source_.images.vm.value % kBatchEvery.count())) / kBatchEvery;
}

void VmSender::go_on(bool may_cut, bool may_read) {
  const Time now = world_.now();
  if (order_.stale_base != 0) chain_->replace_base(order_.stale_base);
  chain_->catch_up();
  wants_pages_since_ = chain_->wants_pages() ? std::min(wants_pages_since_, now) : Time::max();
  if (!may_cut) return;
  if (chain_->wants_pages() && may_read && source_.images.applied >= backlog_.start()) {
    std::optional<ReadPlan> plan = chain_->plan_read(world_.pages_in_object);
    return plan ? read(std::move(*plan)) : cut({});
  }
  const bool due = turn_at(now) != turn_at(cut_at_) || backlog_.bytes() >= kBatchBytes;
  if (due && chain_->could_be_whole() && chain_->has_news(*source_.description)) cut({});
}

void VmSender::read(ReadPlan plan) {
  enter(Stage::reading);
  has_pages_ = true;
  images_read_ = source_.images;
  const auto then = jobs_.guard([this](const Result<PagesRead>& read) {
    if (!read) {
      if (read.error().code == Errc::corrupt) world_.replica_damaged(images_read_, read.error().message);
      return back_off(read.error());
    }
    read_ = *read;
    bytes_read_ += read->patches.size();
    enter(Stage::awaiting_look);
    world_.ask_for_look();
  });
  world_.read([reader = source_.reader, sizes = source_.images.sizes, plan = std::move(plan),
               most = world_.pages_in_object,
               then] { return std::bind_front(then, read_pages(*reader, sizes, plan, most)); });
}

void VmSender::cut(const std::optional<PagesRead>& read) {
  cut_at_ = world_.now();
  parcel_ = std::make_shared<Parcel>(Parcel{chain_->cut(read, *source_.description, time_ms_)});
  bytes_under_way_ = parcel_->draft.bytes;
  store();
}

void VmSender::store() {
  enter(Stage::storing);
  const auto then = jobs_.guard([this](const Result<bool>& stored) {
    if (!stored) return back_off(stored.error());
    if (!*stored) return drop_chain();
    bytes_sent_ += parcel_->bytes.size();
    chain_->stored(std::exchange(parcel_, nullptr)->draft.name);
    trouble_.clear();
    enter(Stage::idle);
  });
  const auto put = [store = world_.store, vm = source_.folder(), parcel = parcel_,
                    parent = chain_->parent()]() -> Result<bool> {
    if (parcel->bytes.empty()) {
      parcel->bytes = parcel->draft.seal(vm);
    } else if (parent) {  // A store that has failed may come back empty.
      if (Result<bool> found = has_object(*store, vm, *parent); !found.value_or(false)) return found;
    }
    return store->put(vm.text(), parcel->draft.name.text(), parcel->bytes).map([] { return true; });
  };
  world_.send([put, then] { return std::bind_front(then, put()); });
}

}  // namespace keel::backup
