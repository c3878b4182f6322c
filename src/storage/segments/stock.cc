#include "storage/segments/stock.h"

#include <algorithm>

namespace keel::storage::segments {

Stock::Stock(const Contents& contents) : contents_(contents) {
  for (const auto& [vm, held] : contents.replicas) note_change(vm);
  update();
}

Stock::Counted Stock::count(VmId vm) const {
  const auto held = contents_.replicas.find(vm);
  if (held == contents_.replicas.end()) return {};
  const Index& index = *held->second.index;
  Counts counts{index.pages(), index.leaf_bytes(), index.owed(), index.memory()};
  for (const LogEntry& entry : contents_.catalog.replicas.at(vm).log)
    counts.unapplied += std::max<uint64_t>(entry.checkpoint.size(), entry.checkpoint.unpacked_size);
  return {counts, size_of(held->second)};
}

void Stock::update() {
  std::ranges::sort(changed_);
  changed_.erase(std::ranges::unique(changed_).begin(), changed_.end());
  bool shrank = false;
  for (const VmId vm : changed_) {
    const Counted now = count(vm);
    const Counted before = std::exchange(counted_[vm], now);
    for (const auto field :
         {&Counts::pages, &Counts::leaves, &Counts::owed, &Counts::memory, &Counts::unapplied})
      totals_.*field += now.counts.*field - before.counts.*field;
    shrank = shrank || now.size < before.size;
    largest_ = std::max(largest_, now.size);
    if (!contents_.replicas.contains(vm)) counted_.erase(vm);
  }
  changed_.clear();
  if (!shrank) return;
  largest_ = 0;
  for (const auto& [vm, counted] : counted_) largest_ = std::max(largest_, counted.size);
}

}  // namespace keel::storage::segments
