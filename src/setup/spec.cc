#include "setup/spec.h"

#include <boost/asio/ip/address.hpp>
#include <set>

#include "protocol/records/record.h"

namespace keel::cluster {
namespace {

constexpr uint16_t kEtcdClientPort = 2379;
constexpr uint16_t kEtcdPeerPort = 2380;

// Refuses a name or a port that two servers would share.
class ServerReader {
 public:
  std::string name(const TomlTable& in) {
    std::string name = in.name("name");
    if (!names_.insert(name).second) in.reject("name", "is already the name of another server");
    return name;
  }

  std::string site(const TomlTable& in) {
    if (!has_sites_.has_value()) has_sites_ = in.has("site");
    if (has_sites_ != in.has("site"))
      in.reject("site", "must be given for every host and lease member, or for none");
    return in.has("site") ? in.name("site") : "";
  }

  Address address(const TomlTable& in, std::string_view port_key, uint32_t default_port) {
    Address address{in.get<std::string>("address"),
                    static_cast<uint16_t>(in.within<uint32_t>(port_key, 1, UINT16_MAX, default_port))};
    if (!is_own_ip(address.host)) {
      in.reject("address", "must be an IP address that other machines can reach, without a port");
    } else if (!addresses_.insert(address).second) {
      in.reject("address", fmt::format("gives {} to two servers; set another {}", address, port_key));
    }
    return address;
  }

 private:
  // etcd listens on nothing else.
  static bool is_own_ip(const std::string& text) {
    boost::system::error_code error;
    return !boost::asio::ip::make_address(text, error).is_unspecified() && !error;
  }

  std::set<std::string> names_{kBankName};
  std::set<Address> addresses_;
  std::optional<bool> has_sites_;
};

void check_shape(const ClusterSpec& spec, const TomlTable& in) {
  std::set<std::pair<std::string, std::string>> racks;
  for (const HostSpec& host : spec.hosts) racks.emplace(host.site, host.rack);
  if (racks.size() < kReplicas) in.reject("host", "must list hosts on at least three racks");

  racks.clear();
  for (const LeaseMemberSpec& member : spec.lease_members) racks.emplace(member.site, member.rack);
  size_t members = spec.lease_members.size();
  if (members % 2 == 0 || members > 5) in.reject("lease_member", "must list 5, 3 or 1 members");
  if (racks.size() != members) in.reject("lease_member", "must put each member on a rack of its own");
}

ClusterSpec read_spec(const TomlTable& in) {
  ClusterSpec spec{.name = in.name("name"), .state_dir = in.get<std::filesystem::path>("state_dir", {})};
  ServerReader read;
  for (const TomlTable& host : in.tables("host")) {
    spec.hosts.push_back({read.name(host), host.name("rack"), read.address(host, "peer_port", kPeerPort),
                          read.address(host, "api_port", kApiPort), read.site(host)});
    if (host.has("gateway_port"))
      spec.hosts.back().gateway = read.address(host, "gateway_port", kGatewayPort);
  }
  for (const TomlTable& member : in.tables("lease_member")) {
    Address peer = read.address(member, "peer_port", kEtcdPeerPort);
    spec.lease_members.push_back({read.name(member),
                                  member.name("rack"),
                                  read.address(member, "client_port", kEtcdClientPort),
                                  peer,
                                  {peer},
                                  read.site(member)});
  }
  check_shape(spec, in);

  if (in.has("bank") ? in.has("outlet") : !in.has("outlet") && !in.has("outlets"))
    in.reject("bank", "or [outlet] must be given, and not both");
  if (in.has("bank")) {
    spec.bank = read.address(in.table("bank"), "port", kBankPort);
    spec.shared.outlets[kDefaultOutlet].addresses = {*spec.bank};
  }
  read_outlets(in, spec.shared);
  read_tuning(in, spec.shared);
  read_gateway_certificate(in, spec.shared);
  return spec;
}

}  // namespace

Result<ClusterSpec> load_cluster_spec(const std::filesystem::path& file) {
  return read_toml(file, read_spec);
}

}  // namespace keel::cluster
