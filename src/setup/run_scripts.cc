#include "setup/run_scripts.h"

#include <boost/algorithm/string/replace.hpp>

namespace keel::cluster {
namespace {

constexpr std::string_view kPreamble = R"sh(#!/bin/sh
# Written by `keel init`.
set -eu
umask 077
cd "$(dirname "$0")"
)sh";

// With this timing, an election is over about when the shortest lease of a host that died with the leader
// ends.
constexpr std::string_view kEtcd = R"sh(export GOMAXPROCS=4 NO_PROXY='*' KEEL_GATE_MEMBERS="$PWD/members"
ca=$PWD/ca.pem certificate=$PWD/certificate.pem key=$PWD/key.pem
used=$PWD/marks/used
# etcd puts its sockets in the working folder. Everybody reaches it through the gate, and each ends with the other.
mkdir -p {state}
cd {state}
# etcd would start as new unless a peer answers at that moment, and then vote as if it had promised nothing.
if [ -e "$used" ] && [ ! -d {data}/member/wal ] && [ "${{1-}} ${{2-}}" != "--initial-cluster-state existing" ]; then
  echo "{name} has lost its data. Mount its volume, or see the runbook: Replacing a lease store member" >&2
  exit 1
fi
if [ -d "${{used%/*}}" ] && [ ! -e "$used" ]; then
  {{ until [ -d {data}/member/wal ]; do kill -0 $$; sleep 0.05; done; sync {data}/member {data} .; touch "$used"; sync "${{used%/*}}"; }} &
fi
# etcd calls the other members through the gate too, and has no key with which to go around it. Only in a store
# that was made by 0.4.0 or earlier does it keep one, until `gate-calls` has run.
if [ ! -d {data}/member/wal ]; then
  mkdir -p {data}
  case "$*" in *=https://*) rm -f {data}/{no_key} ;; *) touch {data}/{no_key} ;; esac
  rm -f '{peer}'
fi
if [ -e {data}/{no_key} ]; then
  export KEEL_ETCD_HAS_NO_KEY=1 SSL_CERT_FILE=/dev/null SSL_CERT_DIR=/dev/null
else
  set -- --peer-trusted-ca-file "$ca" --peer-cert-file "$certificate" --peer-key-file "$key" "$@"
fi
rm -f etcd-$$:0 etcd-$$:1
{{ keeld etcd-gate --listen {client} --etcd-socket etcd-$$:0 --etcd-pid $$ --state-dir "$PWD" \
  --peer-listen {listeners} --peer-socket etcd-$$:1 \
  --ca "$ca" --cert "$certificate" --key "$key" || kill -KILL $$; }} &
# A member that joins asks the others only once. The gate opens this socket after theirs.
case "$*" in *=unix://*) until [ -S '{peer}' ]; do sleep 0.01; done ;; esac
exec etcd --name {name} --data-dir {data} \
  --listen-client-urls unix://etcd-$$:0 --listen-peer-urls unix://etcd-$$:1 \
  --advertise-client-urls https://{client} \
  --initial-advertise-peer-urls unix://{peer} \
  --initial-cluster {members} \
  --initial-cluster-token {cluster} \
  --heartbeat-interval 15 --election-timeout 150 --pre-vote \
  --auto-compaction-mode periodic --auto-compaction-retention 10m --snapshot-count 10000 \
  --enable-grpc-gateway=false --logger zap \
  "$@"
)sh";

// The token makes a new cluster, which is how hosts know that its records are old. It must be the same for
// every member, and differ for each restore, even from one snapshot.
constexpr std::string_view kEtcdRestore = R"sh(if [ $# -ne 2 ] || [ -z "$2" ] || [ "${{1#/}}" = "$1" ]; then
  echo "usage: restore /FULL/PATH/OF/SNAPSHOT LABEL, with a label that no restore has had before" >&2
  exit 2
fi
data={data}
if [ -e "$data.before-$2" ]; then
  echo "{name} has been restored with the label $2 before" >&2
  exit 1
fi
rm -rf "$data.restoring"
# etcd 3.4 has no etcdutl, and from 3.6 on etcdctl cannot restore.
tool=$(command -v etcdutl || echo etcdctl)
"$tool" snapshot restore "$1" --name {name} --data-dir "$data.restoring" \
  --initial-advertise-peer-urls unix://{peer} --initial-cluster {members} --initial-cluster-token "{cluster}-$2"
touch "$data.restoring/{no_key}"
mkdir -p "$data"
mv "$data" "$data.before-$2"
mv "$data.restoring" "$data"
)sh";

constexpr std::string_view kEtcdRejoin = R"sh(if [ -e {data}/member/wal ]; then
  echo "{name} still has its data: start it with ./run" >&2
  exit 1
fi
# etcd ends before it has a log if the members change as it starts, as when two rejoin. This is then run again.
rm -rf {data}/member
member() {{
  ETCDCTL_API=3 etcdctl --endpoints https://{others} \
    --cacert ca.pem --cert certificate.pem --key key.pem --command-timeout 1s member "$@"
}}
replace() {{
  members=$(member list) || return
  # Until `gate-calls` has run, the others may be unable to call a socket.
  case $members in *unix://*) url=unix://{peer} ;; *) url=https://{peer} ;; esac
  old=$(echo "$members" | grep -F -e ', {name},' -e '://{peer},' | cut -d, -f1)
  {{ [ -z "$old" ] || member remove "$old"; }} && added=$(member add {name} --peer-urls "$url")
}}
until replace; do sleep 0.5; done
# etcd wants the members as they are now, and another that was lost may have yet to rejoin.
now=$(echo "$added" | sed -n 's/^ETCD_INITIAL_CLUSTER="\(.*\)"$/\1/p')
exec ./run --initial-cluster-state existing --initial-cluster "$now" --initial-advertise-peer-urls "$url" "$@"
)sh";

// Each step can be repeated, and a crash between two leaves a member that works: until the mark, etcd can
// call either kind of URL.
constexpr std::string_view kEtcdGateCalls =
    R"sh(keeld check-gates --ca ca.pem --cert certificate.pem --key key.pem{clients}
here() {{
  ETCDCTL_API=3 etcdctl --endpoints https://{client} --cacert ca.pem --cert certificate.pem --key key.pem "$@"
}}
here del /keel-gate > /dev/null  # After a write, this member's list is up to date.
listed=$(here member list)
echo "$listed" | while IFS=', ' read -r id _ name url _; do
  if ! grep -qxF "${{url#*://}}" members; then
    echo "etcd has the member $id ($name $url), which the cluster's file does not: add it there, or remove it" >&2
    exit 1
  fi
  case $url in https://*) here member update "$id" --peer-urls "unix://${{url#*://}}" ;; esac
done
# Without its key, a member that lost these changes in a crash could not ask for them. Its log records that they
# are committed along with the next write, and has synced that by the end of the one after.
here del /keel-gate > /dev/null
here del /keel-gate > /dev/null
touch {data}/{no_key}
sync {data}
echo "From its next start, {name} calls the other members only through its gate."
)sh";

// In a member's data folder, so that it is copied and put back with the membership that it describes.
constexpr std::string_view kNoKeyMark = "no-key";

std::string quoted(const std::filesystem::path& path) {
  return "'" + boost::replace_all_copy(path.string(), "'", R"('\'')") + "'";
}

std::string peer_list(const ClusterSpec& spec) {
  std::vector<std::string> members;
  members.reserve(spec.lease_members.size());
  for (const LeaseMemberSpec& each : spec.lease_members) {
    members.push_back(fmt::format("{}=unix://{}", each.name, each.peer));
  }
  return fmt::to_string(fmt::join(members, ","));
}

}  // namespace

std::string host_script() {
  return fmt::format("{}exec keeld --config keeld.toml --supervise \"$@\"\n", kPreamble);
}

std::string bank_script(const Address& address, const std::filesystem::path& data) {
  return fmt::format(
      "{}exec keel-bank serve --data {} --listen {} --ca ca.pem --cert certificate.pem --key key.pem "
      "\"$@\"\n",
      kPreamble, quoted(data), address);
}

std::string etcd_script(const ClusterSpec& spec, const LeaseMemberSpec& member,
                        const std::filesystem::path& data) {
  using namespace fmt::literals;
  return std::string(kPreamble) +
         fmt::format(kEtcd, "name"_a = member.name, "data"_a = quoted(data.filename()),
                     "client"_a = member.client, "listeners"_a = fmt::join(member.listeners, ","),
                     "peer"_a = member.peer, "members"_a = peer_list(spec), "cluster"_a = spec.name,
                     "state"_a = quoted(data.has_parent_path() ? data.parent_path() : "."),
                     "no_key"_a = kNoKeyMark);
}

std::string etcd_restore_script(const ClusterSpec& spec, const LeaseMemberSpec& member,
                                const std::filesystem::path& data) {
  using namespace fmt::literals;
  return std::string(kPreamble) + fmt::format(kEtcdRestore, "name"_a = member.name, "data"_a = quoted(data),
                                              "peer"_a = member.peer, "members"_a = peer_list(spec),
                                              "cluster"_a = spec.name, "no_key"_a = kNoKeyMark);
}

std::string etcd_gate_calls_script(const ClusterSpec& spec, const LeaseMemberSpec& member,
                                   const std::filesystem::path& data) {
  std::string clients;
  for (const LeaseMemberSpec& each : spec.lease_members) clients += fmt::format(" '{}'", each.client);
  using namespace fmt::literals;
  return std::string(kPreamble) + fmt::format(kEtcdGateCalls, "name"_a = member.name, "data"_a = quoted(data),
                                              "client"_a = member.client, "clients"_a = clients,
                                              "no_key"_a = kNoKeyMark);
}

std::string etcd_members_file(const ClusterSpec& spec, const LeaseMemberSpec& member) {
  std::string others;
  for (const LeaseMemberSpec& each : spec.lease_members) {
    if (each.name != member.name) others += fmt::format("{}\n", each.peer);
  }
  return fmt::format("{}{}\n", others,
                     member.peer);  // Its own comes last, since `run` waits for that socket.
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
