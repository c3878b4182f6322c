#include "control/odd_outlets.h"

#include <fmt/format.h>

#include <algorithm>

namespace keel {

OutletDigests usual_outlets(const std::map<HostId, OutletDigests>& hosts) {
  std::map<std::string, std::map<uint64_t, size_t>> votes;
  for (const auto& [host, outlets] : hosts) {
    for (const auto& [outlet, digest] : outlets) ++votes[outlet][digest];
  }
  OutletDigests usual;
  for (const auto& [outlet, by_digest] : votes) {
    size_t having = 0;
    for (const auto& [digest, count] : by_digest) having += count;
    const auto commonest =
        std::ranges::max_element(by_digest, {}, [](const auto& vote) { return vote.second; });
    if (2 * having >= hosts.size()) usual.push_back({outlet, commonest->first});
  }
  return usual;
}

std::string differences(const OutletDigests& own, const OutletDigests& usual) {
  std::vector<std::string> found;
  for (const auto& [outlet, digest] : usual) {
    const auto same_name = std::ranges::find(own, outlet, &OutletDigest::outlet);
    if (same_name == own.end()) {
      found.push_back(fmt::format("it lacks the outlet {}", outlet));
    } else if (same_name->digest != digest) {
      found.push_back(fmt::format("its outlet {} differs from other hosts'", outlet));
    }
  }
  for (const auto& [outlet, digest] : own) {
    if (std::ranges::count(usual, outlet, &OutletDigest::outlet) == 0)
      found.push_back(fmt::format("most hosts lack its outlet {}", outlet));
  }
  return fmt::to_string(fmt::join(found, "; "));
}

}  // namespace keel
