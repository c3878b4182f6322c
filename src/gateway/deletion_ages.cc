#include "gateway/deletion_ages.h"

#include <sstream>

namespace keel::gateway {

DeletionAges::DeletionAges(const std::string& saved, Time now) {
  std::istringstream lines(saved);
  std::string hostname;
  int64_t stamp = 0;
  for (uint32_t age_s = 0; lines >> hostname >> stamp >> age_s;)
    deletions_[hostname] = {stamp, now - std::chrono::seconds(age_s)};
}

void DeletionAges::see(const Exposure& exposure, Time now) {
  if (exposure.vm_deleted_ns == 0) {
    deletions_.erase(exposure.hostname);
  } else if (Deletion& known = deletions_[exposure.hostname]; known.stamp != exposure.vm_deleted_ns) {
    known = {exposure.vm_deleted_ns, now};
  }
}

Duration DeletionAges::of(const Exposure& exposure, Time now) const {
  const auto known = deletions_.find(exposure.hostname);
  const bool is_known = known != deletions_.end() && known->second.stamp == exposure.vm_deleted_ns;
  return is_known ? now - known->second.known_since : Duration{};
}

std::string DeletionAges::to_save(Time now) const {
  std::string text;
  for (const auto& [hostname, known] : deletions_)
    text += fmt::format("{} {} {}\n", hostname, known.stamp, (now - known.known_since) / 1s);
  return text;
}

}  // namespace keel::gateway
