// Older daemons exit once the level has risen. So it waits while any answers, and a host that is upgraded by
// mistake stops no running cluster. One that is only silent costs no right answer: it is shut out like any
// older host, and its leases are waited out.
#include "control/lift.h"

namespace keel {

void Lift::tick() {
  if (!next_try_ || clock_.now() < *next_try_) return;
  next_try_.reset();
  store_.get(kSealKey, lifetime_.guard([this](const Result<Entry>& seal) {
    if (!seal || !decode_seal(*seal).awaits_lift()) return end_try();
    store_.list(std::string(kHostKeyPrefix),
                lifetime_.guard([this, seal = *seal](const Result<std::vector<Entry>>& entries) {
                  if (!entries) return end_try();
                  std::vector<HostRecord> older;
                  for (const Entry& entry : *entries) {
                    Result<HostRecord> host = decode_host(entry);
                    if (host && host->version < own_versions().newest) older.push_back(std::move(*host));
                  }
                  knock_on_next(seal, std::move(older));
                }));
  }));
}

void Lift::knock_on_next(const Entry& seal, std::vector<HostRecord> older) {
  if (older.empty()) {
    Seal lifted = decode_seal(seal);
    lifted.kernels_unchecked = lifted.kernels_unchecked || lifted.level < kSeventhLevel;
    lifted.level = own_versions().oldest;
    lifted.least = std::max(lifted.least, lifted.level);
    return store_.swap(kSealKey, seal.revision, encode_seal(lifted),
                       lifetime_.guard([this](const Result<Swapped>&) { end_try(); }));
  }
  const HostRecord host = std::move(older.back());
  older.pop_back();
  knock_(host, lifetime_.guard([this, seal, older = std::move(older)](bool answers) {
    answers ? end_try() : knock_on_next(seal, older);
  }));
}

void Lift::end_try() { next_try_ = clock_.now() + timing::kStoreCheck; }

}  // namespace keel
