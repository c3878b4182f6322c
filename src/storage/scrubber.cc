#include "storage/scrubber.h"

namespace keel::storage {

Scrubber::Scrubber(Disk& disk, StoredReplicas& replicas, const Options& options)
    : disk_(disk),
      replicas_(replicas),
      bytes_per_s_(options.scrub_bytes_per_s),
      on_corrupt_(options.on_corrupt) {
  if (bytes_per_s_ > 0 && on_corrupt_) wait();
}

void Scrubber::wait() {
  const Duration window = Duration(1s) * (kWindowPages * kPageSize) / bytes_per_s_;
  disk_.after(window, [this] { step(); });
}

void Scrubber::step() {
  auto replica = replicas_.lower_bound(vm_);
  if (replica == replicas_.end()) replica = replicas_.begin();
  if (replica == replicas_.end()) return wait();
  if (std::exchange(vm_, replica->first) != replica->first) space_ = page_ = 0;
  if (!replica->second.exists()) {
    next_replica();
    return wait();
  }
  replica->second.scrub(kSpaces[space_], page_, [this, vm = vm_](const auto& next) { checked(vm, next); });
}

void Scrubber::checked(VmId vm, const Result<std::optional<uint32_t>>& next) {
  wait();
  if (!next) {
    next_replica();
    const auto replica = replicas_.find(vm);
    if (replica != replicas_.end() && replica->second.exists()) on_corrupt_(vm, next.error().message);
    return;
  }
  page_ = next->value_or(0);
  if (!*next && ++space_ == kSpaces.size()) next_replica();
}

void Scrubber::next_replica() {
  ++vm_.value;
  space_ = page_ = 0;
}

}  // namespace keel::storage
