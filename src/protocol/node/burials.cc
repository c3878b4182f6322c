#include "protocol/node/burials.h"

#include "protocol/records/quorum.h"

namespace keel {
namespace {

constexpr Duration kPatience = 2s;

}  // namespace

void Burials::await(const VmRecord& tombstone, Callback<> done) {
  // With fewer members its guest never ran.
  if (tombstone.members.size() < kReplicas) return done({});
  // A life that begins later reads the tombstone before it votes.
  context_.leases.check(tombstone.hosts(),
                        life_.guard([this, tombstone, done = std::move(done)](const Result<>& read) {
                          read ? ask({tombstone, context_.now() + kPatience, done}) : done(read);
                        }));
}

void Burials::tick() {
  for (Burial& burial : std::exchange(ask_again_, {})) ask(std::move(burial));
}

void Burials::ask(Burial burial) {
  const VmRecord tombstone = burial.tombstone;
  context_.directory.announce(tombstone, tombstone);
  surveys_.start(tombstone.hosts(), tombstone.name, timing::kRetry * 3,
                 [this, burial = std::move(burial)](const auto& reports) { judge(burial, reports); });
}

void Burials::judge(Burial burial, const std::map<HostId, HostReport>& reports) {
  const VmRecord& tombstone = burial.tombstone;
  // By then the network has had time to look up any host that it did not know.
  const bool late = context_.now() >= burial.give_up_at;
  const auto removed = [&](const HostId& host) {
    return late && std::ranges::count(context_.ports.network.hosts(), host) == 0;
  };
  const auto may_hold = [&](const HostId& host) {
    const auto found = reports.find(host);
    if (found == reports.end()) return !removed(host);
    // Another life of the holder's host may be a clone, beside which the holder still runs.
    return std::ranges::count(found->second.vms, tombstone.id, &VmStatus::id) > 0 ||
           (host == tombstone.holder && found->second.life != tombstone.holder_life);
  };
  const auto standing = [&](const Member& member) {
    const auto found = reports.find(member.host);
    if (found == reports.end()) return removed(member.host) ? Standing::trusted : Standing::absent;
    const HostReport& report = found->second;
    if (std::ranges::count(report.replicas, tombstone.id, &ReplicaStatus::vm) > 0) return Standing::absent;
    // Otherwise it may be one of two machines under that name, and the other may still have the replica.
    const bool sure = report.life >= context_.peers[member.host].life &&
                      std::ranges::count(report.dropped, member.replica) > 0;
    return sure ? Standing::trusted : Standing::suspect;
  };
  if (!burial.leases_end && is_quorum(tombstone.members, standing))
    burial.leases_end = context_.now() + timing::on_slowest_clock(timing::kLongestLease);
  if (burial.leases_end &&
      (context_.now() >= *burial.leases_end || std::ranges::none_of(tombstone.hosts(), may_hold)))
    return burial.done({});
  if (!late || burial.leases_end) return ask_again_.push_back(std::move(burial));
  burial.done(fail(
      Errc::unavailable,
      "the deleted VM named {} may still run on {}: wait for those hosts, remove them, or use another name",
      tombstone.name, host_list(tombstone.members)));
}

}  // namespace keel
