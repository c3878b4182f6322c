#include "protocol/devices/key_takers.h"

#include "protocol/state/notes.h"

namespace keel {

using TakersCount = KeyTakers::Count;
using TakersStretch = KeyTakers::Stretch;
using TakersNote = KeyTakers::Note;
KEEL_FIELDS(TakersCount, (1, taker), (2, bytes));
KEEL_FIELDS(TakersStretch, (1, begin), (2, end), (3, callers), (4, addresses));
KEEL_FIELDS(TakersNote, (1, stretches));

namespace {

constexpr size_t kStretches = 8;
constexpr size_t kCounts = 16;  // So none is too low by more than a seventeenth of its stretch.
constexpr size_t kMostUnrecorded = 1 * MiB;

void add(std::vector<TakersCount>& counts, uint32_t taker, uint64_t bytes) {
  const auto known = std::ranges::find(counts, taker, &TakersCount::taker);
  if (known != counts.end()) return void(known->bytes += bytes);
  counts.push_back({taker, bytes});
  if (counts.size() <= kCounts) return;
  const uint64_t least = std::ranges::min(counts, {}, &TakersCount::bytes).bytes;
  for (TakersCount& count : counts) count.bytes -= least;
  std::erase_if(counts, [](const TakersCount& count) { return count.bytes == 0; });
}

uint64_t bytes_in(const std::vector<TakersCount>& counts, uint32_t taker) {
  const auto found = std::ranges::find(counts, taker, &TakersCount::taker);
  return found != counts.end() ? found->bytes : 0;
}

}  // namespace

KeyTakers::KeyTakers(Journal& journal)
    : journal_(journal), note_(read_note<Note>(journal.state(), extension::kKeyTakers)) {}

void KeyTakers::count(const Idempotency& key, uint64_t begin, uint64_t end, size_t capacity) {
  std::vector<Stretch>& all = note_.stretches;
  if (all.empty() || begin - all.back().begin >= capacity / kStretches) all.push_back({begin});
  all.back().end = end;
  add(all.back().callers, key.caller, end - begin);
  add(all.back().addresses, key.address, end - begin);
  unrecorded_bytes_ += end - begin;
}

void KeyTakers::forget_before(uint64_t position) {
  std::erase_if(note_.stretches, [&](const Stretch& stretch) { return stretch.end <= position; });
}

KeyTakers::Taken KeyTakers::taken_by(const Idempotency& request) const {
  Taken taken;
  for (const Stretch& stretch : note_.stretches) {
    taken.by_caller += bytes_in(stretch.callers, request.caller);
    taken.by_address += bytes_in(stretch.addresses, request.address);
  }
  return taken;
}

KeyTakers::Taken KeyTakers::most() const {
  const auto most_of = [this](std::vector<Count> Stretch::*kind) {
    std::map<uint32_t, uint64_t> sums;
    uint64_t most = 0;
    for (const Stretch& stretch : note_.stretches) {
      for (const Count& count : stretch.*kind) most = std::max(most, sums[count.taker] += count.bytes);
    }
    return most;
  };
  return {most_of(&Stretch::callers), most_of(&Stretch::addresses)};
}

void KeyTakers::record() {
  if (unrecorded_bytes_ < kMostUnrecorded) return;
  unrecorded_bytes_ = 0;
  journal_.record(as_note(extension::kKeyTakers, "", note_));
}

}  // namespace keel
