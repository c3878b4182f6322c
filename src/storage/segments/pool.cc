#include "storage/segments/pool.h"

#include "storage/segments/layout.h"
#include "storage/try.h"

namespace keel::storage::segments {
namespace {

constexpr Duration kAskReadersAgain = 10ms;
constexpr Duration kFindSharedAgain = 2s;
constexpr uint64_t kWrittenAhead = 2;
// In RAM one thread makes a file grow more slowly than a busy log fills it.
constexpr uint64_t kMostGrowths = 4;
constexpr uint64_t kZerosShare = 4;  // Zeros are in no hurry, so they go in this share of a write.
// The store leaves this share of what it could have, up to this much, to its roots and to other programs.
constexpr uint64_t kLeftShare = 32;
constexpr uint64_t kMostLeft = 256 * MiB;

}  // namespace

uint64_t Pool::to_be_had() const {
  const uint64_t left = std::min(kMostLeft, (held() * segment_size() + disk_free_) / kLeftShare);
  if (disk_free_ < left) return 0;
  return std::min(limit_ - std::min(limit_, held()), (disk_free_ - left) / segment_size());
}

uint64_t Pool::room() const { return free() + (filling_ ? 1 : 0) + (refused_ ? 0 : to_be_had()); }

uint64_t Pool::next(bool written) const {
  KEEL_ASSERT(free() > 0);
  if (!written && !unwritten_.empty()) return *unwritten_.begin();
  const auto found =
      std::ranges::find_if(open_.free, [this](uint64_t number) { return !unwritten_.contains(number); });
  return found != open_.free.end() ? *found : *open_.free.begin();
}

void Pool::take(uint64_t number) {
  KEEL_ASSERT(open_.free.erase(number) == 1);
  unwritten_.erase(number);
  open_.used[number];
  ++taken_;
  disk_free_ = disk_.files().free_bytes();
  adjust();
}

void Pool::raise_format(uint32_t to) {
  if (std::exchange(open_.format, to) == kFormatWithoutNonces) taint_all();
}

void Pool::spread(SaveRoot save_root) {
  disk_.run(
      Crew::images, [this] { return data().prepare_spread(disk_.files()); },
      [this, save_root = std::move(save_root)] {
        spread_due_ = save_root;
        adjust();
      });
}

void Pool::begin_spread(const SaveRoot& save_root) {
  adjusting_ = true;
  disk_.run(
      Crew::images, [this] { return data().end(); },
      [this, save_root](uint64_t end) {
        save_root(end, [this, end] {
          data().spread_from(end);
          open_.format = kFormatVersion;
          adjusting_ = false;
          adjust();
        });
      });
}

void Pool::taint_all() {
  for (const auto& [number, segment] : open_.used) taint(number);
  for (const Retired& old : retiring_) tainted_.insert(old.numbers.begin(), old.numbers.end());
  std::ranges::set_difference(open_.free, unwritten_, std::inserter(tainted_, tainted_.end()));
}

std::optional<uint64_t> Pool::tainted_and_free() const {
  if (tainted_.empty()) return std::nullopt;
  const auto found = std::ranges::find_if(open_.free, [this](uint64_t at) { return tainted_.contains(at); });
  return found != open_.free.end() ? std::optional(*found) : std::nullopt;
}

uint64_t Pool::begin_stretch(uint64_t address) {
  if (format() == kFormatWithoutNonces) return 0;
  const uint64_t nonce = settings_.new_nonce();
  open_.nonces->begin({address, nonce});
  return nonce;
}

void Pool::keep_written(bool wanted) {
  keeping_written_ = wanted;
  adjust();
}

void Pool::keep_free(uint64_t count) {
  wanted_free_ = count;
  adjust();
}

void Pool::borrow() {
  borrowing_ = true;
  adjust();
  look_again_soon();
}

void Pool::look_again_soon() {
  if (std::exchange(looking_, true)) return;
  disk_.after(Disk::kRetryWhenFull, [this] {
    looking_ = false;
    disk_free_ = disk_.files().free_bytes();
    on_room_();
  });
}

void Pool::shrink_to(uint64_t count) {
  most_held_ = count;
  adjust();
}

void Pool::adjust() {
  if (adjusting_) return;
  if (spread_due_) return begin_spread(std::exchange(spread_due_, nullptr));
  if (!shared_and_free_.empty()) return give_back(std::exchange(shared_and_free_, {}));
  if (free() < wanted_free_ && to_be_had() > 0)
    return grow(std::min({wanted_free_ - free(), to_be_had(), kMostGrowths, data().layout().files()}));
  borrowing_ = borrowing_ && free() == 0 && retired_ == 0;
  if (borrowing_ && held() < limit_ && disk_free_ >= segment_size()) return grow(1);
  refused_ = false;
  if (const auto number = tainted_and_free()) return begin_filling(*number);
  if (free() > 2 * wanted_free_ && held() > most_held_)
    return give_back({unwritten_.empty() ? *open_.free.rbegin() : *unwritten_.rbegin()});
  if (keeping_written_ && free() - unwritten_.size() < kWrittenAhead && free() >= wanted_free_ &&
      !unwritten_.empty()) {
    begin_filling(*unwritten_.begin());
  }
}

void Pool::begin_filling(uint64_t number) {
  adjusting_ = true;
  filling_ = number;
  unwritten_.erase(number);
  open_.free.erase(number);
  fill_with_zeros(0);
}

// With no holes among those that are held, these are the ones after the last.
std::vector<uint64_t> Pool::holes(uint64_t count) const {
  const auto is_held = [this](uint64_t number) {
    return open_.used.contains(number) || open_.free.contains(number) ||
           std::ranges::any_of(retiring_,
                               [=](const Retired& old) { return std::ranges::count(old.numbers, number); });
  };
  std::vector<uint64_t> numbers;
  for (uint64_t number = held() + count - 1; numbers.size() < count; --number) {
    if (!is_held(number)) numbers.push_back(number);
  }
  return numbers;
}

// On a worker. False if the disk has no room.
Result<bool> Pool::reserve(uint64_t number) {
  KEEL_TRY(health());
  // Blocks that are only set aside look like a hole, so one is written for the next start to find.
  const auto reserved = data().reserve(number).and_then(
      [&] { return data().write(number * segment_size(), std::string(kBlockSize, '\0')); });
  if (!reserved && reserved.error().code == Errc::busy) {
    std::ignore = data().discard(number);  // A part must not pass for the whole.
    return false;
  }
  return reserved.map([] { return true; });
}

void Pool::grow(uint64_t count) {
  adjusting_ = true;
  growing_ = count;
  const auto go_on = [this] {
    adjusting_ = false;
    adjust();
  };
  for (const uint64_t number : holes(count)) {
    disk_.run(
        Crew::growth, [this, number] { return reserve(number); },
        [this, number, go_on](bool reserved) {
          refused_ = !reserved;
          disk_free_ = disk_.files().free_bytes();
          if (reserved) {
            open_.free.insert(number);
            unwritten_.insert(number);
          }
          if (--growing_ == 0) reserved ? go_on() : disk_.after(Disk::kRetryWhenFull, go_on);
          on_room_();
        });
  }
}

void Pool::fill_with_zeros(uint64_t done) {
  const uint64_t start = *filling_ * segment_size();
  if (done == segment_size()) {
    tainted_.erase(*filling_);
    open_.free.insert(*std::exchange(filling_, std::nullopt));
    adjusting_ = false;
    adjust();
    return on_room_();
  }
  const uint64_t size = std::min(round_up_to_block(write_size() / kZerosShare), segment_size() - done);
  const auto fill = [this, at = start + done, size] {
    const auto written = write(at, std::string(size, '\0'));
    // A small write into a large folio that is left in the cache would dirty all of it.
    data().evict(at, size);
    return written.map([](Written zeros) { return zeros.was_shared; });
  };
  disk_.run(Crew::log, fill, [this, done, size](bool was_shared) {
    if (was_shared) find_shared();
    zeros_written_ += size;
    fill_with_zeros(done + size);
  });
}

void Pool::add_free(uint64_t number) { (is_shared(number) ? shared_and_free_ : open_.free).insert(number); }

// Again and again, until the copy is gone.
void Pool::find_shared() {
  if (std::exchange(finding_shared_, true)) return;
  const auto find = [this, held = held()]() -> Result<std::set<uint64_t>> {
    if (disk_.files().free_bytes() > held * segment_size()) return std::set<uint64_t>();
    const std::vector<uint64_t> numbers = data().shared_segments();
    return std::set(numbers.begin(), numbers.end());
  };
  disk_.run(Crew::images, find, [this](std::set<uint64_t> numbers) {
    shared_ = std::move(numbers);
    for (const uint64_t number : std::exchange(open_.free, {})) add_free(number);
    std::erase_if(unwritten_, [this](uint64_t number) { return is_shared(number); });
    disk_free_ = disk_.files().free_bytes();
    adjust();
    on_room_();
    disk_.after(kFindSharedAgain, [this] {
      finding_shared_ = false;
      if (!shared_.empty()) find_shared();
    });
  });
}

void Pool::give_back(std::set<uint64_t> numbers) {
  for (const uint64_t number : numbers) {
    open_.free.erase(number);
    unwritten_.erase(number);
    shared_.erase(number);
    tainted_.erase(number);
  }
  adjusting_ = true;
  const auto discard = [this, numbers = std::move(numbers)] {
    Result<> done = health();
    for (auto number = numbers.begin(); done && number != numbers.end(); ++number)
      done = data().discard(*number);
    return done;
  };
  disk_.run(Crew::log, discard, [this] {
    disk_free_ = disk_.files().free_bytes();
    adjusting_ = false;
    adjust();
  });
}

void Pool::retire(const std::vector<uint64_t>& numbers, std::weak_ptr<const void> era) {
  for (const uint64_t number : numbers) open_.used.erase(number);
  retired_ += numbers.size();
  retiring_.push_back({std::move(era), numbers});
  if (retiring_.size() == 1) free_retired();
}

void Pool::free_retired() {
  for (; !retiring_.empty() && retiring_.front().era.expired(); retiring_.pop_front()) {
    for (const uint64_t number : retiring_.front().numbers) add_free(number);
    retired_ -= retiring_.front().numbers.size();
  }
  if (retiring_.empty()) return;
  disk_.after(kAskReadersAgain, [this] {
    const uint64_t before = free();
    free_retired();
    adjust();
    if (free() > before) on_room_();
  });
}

Result<> Pool::health() {
  const std::lock_guard lock(mutex_);
  return health_;
}

Result<> Pool::attempt(size_t bytes, const std::function<Result<>()>& write) {
  KEEL_TRY(health());
  const size_t ahead = under_way_.fetch_add(bytes);
  const Time began = disk_.now();
  Result<> result = write();
  under_way_ -= bytes;
  if (result) write_size_.took(disk_.now() - began, bytes, ahead);
  if (!result && result.error().code != Errc::busy) {
    const std::lock_guard lock(mutex_);
    health_ = result;
  }
  return result;
}

Result<Pool::Written> Pool::write(uint64_t address, std::string_view bytes, std::optional<Twin> twin) {
  const bool shared = address % segment_size() == 0 && data().is_shared(address / segment_size());
  const File::Work once = [&] { return data().write_durably(address, bytes); };
  const auto twice = [&] { return twin->file->write_durably_during(twin->offset, bytes, once); };
  KEEL_TRY(twin ? attempt(2 * bytes.size(), twice) : attempt(bytes.size(), once));
  return Written{address, witness(bytes), shared};
}

void Pool::note(Written written) {
  used().at(written.address / segment_size()).note_write(written.address, written.sum);
  if (written.was_shared) find_shared();
}

}  // namespace keel::storage::segments
