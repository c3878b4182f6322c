#include "vm/runner/standby.h"

#include <cstring>
#include <set>

#include "vm/runner/system.h"

namespace keel::vm {
namespace {

// The second loads what changed during the first, which may have taken many seconds.
constexpr uint32_t kRoundsBeforeMove = 2;
constexpr Duration kBetweenRounds = 20ms;
constexpr Duration kLookAgain = 200us;

}  // namespace

Time Standby::step() {
  std::atomic<Preloading>& state = channel().desk.preloading;
  if (state == Preloading::unwanted) return Time::max();
  const bool took = batches_.take(
      [this](uint32_t page, const Image::Batch& batch) { pager_.load(page, place_of(page), batch); });
  batches_.order_from(next_, SIZE_MAX, false);
  const Time now = host_now();
  if (!batches_.idle()) {
    batches_.send();
    return took ? now : now + kLookAgain;
  }
  if (rounds_ >= kRoundsBeforeMove) {
    if (state.exchange(Preloading::done) != Preloading::done) ring_doorbell();
    if (now < next_round_) return next_round_;
  }
  next_round_ = now + kBetweenRounds;
  begin_round();
  return now;
}

void Standby::begin_round() {
  ++rounds_;
  next_ = kFirstGuestPage;
  forget_changes();
  read_loans();
  for (uint32_t page = 0; page < space_.sparse().first; page += space_.frame_size())
    pager_.expect_at(space_.frame_around(page), place_of(page));
}

void Standby::forget_changes() {
  auto& changed = channel().desk.changed;
  for (uint32_t page = kFirstGuestPage; page < space_.direct().end; page += Image::kMaxRead) {
    std::atomic<uint8_t>& mark = changed[page / Image::kMaxRead];
    if (mark != 0 && mark.exchange(0) != 0) pager_.forget(page);
  }
}

// These are only guesses, which `end` checks. The table may even have moved between the two reads.
void Standby::read_loans() {
  std::array<char, kPageSize> first;
  image_.read({0, 1}, first.data());
  GuestState state;
  std::memcpy(&state, first.data(), sizeof state);
  const uint32_t frames = space_.sparse().first / space_.frame_size();
  const uint32_t pages = pages_for(frames * sizeof(uint32_t));
  const PageRun table = state.page_table.place;
  borrowers_.assign(address_of(pages) / sizeof(uint32_t), 0);
  if (table.first <= space_.direct().end - pages)
    image_.read({table.first, table.first + pages}, reinterpret_cast<char*>(borrowers_.data()));
  std::set<uint32_t> seen;
  for (uint32_t frame = 0; frame < frames; ++frame) {
    uint32_t& borrower = borrowers_[frame];
    const bool may_lend = space_.direct().contains(space_.frame_around(frame * space_.frame_size()));
    const bool may_borrow = space_.sparse().contains(borrower) && borrower % space_.frame_size() == 0;
    if (!may_lend || !may_borrow || !seen.insert(borrower).second) borrower = 0;
  }
}

uint32_t Standby::place_of(uint32_t page) const {
  const uint32_t borrower = borrowers_[page / space_.frame_size()];
  return borrower != 0 ? borrower + page % space_.frame_size() : page;
}

void Standby::end() {
  if (rounds_ == 0) return;
  batches_.distrust();
  forget_changes();
  for (uint32_t page = 0; page < space_.sparse().first; page += space_.frame_size())
    pager_.expect_at(space_.frame_around(page), space_.place_of(page));
  borrowers_ = {};
  if (batches_.idle()) batches_.trim();
}

}  // namespace keel::vm
