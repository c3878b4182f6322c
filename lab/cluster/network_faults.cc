// A packet passes, in order: its receiver's rate (a queue on keel-rate), its sender's rate (a queue on lo),
// the relay, and the filter. Both queues come before the packet leaves its socket's account, so a rate holds
// senders back and loses nothing. The filter comes after that, so a sender cannot tell that it drops.
#include "cluster/network_faults.h"

#include <net/if.h>

#include "cluster/process.h"

namespace keel::cluster {
namespace {

constexpr int kLossScale = 1'000'000;

// Adding before deleting makes the deletion succeed whether or not the thing was there.
constexpr std::string_view kRemoveFilter = "add table ip keel\ndelete table ip keel\n";
constexpr std::string_view kRemoveDiversions = "qdisc replace dev lo clsact\nqdisc del dev lo clsact\n";
constexpr std::string_view kRemoveRates =
    "qdisc replace dev lo root handle 2: pfifo\nqdisc del dev lo root\n"
    "qdisc replace dev keel-rate root handle 2: pfifo\n";

Result<> feed(std::vector<std::string> arguments, std::string_view input) {
  return run({.arguments = std::move(arguments)}, input).map([](const std::string&) {});
}

std::string limit_rate(std::string_view device, std::string_view side, const std::string& subnet,
                       double mbit_s, int index) {
  double burst_bytes = std::max(16384.0, mbit_s * 1e6 / 8 * 0.002);  // Makes up for late timers.
  return fmt::format(
      "class add dev {0} parent 1: classid 1:{1:x} htb rate {2:.0f}bit burst {3:.0f} cburst {3:.0f} "
      "quantum 65536\n"
      "qdisc add dev {0} parent 1:{1:x} pfifo limit 10000\n"
      "filter add dev {0} parent 1: protocol ip prio 1 u32 match ip {4} {5} flowid 1:{1:x}\n",
      device, index, std::max(mbit_s * 1e6, 8.0), burst_bytes, side, subnet);
}

std::string divert(std::string_view hook, std::string_view selector, std::string_view device) {
  return fmt::format("filter add dev lo {} protocol ip prio 1 u32 {} action mirred egress redirect dev {}\n",
                     hook, selector, device);
}

void remove_devices() {
  if (if_nametoindex("keel-rate") == 0 && if_nametoindex("keel-delay") == 0) return;
  (void)feed({"tc", "-force", "-batch", "-"}, fmt::format("{}{}", kRemoveDiversions, kRemoveRates));
  (void)feed({"ip", "-force", "-batch", "-"}, "link del keel-rate\nlink del keel-delay\n");
}

bool delayed(const LinkEffects& link) { return link.delay + link.jitter > 0s; }

}  // namespace

// The network may outlive a cluster, even one that was killed, and hold another.
NetworkFaults::NetworkFaults(std::map<std::string, Subnet> subnets) : subnets_(std::move(subnets)) {
  (void)prepare_filter();
  remove_devices();
}

NetworkFaults::~NetworkFaults() {
  (void)install_filter("");
  relay_.reset();
  remove_devices();
}

Result<> NetworkFaults::prepare_filter() {
  if (!filter_prepared_) KEEL_TRY(feed({"nft", "-f", "-"}, kRemoveFilter));
  filter_prepared_ = true;
  return {};
}

Result<> NetworkFaults::prepare_rates() {
  if (!rates_prepared_)
    KEEL_TRY(feed({"ip", "-batch", "-"}, "link add keel-rate up txqlen 10000 type ifb\n"));
  rates_prepared_ = true;
  return {};
}

Result<> NetworkFaults::prepare_delays() {
  if (relay_) return {};
  // A packet that the relay puts back has lost its route, and looks as if it came from outside.
  KEEL_TRY(write_text("/proc/sys/net/ipv4/conf/lo/route_localnet", "1"));
  KEEL_TRY(write_text("/proc/sys/net/ipv4/conf/lo/accept_local", "1"));
  KEEL_TRY(write_text("/proc/sys/net/ipv4/conf/lo/rp_filter", "0"));
  KEEL_TRY(write_text("/proc/sys/net/ipv4/conf/all/rp_filter", "0"));
  KEEL_TRY(feed({"ip", "-batch", "-"},
                "link add keel-delay mtu 65535 type veth peer name keel-relay mtu 65535\n"
                "link set keel-delay up\nlink set keel-relay up\n"));
  return Relay::start("keel-relay").map([&](std::unique_ptr<Relay> relay) { relay_ = std::move(relay); });
}

Result<> NetworkFaults::separate(std::map<std::string, std::string> sites, Duration delay) {
  KEEL_TRY(prepare_delays());
  sites_ = std::move(sites);
  site_delay_ = delay;
  return apply({});
}

Result<> NetworkFaults::apply(const Effects& effects) {
  if (relay_) {
    std::vector<Relay::Delay> delays;
    for (const auto& [name, subnet] : subnets_) {
      const LinkEffects link = effects.on(name).link;
      delays.push_back({subnet, link.delay, link.jitter, sites_.contains(name) ? sites_.at(name) : ""});
    }
    relay_->set_delays(delays, site_delay_);
  }
  KEEL_TRY(install_queues(queue_commands(effects)));
  return install_filter(filter_rules(effects));
}

std::string NetworkFaults::subnet_set(const Names& servers) const {
  std::vector<std::string> subnets;
  for (const std::string& server : servers) subnets.push_back(subnets_.at(server).to_string());
  return fmt::format("{{ {} }}", fmt::join(subnets, ", "));
}

std::string NetworkFaults::filter_rules(const Effects& effects) const {
  std::string rules;
  Names crashed;
  for (const auto& [name, server] : effects.servers) {
    if (server.crashed) crashed.push_back(name);
    if (server.link.loss == 0) continue;
    auto lost = static_cast<int>(server.link.loss * kLossScale);
    std::string chance = lost < kLossScale ? fmt::format("numgen random mod {} < {}", kLossScale, lost) : "";
    rules += fmt::format("ip saddr {0} {1} drop\nip daddr {0} {1} drop\n", subnet_set({name}), chance);
  }
  if (!crashed.empty()) rules += fmt::format("ip saddr {0} drop\nip daddr {0} drop\n", subnet_set(crashed));
  for (const Cut& cut : effects.cuts) {
    rules += fmt::format("ip saddr {} ip daddr {} drop\n", subnet_set(cut.from), subnet_set(cut.to));
  }
  return rules;
}

std::string NetworkFaults::queue_commands(const Effects& effects) const {
  std::string commands;
  int limited = 0;
  for (const auto& [name, server] : effects.servers) {
    std::string subnet = subnets_.at(name).to_string();
    if (server.link.mbit_s > 0) {
      if (++limited == 1) {
        commands +=
            "qdisc replace dev lo root handle 1: htb direct_qlen 100000\n"
            "qdisc replace dev keel-rate root handle 1: htb\n";
      }
      commands += limit_rate("lo", "src", subnet, server.link.mbit_s, limited);
      commands += limit_rate("keel-rate", "dst", subnet, server.link.mbit_s, limited);
      commands += divert("egress", "match ip dst " + subnet, "keel-rate");
    }
    if (!delayed(server.link)) continue;
    for (std::string_view side : {"src", "dst"}) {
      commands +=
          divert("ingress", fmt::format("{} match ip {} {}", Relay::kNotRelayed, side, subnet), "keel-delay");
    }
  }
  return commands + site_diversions();
}

// A filter for each pair would be too many. So the relay also gets what stays within a site, and passes it on
// at once. Servers share a /24 (local_plan.h), which clients are not in.
std::string NetworkFaults::site_diversions() const {
  if (sites_.empty()) return {};
  std::string commands;
  for (const auto& [name, subnet] : subnets_) {
    if (sites_.contains(name)) continue;
    for (std::string_view side : {"src", "dst"}) {
      commands += fmt::format("filter add dev lo ingress protocol ip prio 1 u32 match ip {} {} flowid 1:1\n",
                              side, subnet.to_string());
    }
  }
  const std::string block = Subnet(subnets_.begin()->second.address(), 24).canonical().to_string();
  return commands + divert("ingress",
                           fmt::format("{0} match ip src {1} match ip dst {1}", Relay::kNotRelayed, block),
                           "keel-delay");
}

// nft applies its whole input as one transaction.
Result<> NetworkFaults::install_filter(const std::string& rules) {
  if (rules == rules_) return {};
  std::string script(kRemoveFilter);
  if (!rules.empty()) {
    script += "table ip keel {\nchain faults {\ntype filter hook prerouting priority 0\n" + rules + "}\n}\n";
  }
  return feed({"nft", "-f", "-"}, script).map([&] { rules_ = rules; });
}

Result<> NetworkFaults::install_queues(const std::string& commands) {
  if (commands == queues_) return {};
  std::string script(kRemoveDiversions);
  if (rates_prepared_) script += kRemoveRates;
  if (!commands.empty()) script += "qdisc add dev lo clsact\n" + commands;
  queues_ = commands;  // Even a script that fails leaves something to remove.
  return feed({"tc", "-batch", "-"}, script);
}

}  // namespace keel::cluster
