#include "control/odd_outlets.h"

#include <fmt/format.h>

#include <algorithm>

namespace keel {

OutletDigests usual_outlets(const std::map<HostId, OutletDigests>& hosts) {
  using Votes = std::map<uint64_t, size_t>;
  const auto commonest = [](const Votes& all) {
    return all.empty() ? 0 : std::ranges::max_element(all, {}, &Votes::value_type::second)->first;
  };
  std::map<std::string, Votes> votes;
  std::map<std::string, Votes> transports;
  for (const auto& [host, outlets] : hosts) {
    for (const auto& [outlet, digest, transport] : outlets) {
      ++votes[outlet][digest];
      if (transport != 0) ++transports[outlet][transport];
    }
  }
  OutletDigests usual;
  for (const auto& [outlet, by_digest] : votes) {
    size_t having = 0;
    for (const auto& [digest, count] : by_digest) having += count;
    if (2 * having >= hosts.size())
      usual.push_back({outlet, commonest(by_digest), commonest(transports[outlet])});
  }
  return usual;
}

std::string differences(const OutletDigests& own, const OutletDigests& usual) {
  std::vector<std::string> found;
  for (const auto& [outlet, digest, transport] : usual) {
    const auto same_name = std::ranges::find(own, outlet, &OutletDigest::outlet);
    if (same_name == own.end()) {
      found.push_back(fmt::format("it lacks the outlet {}", outlet));
    } else if (same_name->digest != digest) {
      found.push_back(fmt::format("its outlet {} differs from other hosts'", outlet));
    } else if (transport != 0 && same_name->transport != 0 && same_name->transport != transport) {
      found.push_back(
          fmt::format("its outlet {} differs from other hosts' in http2, timeout_s or idle_s", outlet));
    }
  }
  for (const auto& [outlet, digest, transport] : own) {
    if (std::ranges::count(usual, outlet, &OutletDigest::outlet) == 0)
      found.push_back(fmt::format("most hosts lack its outlet {}", outlet));
  }
  return fmt::to_string(fmt::join(found, "; "));
}

}  // namespace keel
