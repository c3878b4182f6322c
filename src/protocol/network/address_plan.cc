#include "protocol/network/address_plan.h"

#include <algorithm>

#include "protocol/records/stored_json.h"

namespace keel::network {
namespace {

using stored_json::json;

constexpr int kFormat = 1;
constexpr int kWidest = 16;  // No special range is narrower, so a prefix is within one or clear of them all.
constexpr int kNarrowest = 30;

// Some routers take a prefix's first and last addresses for broadcasts.
bool is_inside(Prefix prefix, Ipv4 address) { return prefix.first < address && address < prefix.last(); }

template <class T>
T or_throw(const Result<T>& result) {
  if (!result) throw std::invalid_argument(result.error().message);
  return *result;
}

Ipv4 address_in(const json& value) { return or_throw(parse_ipv4(value.get<std::string>())); }

}  // namespace

Result<AddressPlan> AddressPlan::decode(std::string_view text) {
  AddressPlan plan;
  if (text.empty()) return plan;
  try {
    json object = stored_json::parse(text);
    if (stored_json::take(object, "format") != kFormat) throw std::invalid_argument("its format is unknown");
    if (object.contains("prefix")) {
      const Prefix prefix = or_throw(parse_prefix(stored_json::take(object, "prefix").get<std::string>()));
      if (!plan.set_prefix(prefix, {})) throw std::invalid_argument("its prefix is not one for VMs");
    }
    for (const json& run : stored_json::take(object, "used")) {
      const Ipv4 first = address_in(run.at(0));
      const Ipv4 last = address_in(run.at(1));
      if (last < first || (!plan.used_.empty() && first <= plan.used_.rbegin()->second))
        throw std::invalid_argument("its runs are out of order");
      plan.used_[first] = last;
    }
    const json vms = stored_json::take(object, "vms");
    for (const auto& [id, address] : vms.items()) {
      plan.addresses_[VmId{from_hex(id)}] = address_in(address);
      if (!plan.is_used(address_in(address)))
        throw std::invalid_argument("a VM has an address that was never given");
    }
    plan.era_ = {stored_json::take_or(object, "era", plan.era_.value)};
    plan.unknown_ = stored_json::to_unknown(object);
    return plan;
  } catch (const std::exception& error) {
    return fail(Errc::corrupt, "the plan of VMs' addresses cannot be read: {}", error.what());
  }
}

std::string AddressPlan::encode() const {
  json known{{"format", kFormat}, {"era", era_.value}, {"used", json::array()}, {"vms", json::object()}};
  if (prefix_) known["prefix"] = to_text(*prefix_);
  for (const auto& [first, last] : used_)
    known["used"].push_back(json::array({to_text(first), to_text(last)}));
  for (const auto& [vm, address] : addresses_) known["vms"][to_hex(vm.value)] = to_text(address);
  return stored_json::join(known, stored_json::from_unknown(unknown_));
}

Result<> AddressPlan::set_prefix(Prefix prefix, const ClusterAddresses& cluster) {
  if (prefix.length < kWidest || prefix.length > kNarrowest)
    return fail(Errc::invalid, "the VMs' prefix must have a length from {} to {}", kWidest, kNarrowest);
  if (const std::string_view kind = why_special(prefix); !kind.empty())
    return fail(Errc::invalid, "{} is {}, so VMs cannot have it", to_text(prefix), kind);
  if (const auto host = cluster.lower_bound(prefix.first); host != cluster.end() && prefix.contains(*host))
    return fail(Errc::conflict, "{} holds {}, which is a host's or etcd's", to_text(prefix), to_text(*host));
  for (const auto& [vm, address] : addresses_) {
    if (!is_inside(prefix, address))
      return fail(Errc::conflict, "a VM has {}, which {} could not give", to_text(address), to_text(prefix));
  }
  prefix_ = prefix;
  return {};
}

Result<Ipv4> AddressPlan::give(VmId vm, std::optional<Ipv4> wanted, const ClusterAddresses& cluster) {
  if (const auto own = addresses_.find(vm); own != addresses_.end()) {
    if (wanted.value_or(own->second) == own->second) return own->second;
    return fail(Errc::conflict, "the VM already has the address {}", to_text(own->second));
  }
  if (!prefix_)
    return fail(Errc::conflict, "the cluster has no prefix for VMs' addresses: see `keel network set`");
  if (addresses_.size() >= kMostVms)
    return fail(Errc::too_large, "{} VMs at most may have addresses", kMostVms);
  const std::optional<Ipv4> address = wanted ? wanted : first_unused(cluster);
  if (!address) {
    return fail(Errc::busy,
                "each address of {} has been given once: widen the prefix, or name a free address",
                to_text(*prefix_));
  }
  if (!is_inside(*prefix_, *address)) {
    return fail(Errc::invalid, "{} is not between {} and {}", to_text(*address), to_text(prefix_->first + 1),
                to_text(prefix_->last() - 1));
  }
  if (cluster.contains(*address)) return fail(Errc::conflict, "{} is a host's or etcd's", to_text(*address));
  if (std::ranges::any_of(addresses_, [&](const auto& each) { return each.second == *address; }))
    return fail(Errc::conflict, "another VM has the address {}", to_text(*address));
  if (wanted && used_.size() >= kMostRuns && !is_used(*address))
    return fail(Errc::too_large, "the used addresses are too scattered: take the next one in their place");
  note_used(*address);
  return addresses_[vm] = *address;
}

void AddressPlan::follow(const std::map<VmId, Ipv4>& live) {
  std::erase_if(addresses_, [&](const auto& each) { return !live.contains(each.first); });
  for (const auto& [vm, address] : live) {
    if (address != 0) note_used(addresses_[vm] = address);
  }
}

Result<> AddressPlan::resume_from(Ipv4 first, Era present) {
  if (!prefix_ || !is_inside(*prefix_, first))
    return fail(Errc::invalid, "{} is not an address of the prefix", to_text(first));
  for (Ipv4 address = prefix_->first + 1; address < first; ++address) note_used(address);
  era_ = present;
  return {};
}

std::optional<Ipv4> AddressPlan::first_unused(const ClusterAddresses& cluster) const {
  for (uint64_t next = prefix_->first + 1; next < prefix_->last();) {
    const auto address = static_cast<Ipv4>(next);
    if (!is_used(address) && !cluster.contains(address)) return address;
    next = uint64_t{is_used(address) ? std::prev(used_.upper_bound(address))->second : address} + 1;
  }
  return std::nullopt;
}

bool AddressPlan::is_used(Ipv4 address) const {
  const auto after = used_.upper_bound(address);
  return after != used_.begin() && address <= std::prev(after)->second;
}

void AddressPlan::note_used(Ipv4 address) {
  if (is_used(address)) return;
  const auto after = used_.extract(address + 1);
  const Ipv4 first = is_used(address - 1) ? std::prev(used_.upper_bound(address))->first : address;
  used_[first] = after ? after.mapped() : address;
}

}  // namespace keel::network
