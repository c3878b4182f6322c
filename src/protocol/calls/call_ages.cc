#include "protocol/calls/call_ages.h"

#include "protocol/state/extension_kinds.h"
#include "protocol/state/notes.h"

namespace keel {
namespace {

// Calls of about one age share an entry, so 50,000 need no more than a few dozen.
struct Band {
  Generation generation;  // These two are the id of its last call.
  uint64_t number = 0;
  Duration age{};
};
struct AgesNote {
  std::vector<Band> bands;  // The oldest first.
};

Duration slack_of(Duration age) { return std::max<Duration>(age / 8, 1s); }

}  // namespace

KEEL_FIELDS(Band, (1, generation), (2, number), (3, age));
KEEL_FIELDS(AgesNote, (1, bands));

void CallAges::recall() {
  inherited_.clear();
  for (const Band& band : read_note<AgesNote>(journal_.state(), extension::kCallAges).bands)
    inherited_[{band.generation, band.number}] = std::clamp<Duration>(band.age, 0s, Duration::max() / 2);
  recorded_ = inherited_.empty() ? Duration{} : inherited_.begin()->second;
}

Duration CallAges::before_this_holder(CallId id) const {
  const auto band = inherited_.lower_bound(id);
  return band == inherited_.end() ? Duration{} : band->second;
}

bool CallAges::is_out_of_date(Duration oldest) const {
  return oldest < recorded_ || (oldest >= kLeastKept && oldest > recorded_ + 2 * slack_of(oldest));
}

void CallAges::record(const std::vector<std::pair<CallId, Duration>>& ages) {
  AgesNote note;
  Duration band_begins{};
  for (const auto& [id, age] : ages) {
    if (age < kLeastKept) break;
    if (note.bands.empty() || age < band_begins - slack_of(band_begins)) {
      note.bands.emplace_back();
      band_begins = age;
    }
    note.bands.back() = {id.generation, id.number, age};
  }
  if (note.bands.empty() && recorded_ == 0s) return;
  recorded_ = note.bands.empty() ? Duration{} : note.bands.front().age;
  journal_.record(as_note(extension::kCallAges, "", note));
}

}  // namespace keel
