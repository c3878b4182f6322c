// Cuts and slows the links of a private network, with nftables and traffic control on its loopback device.
// While nothing is wrong, no rule or queue is installed.
#pragma once

#include <map>
#include <memory>

#include "cluster/effects.h"
#include "cluster/relay.h"

namespace keel::cluster {

// Not thread-safe.
class NetworkFaults {
 public:
  // Each server's name, and the addresses that it sends from and receives at.
  explicit NetworkFaults(std::map<std::string, Subnet> subnets);
  ~NetworkFaults();

  // Each makes what a kind of fault needs, once, or says what the machine lacks.
  Result<> prepare_filter();
  Result<> prepare_rates();
  Result<> prepare_delays();

  // Delays all that passes between servers of different sites from now on, beside any faults. Call it first.
  Result<> separate(std::map<std::string, std::string> sites, Duration delay);
  Relay::Counts relayed() const { return relay_ ? relay_->counts() : Relay::Counts{}; }

  // Replaces the effects in force. A crashed server neither sends nor receives.
  Result<> apply(const Effects& effects);

 private:
  std::string filter_rules(const Effects& effects) const;
  std::string queue_commands(const Effects& effects) const;
  std::string site_diversions() const;
  std::string subnet_set(const Names& servers) const;
  Result<> install_filter(const std::string& rules);
  Result<> install_queues(const std::string& commands);

  std::map<std::string, Subnet> subnets_;
  std::map<std::string, std::string> sites_;  // Of the servers that have one.
  Duration site_delay_{};
  bool filter_prepared_ = false;
  bool rates_prepared_ = false;
  std::unique_ptr<Relay> relay_;
  std::string rules_;
  std::string queues_;
};

}  // namespace keel::cluster
