#include "backup/vm_sender.h"

#include "backup/history.h"
#include "protocol/wire/reasons.h"
#include "storage/try.h"

namespace keel::backup {
namespace {

// A sender outlasts its holder for long enough to send the last commits of a VM that is paused.
constexpr Duration kOrderLasts = 10s;
// A step that takes longer calls for another sender. With a batch, a report and an order, that is under 10 s.
constexpr Duration kOverdue = 2s;
// No batch is waited for while pages are being sent, and another sender would have to begin them again.
constexpr Duration kOverdueWithPages = kOverdue + VmSender::kBatchEvery;

// `began_ms` is for a VM that has had no backup, as far as its hosts know.
Result<Tip> find_tip(ObjectStore& store, const VmFolder& vm, std::optional<int64_t> began_ms) {
  Result<History> history = History::open(store, vm);
  KEEL_TRY(history);
  if (began_ms && history->listed().empty() && !history->marked(Mark::Kind::began))
    KEEL_TRY(store.put(vm.text(), Mark{Mark::Kind::began, *began_ms}.text(), ""));
  Tip tip{.highest = history->listed().empty() ? 0 : history->listed().front().number};
  const Result<std::optional<StoredObject>> newest = history->near_top();
  KEEL_TRY(newest);
  if (*newest) {
    const auto chain = history->chain_to(**newest);
    if (!chain && !chain.error().is(reason::kObjectMissing)) return pass_on(chain);
    if (chain) tip.newest = **newest;
  }
  const Result<std::vector<std::string>> folders = store.folders(vm.name + '.');
  KEEL_TRY(folders);
  for (const std::string& folder : *folders) {
    const std::optional<VmFolder> other = VmFolder::parse(folder);
    if (other && other->name == vm.name && other->id != vm.id) tip.namesakes.insert(other->id);
  }
  return tip;
}

// False if the store lacks the parent, so that the object is of no use there. A store's word is not taken,
// since it may have been emptied or replaced, or may have confirmed what it did not keep.
Result<bool> put_after(ObjectStore& store, const VmFolder& vm, const std::optional<ObjectName>& parent,
                       const ObjectName& name, std::string_view bytes) {
  KEEL_TRY(store.put(vm.text(), name.text(), bytes));
  if (Result<bool> both = store.has(vm.text(), {name.text(), parent.value_or(name).text()});
      both.value_or(true))
    return both;
  if (Result<bool> found = parent ? store.has(vm.text(), {parent->text()}) : true; !found.value_or(false))
    return found;
  return fail(Errc::io, "the store took an object, and does not have it");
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
  looked_at_ = at;
  time_ms_ = time_ms;
  if (source_.images.applying != backlog_.last()) {
    drop_chain();
    backlog_ = Backlog(source_.images.applying);
  }
  if (stage_ != Stage::awaiting_look || at <= entered_at_) return;
  if (source_.usable() && source_.images.edition == images_read_.edition)
    return cut(std::exchange(read_, {}));
  made_progress();
}

void VmSender::on(const BackupOrder& order) {
  if (order.generation < order_.generation && world_.now() < ordered_at_ + kOrderLasts) return;
  order_ = order;
  ordered_at_ = world_.now();
  has_begun_ = has_begun_ || order.sender;
  // Until another host has got further, a dismissed sender keeps its place, and may be called on again.
  if (chain_ && order.head.number > chain_->highest()) drop_chain();
  if (is_appointed()) return;
  if (chain_ && !chain_->has_base() && order.head.number > chain_->head().number) drop_chain();
  if (!parcel_ && stage_ == Stage::idle) made_progress();  // It has nothing left to try.
  if (chain_) chain_->describe_again();                    // Another sender may have known less.
  if (!chain_ && backlog_.reaches(order.head.position)) backlog_.forget_through(order.head.position.number);
}

// A prune would drop too soon what a slow clock has dated. A late order can only be too early.
int64_t VmSender::date_ms(Time at) const {
  return std::max(time_ms_ + (at - looked_at_) / 1ms,
                  order_.time_ms != 0 ? order_.time_ms + (at - ordered_at_) / 1ms : 0);
}

int64_t VmSender::latest_ms(Time at) const {
  return std::max(date_ms(at), order_.latest_ms != 0 ? order_.latest_ms + (at - ordered_at_) / 1ms : 0);
}

CheckpointNumber VmSender::knows_after() const {
  constexpr CheckpointNumber kNone = UINT64_MAX;
  if (chain_) return chain_->has_base() ? chain_->head().position.number : kNone;
  const Position head = order_.head.position;
  return backlog_.reaches(head) || is_later(head, backlog_.last()) ? backlog_.start() : kNone;
}

bool VmSender::is_appointed() const {
  return order_.sender == world_.self && world_.now() < ordered_at_ + kOrderLasts;
}

BackupReport VmSender::report() const {
  BackupReport report{source_.images.vm, is_appointed(), knows_after(), {}, trouble_};
  report.passing = !is_overdue();
  report.wish_met = chain_ ? chain_->wish_met() : 0;
  if (chain_) {
    report.head = chain_->head();
    report.head_name = chain_->head_name();
  }
  if (trouble_.empty() && is_overdue())
    report.trouble = stage_ == Stage::reading ? "its replica is slow to read" : "the store is slow to answer";
  return report;
}

bool VmSender::is_overdue() const {
  const bool with_pages = has_pages_ || (chain_ && chain_->wants_pages());
  return trying_since_ && world_.now() > *trying_since_ + (with_pages ? kOverdueWithPages : kOverdue);
}

void VmSender::made_progress() {
  trouble_.clear();
  trying_since_.reset();
  progressed_at_ = world_.now();
  enter(Stage::idle);
}

void VmSender::enter(Stage stage) {
  stage_ = stage;
  entered_at_ = world_.now();
  if (stage != Stage::idle && !trying_since_) trying_since_ = entered_at_;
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
  made_progress();
}

void VmSender::step(bool may_cut, bool may_read) {
  if (stage_ != Stage::idle || world_.now() < not_before_) return;
  if (parcel_) return store();
  if (is_appointed() && source_.usable()) chain_ ? go_on(may_cut, may_read) : list();
}

void VmSender::list() {
  enter(Stage::listing);
  const auto then =
      jobs_.guard([this](const Result<Tip>& tip) { tip ? on_listed(*tip) : back_off(tip.error()); });
  std::optional<int64_t> began_ms;  // The store may have been down since.
  if (order_.head.number == 0) began_ms = date_ms(std::min(first_seen_at_, ordered_at_ - order_.lag));
  world_.send([store = world_.store, vm = source_.folder(), began_ms, then] {
    return std::bind_front(then, find_tip(*store, vm, began_ms));
  });
}

void VmSender::on_listed(const Tip& tip) {
  // Even if it has been dismissed meanwhile, or else senders could take turns at a slow listing for ever.
  made_progress();
  const auto& [newest, highest, namesakes] = tip;
  namesakes_ = namesakes;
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
  if (order_.wish > order_.wish_met) chain_->wish(order_.wish);
  chain_->catch_up();
  wants_pages_since_ = chain_->wants_pages() ? std::min(wants_pages_since_, now) : Time::max();
  if (!may_cut) return;
  if (chain_->wants_pages() && may_read && source_.images.applied >= backlog_.start()) {
    std::optional<ReadPlan> plan = chain_->plan_read(world_.pages_in_object);
    return plan ? read(std::move(*plan)) : cut({});
  }
  const bool due = turn_at(now) != turn_at(cut_at_) || backlog_.bytes() >= kBatchBytes;
  if (due && chain_->could_be_whole() && chain_->has_news(*source_.description)) return cut({});
  if (due && now > progressed_at_ + world_.confirm_every && chain_->parent()) confirm();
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
  Description description = *source_.description;
  description.namesakes = namesakes_;
  description.namesakes->insert(source_.buried.begin(), source_.buried.end());
  if (order_.latest_ms != 0) description.latest_ms = latest_ms(looked_at_);
  parcel_ = std::make_shared<Parcel>(Parcel{chain_->cut(read, description, date_ms(looked_at_))});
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
    made_progress();
  });
  const auto put = [store = world_.store, vm = source_.folder(), parcel = parcel_,
                    parent = chain_->parent()]() -> Result<bool> {
    if (parcel->bytes.empty()) parcel->bytes = parcel->draft.seal(vm);
    return put_after(*store, vm, parent, parcel->draft.name, parcel->bytes);
  };
  world_.send([put, then] { return std::bind_front(then, put()); });
}

void VmSender::confirm() {
  enter(Stage::confirming);
  const auto then = jobs_.guard([this](const Result<bool>& found) {
    if (!found) return back_off(found.error());
    *found ? made_progress() : drop_chain();
  });
  world_.send([store = world_.store, vm = source_.folder(), name = chain_->parent()->text(), then] {
    return std::bind_front(then, store->has(vm.text(), {name}));
  });
}

}  // namespace keel::backup
