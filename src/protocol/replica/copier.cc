#include "protocol/replica/copier.h"

namespace keel {
namespace {

constexpr uint32_t kComparePages = 2048;
// Below the tenth level, a replica may list the sums of an unused range too.
constexpr uint32_t kMostUnusedListed = 16 * kComparePages;
constexpr size_t kShipPages = 64;
constexpr size_t kInFlight = 8;  // Comparisons, and as many shipments.
constexpr Duration kUnanswered = 400ms;

PageRange without_first(PageRange range, uint32_t pages) {
  return {range.space, range.first + pages, range.count - pages};
}

uint64_t digest_of_unused(uint32_t pages) {
  static const std::vector<uint64_t> zeros(kMostUnusedListed);
  return pages > zeros.size() ? 0 : digest_of(std::span(zeros).first(pages));
}

}  // namespace

uint64_t digest_of(std::span<const uint64_t> sums) {
  return hash64({reinterpret_cast<const char*>(sums.data()), sums.size() * sizeof(uint64_t)});
}

Copier::Copier(const Feed& feed, HostId to, Route route, Position replica_last, uint64_t earlier)
    : feed_(feed),
      to_(std::move(to)),
      route_(route),
      replica_last_(replica_last),
      // The clock keeps passes rising when the replica's latest is not known yet.
      pass_(std::max<uint64_t>(earlier + 1, (feed.context.now() - kLongAgo).count())),
      sender_(feed.context.paths[to_], [this] { pump(); }) {}

void Copier::tick() {
  const Time now = feed_.context.now();
  if (stage_ == Stage::finished) return;
  const Peer& peer = feed_.context.peers[to_];
  if (peer.silent(now) || peer.disk_stalled || !feed_.local.whole()) return slot_.reset();
  if (is_urgent() && stage_ <= Stage::filling && !has_slot()) ++ticks_in_line_;
  if (stage_ == Stage::queued) return begin();
  if (now - asked_at_ > kUnanswered) ask_again();
  pump();
}

// A copy that has become urgent keeps its slot until it has a better one.
bool Copier::has_slot() {
  using enum flow::CopyBudget::Kind;
  const auto kind = !is_urgent()                          ? background
                    : steps_done_ < flow::kShortCopySteps ? short_urgent
                                                          : long_urgent;
  if (slot_ && slot_kind_ == kind) return true;
  auto slot = feed_.context.copies.take_slot(to_, kind);
  if (slot || slot_kind_ != background) {
    slot_ = std::move(slot);
    slot_kind_ = kind;
  }
  return slot_ != nullptr;
}

void Copier::begin() {
  // The replica will drop its log and still vouch for it, which stops any takeover if no disk has as much.
  if (feed_.own_vote < std::min(replica_last_.number, feed_.log.last().number)) return;
  // An old copy is worth keeping whole until its pages can follow.
  if (replica_last_ != Position{} && !has_slot()) return;
  feed_.local.note(EventKind::copy_started, route_.generation, fmt::format("to {}", to_));
  stage_ = Stage::beginning;
  start_ = feed_.log.position(feed_.local.applied());
  ask_again();
}

void Copier::ask_again() {
  Context& context = feed_.context;
  asked_at_ = context.now();
  if (stage_ == Stage::beginning) {
    context.send(to_, CopyBegin{route_, pass_, replica_last_, feed_.adopted, start_});
  } else if (stage_ == Stage::ending) {
    context.send(to_, CopyEnd{route_, pass_, whole_at_});
  } else if (!comparing_.empty() || !shipping_.empty()) {
    // Steps may only be slow, and sending them again would make that worse. An empty one queues behind them.
    context.send(to_, CopyCompare{route_, pass_, {}, digest_of({}), ++last_step_});
  }
}

// The probe has been answered, so whatever was sent before it and has no answer is lost.
void Copier::repeat_before(uint64_t probe) {
  for (auto& [step, comparison] : comparing_) {
    if (comparison.sent_after < probe) send(step, comparison);
  }
  for (auto& [step, shipment] : shipping_) {
    if (shipment.sent_after < probe) ship(step, shipment);
  }
}

void Copier::pump() {
  Context& context = feed_.context;
  const Time now = context.now();
  if (stage_ != Stage::filling || !feed_.local.whole() || context.peers[to_].silent(now) || !has_slot())
    return;
  constexpr size_t kBytes = kShipPages * kPageSize;
  while (!waiting_.empty() && shipping_.size() < kInFlight &&
         (is_urgent() || (context.copies.has_room(now) && sender_.may_send(kBytes, now)))) {
    auto& [step, shipment] = *shipping_.emplace(++last_step_, take_shipment(now)).first;
    const auto bytes = static_cast<uint32_t>(shipment.pages.size() * kPageSize);
    context.copies.spend(bytes, now);
    sender_.sent(step, bytes, now);
    shipment.as_of = feed_.local.applied();
    ship(step, shipment);
  }
  while (comparing_.size() < kInFlight && waiting_.size() < 2 * kInFlight) {
    const auto range = next_range();
    if (!range) break;
    survey(*range);
  }
  if (!comparing_.empty() || !waiting_.empty() || !shipping_.empty()) return;
  stage_ = Stage::ending;
  slot_.reset();
  whole_at_ = feed_.log.last().number;
  ask_again();
}

// A replica on a host of 0.6.0 has a shorter state image, and refuses to compare more.
uint32_t Copier::pages_of(Space space) const {
  const ImageSizes& sizes = feed_.local.meta().sizes;
  if (space != Space::state || its_shelf_pages_ > ImageSizes::kFarPages) return sizes.pages(space);
  return sizes.near_pages(space) + ImageSizes::kFarPagesOfEighthLevel;
}

std::optional<PageRange> Copier::next_range() {
  if (!rests_.empty()) {
    const PageRange rest = rests_.back();
    rests_.pop_back();
    return rest;
  }
  const ImageSizes& sizes = feed_.local.meta().sizes;
  for (; space_ < kSpaces.size(); ++space_, page_ = 0) {
    const Space space = kSpaces[space_];
    // The room for keys may grow during a copy, which changes the places of the pages after it.
    const uint32_t place = sizes.place_of(space, page_);
    if (place >= pages_of(space)) continue;
    const PageRange range{space, sizes.page_at(space, place),
                          std::min(pages_of(space) - place, sizes.run_at(space, place))};
    page_ = range.first + range.count;
    return range;
  }
  return std::nullopt;
}

void Copier::put_back(PageRange range, uint32_t taken) {
  if (taken < range.count) rests_.push_back(without_first(range, taken));
}

// Every VM has 11 GiB of state, nearly all of it unused, which would be most of a small VM's copy.
void Copier::survey(PageRange range) {
  const uint64_t step = ++last_step_;
  comparing_[step] = {range};
  const auto take = [this, step, range](uint32_t unused) {
    comparing_.erase(step);
    if (unused < std::min(range.count, kComparePages)) {
      compare_start_of(range);
    } else {
      if (feed_.context.level() < kTenthLevel) unused = std::min(unused, kMostUnusedListed);
      compare_unused({range.space, range.first, unused});
      put_back(range, unused);
    }
    pump();
  };
  feed_.context.ports.store.count_unused(route_.vm, range, life_.guard(take));
}

void Copier::compare_unused(PageRange range) {
  const uint64_t step = ++last_step_;
  send(step, comparing_[step] = {range, std::vector<uint64_t>()});
}

void Copier::compare_start_of(PageRange range) {
  const PageRange start{range.space, range.first, std::min(range.count, kComparePages)};
  put_back(range, start.count);
  const uint64_t step = ++last_step_;
  comparing_[step] = {start};
  const auto take = [this, step](std::vector<uint64_t> sums) {
    Comparison& comparison = comparing_.at(step);
    comparison.sums = std::move(sums);
    send(step, comparison);
  };
  feed_.context.ports.store.read_sums(route_.vm, start, {}, life_.guard(take));
}

void Copier::send(uint64_t step, Comparison& comparison) {
  comparison.sent_after = last_step_;
  const bool unused = comparison.sums->empty();
  const uint64_t digest = unused ? digest_of_unused(comparison.range.count) : digest_of(*comparison.sums);
  feed_.context.send(to_, CopyCompare{route_, pass_, comparison.range, digest, step, unused});
}

void Copier::on(const CopySums& theirs) {
  if (theirs.pass != pass_ || stage_ != Stage::filling) return;
  if (theirs.range.count == 0) return repeat_before(theirs.step);
  const auto found = comparing_.find(theirs.step);
  if (found == comparing_.end() || !found->second.sums) return;
  const auto& [range, mine, sent_after] = found->second;
  if ((!theirs.sums.empty() && theirs.sums.size() != range.count) || theirs.unsure > range.count) return;
  if (theirs.sums.empty()) covered_ += range.count - theirs.unsure;
  if (theirs.unsure > 0) compare_start_of(without_first(range, range.count - theirs.unsure));
  Shipment shipment{range.space};
  for (uint32_t index = 0; index < theirs.sums.size(); ++index) {
    if (theirs.sums[index] != (mine->empty() ? 0 : (*mine)[index]))
      shipment.pages.push_back(range.first + index);
    ++shipment.covers;
    if (shipment.pages.size() == kShipPages) waiting_.push_back(std::exchange(shipment, {range.space}));
  }
  if (shipment.pages.empty()) {
    covered_ += shipment.covers;
  } else {
    waiting_.push_back(std::move(shipment));
  }
  comparing_.erase(found);
  progressed();
}

// Outputs that share a narrow link wait for the whole of each message.
Copier::Shipment Copier::take_shipment(Time now) {
  Shipment& next = waiting_.front();
  const size_t fit = std::max(sender_.path().window().bytes(now) / 2, flow::kLeastBytes) / kPageSize;
  if (!is_urgent() && next.pages.size() > fit) {
    Shipment part{next.space, {next.pages.begin(), next.pages.begin() + static_cast<ptrdiff_t>(fit)}};
    next.pages.erase(next.pages.begin(), next.pages.begin() + static_cast<ptrdiff_t>(fit));
    return part;
  }
  Shipment whole = std::move(next);
  waiting_.pop_front();
  return whole;
}

void Copier::ship(uint64_t step, Shipment& shipment) {
  if (!feed_.local.whole()) return;
  shipment.sent_after = UINT64_MAX;
  const auto send = [this, step, as_of = feed_.local.applied(),
                     began = feed_.context.now()](Result<Bytes> changes) {
    const auto found = shipping_.find(step);
    // One that could not be read is repeated like a lost one, once the replica is mended.
    if (found != shipping_.end()) found->second.sent_after = last_step_;
    if (!changes) return feed_.local.mark_damaged(changes.error().message);
    if (found == shipping_.end()) return;
    found->second.read_in = feed_.context.now() - began;
    bytes_ += changes->size();
    feed_.context.send(to_, CopyPages{route_, pass_, step, std::move(*changes), as_of});
  };
  feed_.context.ports.store.read_pages(route_.vm, shipment.space, shipment.pages, life_.guard(send));
}

void Copier::on(const CopyDone& done) {
  if (done.pass != pass_) return;
  if (stage_ == Stage::beginning && done.step == kCopyBeginStep) {
    stage_ = Stage::filling;
    its_shelf_pages_ = done.shelf_pages;
  } else if (stage_ == Stage::ending && done.step == kCopyEndStep) {
    stage_ = Stage::finished;
    feed_.local.note(EventKind::copy_finished, route_.generation,
                     fmt::format("to {}: {} bytes", to_, bytes_));
  } else if (const auto shipped = shipping_.extract(done.step)) {
    covered_ += shipped.mapped().covers;
    // The rest of its time was spent on the wire, where the window allows a much shorter queue.
    const Duration read_in = shipped.mapped().read_in;
    sender_.confirmed(done.step, feed_.context.now(),
                      done.stored ? std::optional(*done.stored + read_in) : std::nullopt);
  } else {
    return;
  }
  progressed();
}

void Copier::progressed() {
  ++steps_done_;
  asked_at_ = feed_.context.now();
  pump();
}

CheckpointNumber Copier::may_apply() const {
  if (stage_ > Stage::filling) return UINT64_MAX;
  return shipping_.empty() ? feed_.local.applied() : shipping_.begin()->second.as_of;
}

void Copier::describe(FollowerStatus& status) const {
  double pages = 0;
  for (const Space space : kSpaces) pages += pages_of(space);
  status.copy_share = static_cast<double>(covered_) / pages;
  status.copied_bytes = bytes_;
}

}  // namespace keel
