#include "cluster/run_scripts.h"

#include <boost/algorithm/string/replace.hpp>

#include "net/certificates.h"

namespace keel::cluster {
namespace {

constexpr std::string_view kPreamble = R"sh(#!/bin/sh
# Written by `keel init`.
set -eu
umask 077
cd "$(dirname "$0")"
)sh";

// With etcd's default timing, an election alone can use up most of a failover's three seconds.
constexpr std::string_view kEtcd = R"sh(export GOMAXPROCS=4
exec etcd --name {name} --data-dir {data} \
  --listen-client-urls https://{client} --advertise-client-urls https://{client} \
  --listen-peer-urls https://{listeners} \
  --initial-advertise-peer-urls https://{peer} \
  --initial-cluster {members} \
  --initial-cluster-token {cluster} \
  --heartbeat-interval 50 --election-timeout 500 --pre-vote \
  --auto-compaction-mode periodic --auto-compaction-retention 10m --snapshot-count 10000 \
  --enable-grpc-gateway=false --logger zap \
  --client-cert-auth --client-cert-allowed-hostname {user_name} \
  --trusted-ca-file ca.pem --cert-file certificate.pem --key-file key.pem \
  --peer-client-cert-auth --peer-cert-allowed-hostname {peer_name} \
  --peer-trusted-ca-file ca.pem --peer-cert-file certificate.pem --peer-key-file key.pem \
  "$@"
)sh";

constexpr std::string_view kEtcdRejoin = R"sh(if [ -e {data}/member ]; then
  echo "{name} still has its data: start it with ./run" >&2
  exit 1
fi
member() {{
  ETCDCTL_API=3 etcdctl --endpoints https://{others} \
    --cacert ca.pem --cert certificate.pem --key key.pem --command-timeout 1s member "$@"
}}
replace() {{
  members=$(member list) || return
  old=$(echo "$members" | grep -F ', https://{peer},' | cut -d, -f1)
  {{ [ -z "$old" ] || member remove "$old"; }} && member add {name} --peer-urls https://{peer}
}}
until replace; do sleep 0.5; done
exec ./run --initial-cluster-state existing "$@"
)sh";

std::string quoted(const std::filesystem::path& path) {
  return "'" + boost::replace_all_copy(path.string(), "'", R"('\'')") + "'";
}

}  // namespace

std::string host_script() { return fmt::format("{}exec keeld --config keeld.toml \"$@\"\n", kPreamble); }

std::string bank_script(const Address& address, const std::filesystem::path& data) {
  return fmt::format(
      "{}exec keel-bank serve --data {} --listen {} --ca ca.pem --cert certificate.pem --key key.pem "
      "\"$@\"\n",
      kPreamble, quoted(data), address);
}

std::string etcd_script(const ClusterSpec& spec, const LeaseMemberSpec& member,
                        const std::filesystem::path& data) {
  std::vector<std::string> members;
  members.reserve(spec.lease_members.size());
  for (const LeaseMemberSpec& each : spec.lease_members) {
    members.push_back(fmt::format("{}=https://{}", each.name, each.peer));
  }
  using namespace fmt::literals;
  return std::string(kPreamble) +
         fmt::format(kEtcd, "name"_a = member.name, "data"_a = quoted(data), "client"_a = member.client,
                     "listeners"_a = fmt::join(member.listeners, ",https://"), "peer"_a = member.peer,
                     "members"_a = fmt::join(members, ","), "cluster"_a = spec.name,
                     "user_name"_a = kEtcdUserName, "peer_name"_a = kEtcdPeerName);
}

std::string etcd_rejoin_script(const ClusterSpec& spec, const LeaseMemberSpec& member,
                               const std::filesystem::path& data) {
  std::vector<Address> others;
  for (const LeaseMemberSpec& each : spec.lease_members) {
    if (each.name != member.name) others.push_back(each.client);
  }
  using namespace fmt::literals;
  return std::string(kPreamble) + fmt::format(kEtcdRejoin, "name"_a = member.name, "data"_a = quoted(data),
                                              "others"_a = fmt::join(others, ",https://"),
                                              "peer"_a = member.peer);
}

}  // namespace keel::cluster
