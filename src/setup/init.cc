#include "setup/init.h"

#include <boost/asio/ip/address.hpp>

#include "config/profile.h"
#include "net/certificates.h"
#include "protocol/limits.h"
#include "setup/files.h"
#include "setup/run_scripts.h"

namespace keel::cluster {
namespace {

namespace fs = std::filesystem;

Result<Credentials> load_authority(const fs::path& directory) {
  TlsFiles files = tls_files(directory / kAuthorityFolder);
  return Credentials::load(files.certificate, files.key);
}

Result<Credentials> load_or_make_authority(const std::string& name, const fs::path& directory) {
  TlsFiles files = tls_files(directory / kAuthorityFolder);
  // A new authority would lock the operator out of servers that trust the old one.
  if (exists(files.certificate) || exists(tls_files(directory).ca)) return load_authority(directory);
  KEEL_TRY(make_directory(directory / kAuthorityFolder));
  auto authority = make_authority(name);
  if (authority) KEEL_TRY(authority->save(files.certificate, files.key));
  return authority;
}

Result<> certify(const Credentials& authority, const fs::path& folder, const Identity& identity,
                 const std::vector<std::string>& addresses = {}) {
  TlsFiles files = tls_files(folder);
  KEEL_TRY(make_directory(folder));
  KEEL_TRY(replace_file(files.ca, authority.certificate));
  return issue_certificate(authority, identity, addresses).and_then([&](const Credentials& issued) {
    return issued.save(files.certificate, files.key);
  });
}

Result<> write_profile(const Credentials& authority, const fs::path& folder, const Identity& identity,
                       const std::map<HostId, Address>& hosts) {
  KEEL_TRY(certify(authority, folder, identity));
  return replace_file(folder / kProfileFile, to_toml(Profile{hosts, tls_files({})}));
}

Result<> write_script(const fs::path& file, const std::string& text) {
  KEEL_TRY(replace_file(file, text));
  permissions(file, fs::perms::owner_all);
  return {};
}

class ServerWriter {
 public:
  ServerWriter(const ClusterSpec& spec, const Credentials& authority, const fs::path& directory)
      : spec_(spec), authority_(authority), servers_(directory / kServersFolder) {}

  Result<> host(const HostSpec& host, const std::string& server) const {
    HostConfig config = spec_.shared;
    config.name = {host.name};
    config.site = host.site;
    config.rack = host.rack;
    config.data_dir = state(server) / "data";
    config.log_dir = state(server) / "log";
    config.peer_address = host.peer;
    config.api_address = host.api;
    config.gateway_address = host.gateway;
    config.tls = tls_files({});
    for (const LeaseMemberSpec& member : spec_.lease_members) {
      config.lease_store.push_back(member.client);
      if (!member.site.empty()) config.lease_store_sites.push_back(member.site);
    }

    fs::path folder = servers_ / server;
    KEEL_TRY(certify(authority_, folder, {host.name, Role::host}, {host.api.host}));
    KEEL_TRY(replace_file(folder / kHostConfigFile, to_toml(config)));
    return write_script(folder / "run", host_script());
  }

  Result<> lease_member(const LeaseMemberSpec& member) const {
    std::vector<std::string> addresses{member.client.host};
    if (member.peer.host != member.client.host) addresses.push_back(member.peer.host);
    // etcd wants a peer's certificate to name the address that it calls from, and picks that itself.
    if (boost::asio::ip::make_address(member.client.host).is_loopback()) addresses.emplace_back("127.0.0.1");

    fs::path folder = servers_ / member.name;
    fs::path data = state(member.name) / "data";
    KEEL_TRY(certify(authority_, folder, {member.name, Role::etcd}, addresses));
    // The mark that `run` leaves here is of use only if it can outlast the data.
    if (!spec_.state_dir.empty()) KEEL_TRY(make_directory(folder / "marks"));
    KEEL_TRY(write_script(folder / "run", etcd_script(spec_, member, data)));
    KEEL_TRY(replace_file(folder / "members", etcd_members_file(spec_, member)));
    KEEL_TRY(write_script(folder / "gate-calls", etcd_gate_calls_script(spec_, member, data)));
    KEEL_TRY(write_script(folder / "restore", etcd_restore_script(spec_, member, data)));
    return write_script(folder / "rejoin", etcd_rejoin_script(spec_, member, data));
  }

  Result<> bank(const Address& address) const {
    fs::path folder = servers_ / kBankName;
    KEEL_TRY(certify(authority_, folder, {kBankName, Role::bank}, {address.host}));
    return write_script(folder / "run", bank_script(address, state(kBankName) / "data"));
  }

 private:
  fs::path state(const std::string& name) const {
    return spec_.state_dir.empty() ? fs::path() : spec_.state_dir / name;
  }

  const ClusterSpec& spec_;
  const Credentials& authority_;
  fs::path servers_;
};

}  // namespace

TlsFiles tls_files(const fs::path& folder) {
  return {folder / "ca.pem", folder / "certificate.pem", folder / "key.pem"};
}

Result<> write_cluster(const ClusterSpec& spec, const fs::path& directory) {
  KEEL_TRY(make_directory(directory));
  auto authority = load_or_make_authority(spec.name, directory);
  if (!authority) return pass_on(authority);

  ServerWriter write(spec, *authority, directory);
  std::map<HostId, Address> hosts;
  for (const HostSpec& host : spec.hosts) {
    KEEL_TRY(write.host(host, host.name));
    hosts[{host.name}] = host.api;
  }
  for (const LeaseMemberSpec& member : spec.lease_members) KEEL_TRY(write.lease_member(member));
  if (spec.bank) KEEL_TRY(write.bank(*spec.bank));
  return write_profile(*authority, directory, {"operator", Role::operator_}, hosts);
}

Result<> write_host(const ClusterSpec& spec, const HostSpec& host, const fs::path& directory,
                    const std::string& server) {
  return load_authority(directory).and_then([&](const Credentials& authority) {
    return ServerWriter(spec, authority, directory).host(host, server);
  });
}

Result<fs::path> issue_profile(const fs::path& directory, const Identity& identity) {
  if (!limits::valid_name(identity.name)) return fail(Errc::invalid, "a name is {}", limits::kNameRule);
  for (const std::string& vm : identity.vms) {
    if (vm != kEveryVm && !limits::valid_name(vm)) {
      return fail(Errc::invalid, "a VM's name is {}", limits::kNameRule);
    }
  }
  auto authority = load_authority(directory);
  if (!authority) return pass_on(authority);
  auto profile = load_profile(directory / kProfileFile);
  if (!profile) return pass_on(profile);

  fs::path folder = directory / kClientsFolder / identity.name;
  KEEL_TRY(write_profile(*authority, folder, identity, profile->hosts));
  return folder / kProfileFile;
}

}  // namespace keel::cluster
