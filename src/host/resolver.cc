#include "host/resolver.h"

#include <arpa/inet.h>
#include <ifaddrs.h>

namespace keel::host {
namespace {

using network::Ipv4;

constexpr Duration kRenewEvery = 10s;

}  // namespace

network::ClusterAddresses interface_addresses() {
  network::ClusterAddresses addresses;
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return addresses;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET) continue;
    const Ipv4 address = ntohl(reinterpret_cast<const sockaddr_in*>(each->ifa_addr)->sin_addr.s_addr);
    if (!network::is_special(address)) addresses.insert(address);
  }
  ::freeifaddrs(first);
  return addresses;
}

HostResolver::HostResolver(Executor core, Executor background, const AddressBook& hosts,
                           std::vector<Address> servers)
    : core_(std::move(core)),
      background_(std::move(background)),
      hosts_(hosts),
      servers_(std::move(servers)),
      timer_(core_) {
  renew();
}

void HostResolver::look_up(const std::string& name, Callback<std::vector<Ipv4>> done) {
  const auto lookup = lookups_.emplace(lookups_.end());
  const auto answer = [this, lookup, name,
                       done = std::move(done)](const Result<NameLookup::Addresses>& found) {
    lookups_.erase(lookup);
    if (!found) return done(pass_on(found));
    std::vector<Ipv4> addresses;
    for (const boost::asio::ip::address& address : *found) {
      if (address.is_v4()) addresses.push_back(address.to_v4().to_uint());
    }
    if (addresses.empty()) return done(fail(Errc::not_found, "{} has no IPv4 address", name));
    done(std::move(addresses));
  };
  lookup->emplace(core_, name, life_.guard(answer));
}

void HostResolver::note_hosts() {
  for (const auto& [name, host] : hosts_.records()) {
    cluster_.insert(host.addresses.begin(), host.addresses.end());
    for (const std::string& text : {host.peer_address, host.api_address}) {
      if (const Result<Address> address = parse_address(text)) note(address->host);
    }
  }
}

void HostResolver::note(const std::string& host) {
  if (const Result<Ipv4> literal = network::parse_ipv4(host)) return void(cluster_.insert(*literal));
  if (!sought_.insert(host).second) return;
  look_up(host, [this, host](const Result<std::vector<Ipv4>>& found) {
    sought_.erase(host);
    if (found) cluster_.insert(found->begin(), found->end());
  });
}

void HostResolver::renew() {
  note_hosts();
  for (const Address& server : servers_) note(server.host);
  auto add = life_.guard([this](network::ClusterAddresses own) { cluster_.merge(own); });
  run_soon(background_, [core = core_, add] { run_soon(core, std::bind_front(add, interface_addresses())); });
  timer_.after(kRenewEvery, [this] { renew(); });
}

}  // namespace keel::host
