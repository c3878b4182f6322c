#include "protocol/node/burials.h"

namespace keel {
namespace {

constexpr Duration kPatience = 2s;

}  // namespace

void Burials::await(VmRecord tombstone, Callback<> done) {
  // With fewer members its guest never ran.
  if (tombstone.members.size() < kReplicas) return done({});
  ask({std::move(tombstone), context_.now() + kPatience, std::move(done)});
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
  const size_t cleared = std::ranges::count_if(tombstone.members, [&](const Member& member) {
    const auto report = reports.find(member.host);
    if (report == reports.end())
      return late && std::ranges::count(context_.ports.network.hosts(), member.host) == 0;
    return std::ranges::count(report->second.replicas, tombstone.id, &ReplicaStatus::vm) == 0;
  });
  if (2 * cleared > tombstone.members.size()) return burial.done({});
  if (!late) return ask_again_.push_back(std::move(burial));
  burial.done(fail(
      Errc::unavailable,
      "the deleted VM named {} may still run on {}: wait for those hosts, remove them, or use another name",
      tombstone.name, host_list(tombstone.members)));
}

}  // namespace keel
