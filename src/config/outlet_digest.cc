#include "config/outlet_digest.h"

#include <set>

#include "base/hash.h"

namespace keel {

uint64_t digest_of(const OutletConfig& outlet) {
  std::set<std::string> addresses;
  for (const Address& address : outlet.addresses) addresses.insert(to_string(address));
  return hash64(fmt::format("{} {}", fmt::underlying(outlet.kind), fmt::join(addresses, " ")));
}

OutletDigest digest_of(const std::string& name, const HttpOutletConfig& outlet) {
  HttpOutletConfig shown{
      .authority = outlet.authority, .path = outlet.path, .oauth = outlet.oauth, .terms = outlet.terms};
  if (shown.oauth) shown.oauth->secret_file.reset();
  for (const HttpOutletConfig::Header& header : outlet.headers)
    shown.headers.push_back({header.name, header.is_public ? header.value : ""});
  const std::string transport =
      fmt::format("{} {} {}", outlet.http2, outlet.timeout.count(), outlet.idle.count());
  return {name, hash64(to_toml(shown)), hash64(transport) | 1};
}

uint64_t digest_of(const VmOutletConfig& outlet) { return hash64(to_toml(outlet)); }

OutletDigests outlet_digests(const HostConfig& config) {
  OutletDigests all;
  const auto add = [&](const auto& outlets) {
    for (const auto& [name, outlet] : outlets) all.push_back({name, digest_of(outlet)});
  };
  add(config.outlets);
  for (const auto& [name, outlet] : config.http_outlets) all.push_back(digest_of(name, outlet));
  add(config.vm_outlets);
  return all;
}

}  // namespace keel
