#include "storage/segments/sweeper.h"

#include <algorithm>

#include "storage/try.h"

namespace keel::storage::segments {
namespace {

// A sweep starts each time that this share of the store has been logged. More sweeps would rewrite the leaves
// more often; fewer would need more segments kept empty for the log.
constexpr uint64_t kSweepsInLap = 16;
// This share of the used segments is kept free to clean into. With less, a sweep of a nearly full store would
// gain no more than its own leaves take.
constexpr uint64_t kCleaningShare = 32;
// A sweep is planned around patches only if they are more than this share of what it moves.
constexpr uint64_t kFoldingShare = 64;
// A replica leaves this share of its own size free for the others. A small one leaves up to the second share,
// since the others' sweeps and their log need a few segments however little they hold.
constexpr uint64_t kYieldedShare = 32;
constexpr uint64_t kMostYieldedShare = 8;
constexpr uint64_t kLeastYielded = 8;
// Where the volume is the limit, up to this share of what the pages leave is kept empty for the log to use
// during a sweep. More would leave less that is dead, and so make cleaning dearer.
constexpr uint64_t kLogsShare = 4;
// The limits of a sweep that is behind are far off, so the log is paced as if they were this much further.
constexpr double kBehindStretch = 4;
constexpr uint64_t kLeastTurnShare = 16;  // Of the largest write.
// The log waits for a sweep that has fallen this many times `replay` behind.
constexpr uint64_t kMostBehind = 4;
// Free beyond what sweeps need, so that the log seldom waits for the file to grow.
constexpr uint64_t kAhead = 3;
// A busy store grows this many periods ahead of its log.
constexpr uint64_t kPeriodsAhead = 4;
// Each leaves its last segment partly empty, so a sweep takes all only if it follows `replay` of log.
constexpr uint64_t kMostLanes = 4;

constexpr uint64_t minus(uint64_t from, uint64_t taken) { return from - std::min(from, taken); }

// How fast the cost of cleaning a segment falls, if its bytes die at a rate that falls with their age.
double gain_from_waiting(uint64_t live, uint64_t size, uint64_t age) {
  const auto dead = static_cast<double>(minus(size, live) + 1);
  return static_cast<double>(live) / (dead * dead * static_cast<double>(age));
}

}  // namespace

Sweeper::Sweeper(Disk& disk, Pool& pool, Writer& writer, Contents& contents, const Settings& settings,
                 stored::Root root, std::function<void(VmId)> on_harm)
    : disk_(disk),
      pool_(pool),
      writer_(writer),
      contents_(contents),
      settings_(settings),
      on_harm_(std::move(on_harm)),
      pace_(disk, std::max(settings.write / kLeastTurnShare, kMaxPatchSize), [this] { writer_.go_on(); }),
      root_serial_(root.serial()),
      saved_root_(std::move(root)) {
  for (auto& [vm, held] : contents_.replicas) held.index->enter_era(era_);
  // The sweep that follows a removal may have been cut short, and it takes the key's id out of the root.
  counts_are_old_ = std::ranges::any_of(saved_root_.records(), [this](const stored::Record& record) {
    const auto replica = contents_.catalog.replicas.find(VmId{record.vm()});
    return record.meta().key() != 0 &&
           (replica == contents_.catalog.replicas.end() || replica->second.images != record.meta().key());
  });
}

void Sweeper::raise_format(std::function<void()> done) {
  purge_recorded_ = pool_.purged();
  const auto save = [this, purged = purge_recorded_, format = pool_.format()] {
    saved_root_.set_purged(purged);
    return write_root(disk_.files(), saved_root_, saved_format_ = format);
  };
  disk_.run(Crew::background, save, std::move(done));
}

void Sweeper::note_spread(uint64_t number, std::function<void()> done) {
  const auto save = [this, number] {
    saved_root_.set_spread(number);
    return write_root(disk_.files(), saved_root_, saved_format_ = kFormatVersion);
  };
  disk_.run(Crew::background, save, std::move(done));
}

void Sweeper::mend_root() {
  disk_.run(
      Crew::background, [this] { return segments::mend_root(disk_.files(), saved_root_, saved_format_); },
      [] {});
}

// What a sweep can put in a segment, since a patch may not fit at its end.
uint64_t Sweeper::sure_to_hold() const { return pool_.segment_size() - kMaxPatchSize; }

uint64_t Sweeper::yielded_by(uint64_t size) const {
  return std::min(size / kMostYieldedShare,
                  std::max(size / kYieldedShare, kLeastYielded * pool_.segment_size()));
}

void Sweeper::take_stock() {
  const uint64_t size = pool_.segment_size();
  stock_.update();
  const auto [pages, leaves, owed, memory, unapplied] = stock_.totals();
  pages_ = pages;
  memory_ = memory;
  // With the gaps before the leaves' mirrors.
  owed_bytes_ = owed == 0 ? 0 : owed + kBlockSize + owed / KiB;
  yielded_ = yielded_by(stock_.largest()) / size;
  owed_ = owed_bytes_ / sure_to_hold() + 1;
  soon_owed_ = unapplied / sure_to_hold();
  // Enough for one sweep that gains nothing, and then for one that cleans.
  kept_ = 2 * owed_ + 2 + pool_.used().size() / kCleaningShare;
  // A sweep may write every leaf again, which should be little beside the log between two.
  const uint64_t longest =
      std::clamp(leaves * kSweepsInLap, settings_.replay, kMostBehind / 2 * settings_.replay) / size;
  uint64_t usable = minus(pool_.held() - pool_.free() + pool_.room(), kept_ + kAhead + yielded_);
  usable -= std::min({minus(usable, pages_ * kPageSize / size) / kLogsShare, usable / kSweepsInLap, longest});
  // On a small volume the least size would keep the room of deleted VMs for ever.
  const auto size_with = [&](uint64_t more) {
    const uint64_t twice = 2 * pages_ * kPageSize;
    const uint64_t least = std::min(std::max(settings_.least, twice + more) / size, usable / 2);
    return std::min(usable, std::max(twice / size, least));
  };
  // Growing can be slower than cleaning, so further room counts only once the store has it.
  const uint64_t wished = size_with(roomier_);
  target_ = std::clamp(minus(pool_.held(), kept_ + kAhead), size_with(0), wished);
  period_ = std::max<uint64_t>(1, std::min(target_ / kSweepsInLap, longest));
  const uint64_t lead = busy_ ? std::min(kPeriodsAhead * period_, minus(wished, pool_.used().size())) : 0;
  pool_.keep_free(kept_ + kAhead + lead);
}

uint64_t Sweeper::still_needed() const { return round_ ? minus(round_->most, round_->taken) : 0; }

bool Sweeper::behind() const {
  return writer_.logged() - swept_at_ > kMostBehind * settings_.replay || memory_ > settings_.memory;
}

// All such replicas together make up no more than half of either limit.
bool Sweeper::is_light(const Held& held) const {
  const uint64_t shares = 2 * contents_.replicas.size();
  return held.unswept <= kMostBehind * settings_.replay / shares &&
         held.index->memory() <= settings_.memory / shares;
}

// In bytes. The log must leave what the sweep under way will yet take. It must also leave what is kept for
// the next, whether this one ends or a crash undoes it.
uint64_t Sweeper::room_for(VmId vm) const {
  const auto found = contents_.replicas.find(vm);
  const Held* held = found == contents_.replicas.end() ? nullptr : &found->second;
  if (behind() && (held == nullptr || !is_light(*held))) return 0;
  const uint64_t yielded = held == nullptr ? 0 : yielded_by(Stock::size_of(*held));
  // One more segment is left to records without a body, so that a full store still votes and deletes.
  const auto beyond = [this](uint64_t room, uint64_t kept) {
    return minus(room, kept + 1) * pool_.segment_size();
  };
  if (!round_) return minus(beyond(pool_.room(), kept_ + soon_owed_), yielded);
  return std::min(minus(beyond(pool_.room() + round_->taken, kept_ + soon_owed_ + round_->lost), yielded),
                  minus(beyond(pool_.room(), still_needed()), yielded / 2));
}

// The segments that the largest replica could log, between two sweeps.
uint64_t Sweeper::log_room() const { return minus(pool_.room(), kept_ + soon_owed_ + yielded_ + 1); }

// The bytes that `kept_` has for what is not yet swept. For small patches that is more than they took to log.
uint64_t Sweeper::kept_for_log() const { return 2 * minus(owed_bytes_, stock_.totals().leaves); }

// How much the replica could log before the sweep ends, if its bytes are like those since the last sweep.
uint64_t Sweeper::paced_room(VmId vm) const {
  double bytes = static_cast<double>(room_for(vm)) / round_->room_for_byte;
  // A sweep that falls behind stops the log as surely as a lack of room does.
  if (const auto held = contents_.replicas.find(vm);
      held == contents_.replicas.end() || !is_light(held->second)) {
    const auto log = static_cast<double>(minus(kMostBehind * settings_.replay, writer_.logged() - swept_at_));
    const auto memory = static_cast<double>(minus(settings_.memory, memory_));
    bytes = std::min(bytes, kBehindStretch * std::min(log, memory / round_->memory_for_byte));
  }
  // Room is counted in whole segments, and the log has part of one besides.
  return std::max(static_cast<uint64_t>(bytes), pool_.segment_size() / 4);
}

void Sweeper::note_logged(VmId vm, uint64_t bytes) {
  if (round_) pace_.charge(vm, bytes, paced_room(vm), contents_.replicas.size());
}

// Votes may use all but what one sweep needs. That sweep frees the segments that they have left behind.
bool Sweeper::may_take_segment() const {
  if (pool_.free() == 0) return false;
  if (!round_) return pool_.room() > owed_;
  return pool_.room() > still_needed() && pool_.room() + round_->taken > owed_ + round_->lost;
}

uint64_t Sweeper::spare_segments() const { return minus(pool_.free(), kept_ + kAhead); }

bool Sweeper::is_help_coming() const { return behind() || (pool_.free() == 0 && pool_.room() > 0); }

bool Sweeper::full() const { return writer_.waits_for_room() && !is_help_coming(); }

void Sweeper::go_on() {
  take_stock();
  if (writer_.waiting()) pool_.look_again_soon();
  if (round_) return give_segments();
  // With no segment to clean into, only a removal would ever free one, and not always.
  const bool stuck = pool_.room() == 0 && full();
  if (stuck) {
    more_to_gain_ = true;
    pool_.borrow();
  }
  // The store may come to be full only after the sweep has ended, and with no more logged.
  if (full() && std::exchange(gain_unknown_, false))
    more_to_gain_ =
        more_to_gain_ || (pool_.room() >= owed_ && choose_cleaning(unpinned()).gain != Cleaning::Gain::none);
  const uint64_t logged = (writer_.logged() - swept_at_) / pool_.segment_size();
  // The last counts miss the pages that this has overwritten, and a full store will log no more.
  if (full() && logged > 0) more_to_gain_ = true;
  const bool short_of_room = pool_.used().size() > target_ || full();
  // What has been logged may all be dead, and must be counted before the rest of the room has gone too. Nor
  // may a log that the last sweep held to a pace run free until the next.
  const bool runs_out =
      logged > 0 && (pace_.has_held() || logged + kept_for_log() / pool_.segment_size() > log_room());
  // A slow disk is spared the sweeps that nothing calls for yet.
  const bool may_wait = pool_.is_slow() && pool_.used().size() + 2 * period_ < target_ &&
                        logged < settings_.replay / pool_.segment_size() / 2;
  if ((logged >= period_ && !may_wait) || memory_ > settings_.memory / 2 || counts_are_old_ ||
      (short_of_room && more_to_gain_ && !stuck) || runs_out || pool_.purged() != purge_recorded_ ||
      !choose_purging().segments.empty())
    start();
}

// Those that hold a part of the log that the next root still needs.
std::set<uint64_t> Sweeper::pinned() const {
  std::set<uint64_t> numbers = writer_.segments_in_use();
  for (const auto& [vm, held] : contents_.replicas) {
    for (const Extents& body : held.bodies) {
      for (const Extent& extent : body) numbers.insert(extent.address / pool_.segment_size());
    }
  }
  return numbers;
}

std::set<uint64_t> Sweeper::unpinned() const {
  std::set<uint64_t> numbers;
  for (const auto& [number, segment] : pool_.used()) numbers.insert(numbers.end(), number);
  for (const uint64_t number : pinned()) numbers.erase(number);
  return numbers;
}

// Takes a period's worth of tainted segments, however full, while there is room and none to move them into is
// tainted itself.
Sweeper::Cleaning Sweeper::choose_purging() const {
  Cleaning cleaning;
  if (pool_.tainted().empty() || pool_.tainted_and_free() || tight()) return cleaning;
  const std::set<uint64_t> needed = pinned();
  for (const uint64_t number : pool_.tainted()) {
    const auto segment = pool_.used().find(number);
    if (segment == pool_.used().end() || needed.contains(number)) continue;
    cleaning.segments.insert(number);
    cleaning.moved += std::min(segment->second.live, pool_.segment_size());
    if (cleaning.segments.size() == period_) break;
  }
  return cleaning;
}

bool Sweeper::tight() const { return full() || pool_.room() < kept_ + kAhead + yielded_ + period_; }

// The most bytes that a sweep has room to move, if it leaves so many segments to the largest replica's log.
// The smaller ones also have half of what that one yields to them.
uint64_t Sweeper::movable(uint64_t for_log) const {
  const uint64_t for_others = std::min(minus(pool_.room(), kept_ + soon_owed_ + 1), yielded_) / 2;
  return minus(pool_.room(), owed_ + for_others + for_log) * sure_to_hold();
}

// What a sweep should free.
uint64_t Sweeper::wanted_bytes() const {
  if (full()) return UINT64_MAX;
  return minus(pool_.used().size() + 2 * period_ + (tight() ? owed_ + 1 : 0), target_) * pool_.segment_size();
}

// The log goes on during a sweep, so the two share the room. The log comes first, as far as it is likely to
// need it. It gets less if the sweep would spend most of its gain on leaves, and none only if it waits
// anyway.
Sweeper::Cleaning Sweeper::choose_cleaning(const std::set<uint64_t>& candidates) const {
  const uint64_t for_log = std::min(log_room(), std::max(2 * period_, log_room() / 3));
  Cleaning cleaning = choose_cleaning(candidates, for_log);
  if (cleaning.gain < Cleaning::Gain::ample) cleaning = choose_cleaning(candidates, for_log / 2);
  if (cleaning.gain == Cleaning::Gain::none && full()) cleaning = choose_cleaning(candidates, 0);
  return cleaning;
}

// Takes the segments that gain least from waiting, until the log of this sweep's time and the next would fit.
// Where room is tight it takes the emptiest, and fills no more for them unless it is sure to gain by it.
Sweeper::Cleaning Sweeper::choose_cleaning(const std::set<uint64_t>& candidates, uint64_t for_log) const {
  const uint64_t size = pool_.segment_size();
  const bool tight = this->tight();
  if (auto folding = tight ? choose_folding(candidates, for_log) : std::nullopt) return std::move(*folding);
  std::vector<std::pair<double, uint64_t>> in_order;
  for (const uint64_t number : candidates) {
    if (pool_.is_shared(number)) continue;
    const Segment& segment = pool_.used().at(number);
    in_order.emplace_back(gain_from_waiting(segment.live, size, tight ? 1 : segment.age), number);
  }
  std::ranges::sort(in_order);

  Cleaning cleaning = choose_purging();
  const uint64_t allowed = movable(for_log);
  uint64_t wanted = wanted_bytes();
  for (const auto& [gain, number] : in_order) {
    const uint64_t live = pool_.used().at(number).live;
    if (wanted == 0) break;
    if (live > sure_to_hold() - sure_to_hold() / kSweepsInLap || cleaning.moved + live > allowed) continue;
    if (cleaning.segments.insert(number).second) cleaning.moved += live;
    wanted = minus(wanted, size - live);
  }
  cleaning.fold_budget = minus(allowed, cleaning.moved) / 2;
  if (!tight) {
    cleaning.fold_budget = std::min(cleaning.fold_budget, log_room() * sure_to_hold() / 2);
    return cleaning;
  }
  const uint64_t spare =
      minus(minus(cleaning.segments.size(), 1) * sure_to_hold(), cleaning.moved + owed_bytes_);
  cleaning.fold_budget = std::min(cleaning.fold_budget, spare / 2);
  if (spare < owed_bytes_) cleaning.gain = Cleaning::Gain::slight;
  return spare > 0 ? cleaning : choose_free_ride(in_order);
}

// Patches are live until their page is folded, so they can fill a store that has nothing dead to clean. A
// page that moves is folded at little or no cost, so this ranks segments by their dead bytes and their pages'
// patches together. Those lie elsewhere, and only a later sweep gains their room. So it returns nothing
// unless room for that one is sure to remain, or if there are too few patches to matter.
std::optional<Sweeper::Cleaning> Sweeper::choose_folding(const std::set<uint64_t>& candidates,
                                                         uint64_t for_log) const {
  const auto foldable_in = [this](uint64_t number) {
    return number < foldable_.size() ? foldable_[number] : Foldable{};
  };
  std::vector<std::pair<double, uint64_t>> in_order;
  for (const uint64_t number : candidates) {
    const uint64_t live = pool_.used().at(number).live;
    if (pool_.is_shared(number) || live == Segment().live) continue;
    const uint64_t gain = minus(sure_to_hold() + foldable_in(number).patches, live);
    if (gain >= sure_to_hold() / kSweepsInLap)
      in_order.emplace_back(static_cast<double>(live) / static_cast<double>(gain), number);
  }
  std::ranges::sort(in_order);

  // What the next sweep owes, and half of the room that is kept to clean into.
  const uint64_t floor = owed_ + 1 + pool_.used().size() / kCleaningShare / 2;
  const uint64_t allowed = movable(for_log);
  Cleaning cleaning;
  uint64_t wanted = wanted_bytes();
  uint64_t reserve = 0;
  uint64_t freed_patches = 0;
  for (const auto& [cost, number] : in_order) {
    if (wanted == 0) break;
    const uint64_t live = pool_.used().at(number).live;
    const auto [patches, growth] = foldable_in(number);
    if (cleaning.moved + reserve + live + growth > allowed) continue;
    cleaning.segments.insert(number);
    cleaning.moved += live;
    reserve += growth;
    freed_patches += patches;
    wanted = minus(wanted, minus(pool_.segment_size(), live + growth));
  }
  const uint64_t filled = cleaning.moved + reserve + owed_bytes_;
  if (freed_patches <= cleaning.moved / kFoldingShare ||
      pool_.room() + cleaning.segments.size() < floor + filled / sure_to_hold() + 1)
    return std::nullopt;
  const uint64_t spare = minus((cleaning.segments.size() - 1) * sure_to_hold(), filled);
  cleaning.fold_budget = std::min(allowed - cleaning.moved - reserve, spare) / 2;
  cleaning.fold_reserve = reserve;
  if (spare + freed_patches < owed_bytes_) cleaning.gain = Cleaning::Gain::slight;
  return cleaning;
}

// What fits in the segments that the sweep fills in any case. Without this, each sweep of a full store would
// leave one more of them nearly empty, until none was left to clean into.
Sweeper::Cleaning Sweeper::choose_free_ride(
    const std::vector<std::pair<double, uint64_t>>& emptiest_first) const {
  Cleaning cleaning;
  for (const auto& [gain, number] : emptiest_first) {
    const uint64_t live = pool_.used().at(number).live;
    if (live >= owed_ * sure_to_hold() - owed_bytes_ - cleaning.moved) continue;
    cleaning.segments.insert(number);
    cleaning.moved += live;
  }
  cleaning.gain = cleaning.segments.size() > owed_ ? Cleaning::Gain::slight : Cleaning::Gain::none;
  return cleaning;
}

// At three times its pages a store cleans far less than at twice. So it grows while guests wait for its disk,
// and gives the room back, more slowly, as they write once that is over.
void Sweeper::trade_room_for_speed() {
  const uint64_t logged = writer_.logged() - swept_at_;
  const uint64_t slowed = writer_.slowed_bytes() - std::exchange(slowed_at_, writer_.slowed_bytes());
  busy_ = 2 * slowed > logged;
  roomier_ = std::min(busy_ ? roomier_ + logged : minus(roomier_, logged / 4), pages_ * kPageSize);
}

void Sweeper::start() {
  const Stock afresh(contents_);
  KEEL_ASSERT(afresh.totals() == stock_.totals() && afresh.largest() == stock_.largest());
  trade_room_for_speed();
  pace_.sweep_began();
  Round& round = round_.emplace(Round{});
  const uint64_t size = pool_.segment_size();
  const bool asked_for = std::exchange(counts_are_old_, false);
  more_to_gain_ = asked_for || writer_.logged() - swept_at_ >= size;
  const auto logged = static_cast<double>(std::max(writer_.logged() - swept_at_, size));
  round.room_for_byte = 1 + static_cast<double>(kept_for_log()) / logged;
  round.memory_for_byte = static_cast<double>(memory_ + 1) / logged;
  swept_at_ = writer_.logged();
  round.root = contents_.root(++root_serial_, writer_.salt(), writer_.end());
  round.root.set_segment_size(size);
  round.may_free = unpinned();
  round.pinned = pinned();

  Cleaning cleaning = choose_cleaning(round.may_free);
  round.folds = cleaning.fold_reserve.has_value();
  const uint64_t for_folds = cleaning.fold_budget + cleaning.fold_reserve.value_or(0);
  round.most = (cleaning.moved + for_folds + owed_bytes_) / sure_to_hold() + 1;
  round.lost = minus((cleaning.moved + for_folds) / sure_to_hold(), cleaning.segments.size());
  Sweep::Plan plan{.to_clean = std::vector<bool>(pool_.used().empty() ? 0 : pool_.used().rbegin()->first + 1),
                   .fold_budget = cleaning.fold_budget,
                   .fold_reserve = cleaning.fold_reserve,
                   .segment_size = size,
                   .check_every = asked_for ? 1 : kSweepsInLap,
                   .serial = root_serial_};
  for (const uint64_t number : cleaning.segments) plan.to_clean[number] = true;
  // A page's patches may take its share of the spare room, up to what writing it whole would cost.
  plan.heaviest_chain = std::min(kPageSize, minus(target_ * size / std::max<uint64_t>(pages_, 1), kPageSize));
  for (const auto& [vm, held] : contents_.replicas) {
    round.unswept[vm] = held.unswept;
    stored::Root::Mix& mix = *round.root.add_mixes();
    mix.set_vm(vm.value);
    mix.set_until(contents_.catalog.replicas.at(vm).mixed_until);
  }
  share_out(plan);
  for (Lane& lane : round.lanes) lane.start();
}

// Gives each replica, from the largest down, to the lane that has least so far.
void Sweeper::share_out(const Sweep::Plan& whole) {
  Round& round = *round_;
  const bool has_room = !tight() && pool_.room() > kept_ + round.most + kMostLanes;
  const uint64_t count = has_room ? std::min({kMostLanes * period_ * pool_.segment_size() / settings_.replay,
                                              kMostLanes, contents_.replicas.size()})
                                  : 1;
  KEEL_ASSERT(count <= 1 || !whole.fold_reserve);  // Only a tight store has one.
  std::vector<Sweep::Plan> plans(std::max<uint64_t>(count, 1), whole);
  round.lost += plans.size() - 1;
  round.most += plans.size() - 1;

  std::vector<std::pair<uint64_t, VmId>> by_work;
  by_work.reserve(contents_.replicas.size());
  for (const auto& [vm, held] : contents_.replicas)
    by_work.emplace_back(held.unswept + held.index->owed() + 1, vm);
  if (plans.size() > 1) std::ranges::sort(by_work, std::greater());
  std::vector<uint64_t> loads(plans.size());
  for (const auto& [work, vm] : by_work) {
    const size_t lane = std::ranges::min_element(loads) - loads.begin();
    loads[lane] += work;
    const std::shared_ptr<Index>& index = contents_.replicas.at(vm).index;
    round.replicas.push_back({vm, index, lane, plans[lane].views.size()});
    plans[lane].views.emplace_back(index->whole_view()).vault = index->vault().with_sure_reads(disk_.files());
  }

  // A sweep that gives up its moves frees none of their segments, so it does that only if others took its
  // room.
  const Lane::Hooks hooks{
      [this] { return pool_.room() < std::min(owed_ + round_->lanes.size() - 1, still_needed()); },
      [this](uint64_t address, std::string bytes, std::function<void()> done) {
        written_bytes_ += bytes.size();
        writer_.write_beside(address, std::move(bytes), std::move(done));
      },
      [this] { lane_stopped(); }};
  for (Sweep::Plan& plan : plans) {
    plan.fold_budget /= plans.size();
    round.lanes.emplace_back(disk_, pool_, Sweep(std::move(plan), settings_), hooks);
  }
}

// Growth can be slower than a sweep, which would then take each new segment, and stop the log until its end.
// If the log always came first, it would have to stop for a sweep that had fallen behind. So they take turns.
bool Sweeper::is_logs_turn() const {
  return pool_.is_growing() && pool_.free() == 1 && pool_.taken() == last_given_;
}

void Sweeper::give_segments() {
  for (Lane& lane : round_->lanes) {
    if (lane.state() != Lane::State::needs_segment) continue;
    if (pool_.free() == 0) return pool_.borrow();
    if (is_logs_turn()) return;
    ++round_->taken;
    lane.take_segment();
    last_given_ = pool_.taken();
  }
}

void Sweeper::lane_stopped() {
  const auto finished = [](const Lane& lane) { return lane.state() == Lane::State::finished; };
  std::ranges::all_of(round_->lanes, finished) ? save_root() : go_on();
}

uint64_t Sweeper::live_in(uint64_t segment) const {
  uint64_t bytes = 0;
  for (const Lane& lane : round_->lanes) {
    if (segment < lane.sweep().live().size()) bytes += lane.sweep().live()[segment];
  }
  return bytes;
}

void Sweeper::note_foldable() {
  foldable_.clear();
  for (const Lane& lane : round_->lanes) {
    // The same counts would lead to the same sweep, for ever.
    if (round_->folds && !lane.sweep().has_folded()) continue;
    const std::vector<Foldable>& counted = lane.sweep().foldable();
    foldable_.resize(std::max(foldable_.size(), counted.size()));
    for (size_t number = 0; number < counted.size(); ++number) foldable_[number].add(counted[number]);
  }
}

void Sweeper::save_root() {
  Round& round = *round_;
  note_foldable();
  round.root.set_purged(purge_recorded_ = pool_.purged());
  for (auto& [number, segment] : pool_.used()) {
    ++segment.age;
    const uint64_t live = live_in(number);
    // A count that is too low would let the next sweep plan more moves than it has room for.
    if (live > 0) segment.live = round.pinned.contains(number) ? Segment().live : live;
    if (live == 0 && round.may_free.contains(number)) {
      round.freed.push_back(number);
    } else {
      add_segment(round.root, number, segment, pool_.nonces());
    }
  }
  const auto save = [this, &round] {
    round.root.set_spread(saved_root_.spread());
    round.root.clear_replicas();
    for (const Swept& swept : round.replicas)
      add_leaves(round.root, swept.vm, *round.lanes[swept.lane].sweep().leaves()[swept.view]);
    return write_root(disk_.files(), round.root, saved_format_).map([&] {
      saved_root_ = std::move(round.root);
    });
  };
  disk_.run(Crew::background, save, [this] { finish(); });
}

void Sweeper::finish() {
  Round& round = *round_;
  for (const auto& [vm, index, lane, at] : round.replicas) {
    const Sweep& sweep = round.lanes[lane].sweep();
    index->replace(sweep.views()[at], sweep.leaves()[at]);
    const auto held = contents_.replicas.find(vm);
    if (held == contents_.replicas.end() || held->second.index != index) continue;
    held->second.unswept -= round.unswept.at(vm);
    stock_.note_change(vm);
    // Only now would a repair see what is lost.
    if (sweep.harmed().contains(at)) disk_.after({}, [this, harmed = vm] { on_harm_(harmed); });
  }
  const std::weak_ptr<const void> ended = std::exchange(era_, std::make_shared<char>());
  for (auto& [vm, held] : contents_.replicas) held.index->enter_era(era_);
  more_to_gain_ = more_to_gain_ || round.freed.size() > round.taken;

  // Freeing the layers would keep the core too long.
  const auto forget = [&round, &data = pool_.data(), size = pool_.segment_size()] {
    // A small write into a large folio that an earlier write left in the cache would dirty all of it.
    for (const uint64_t number : round.freed) data.evict(number * size, size);
    round.finished.clear();
    round.replicas.clear();
    return Result<>{};
  };
  round.finished.swap(round.lanes);
  disk_.run(Crew::background, forget, [this, ended] {
    pool_.retire(round_->freed, ended);
    round_.reset();
    pace_.sweep_ended();
    take_stock();
    gain_unknown_ = true;
    pool_.shrink_to(target_ + target_ / kSweepsInLap + kept_ + kAhead);
    writer_.go_on();
    go_on();
  });
}

}  // namespace keel::storage::segments
