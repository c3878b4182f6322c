// The cluster file: every machine of a cluster, and the settings that they share. docs/operations/install.md
// describes it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "config/host_config.h"

namespace keel::cluster {

inline constexpr uint16_t kPeerPort = 7400;
inline constexpr uint16_t kApiPort = 7401;
inline constexpr uint16_t kGatewayPort = 7402;
inline constexpr uint16_t kBankPort = 7500;
inline constexpr char kBankName[] = "bank";

struct HostSpec {
  std::string name;
  std::string rack;
  Address peer;
  Address api;
  std::string site;  // Every server of a cluster has one, or none has.
  std::optional<Address> gateway;
};

struct LeaseMemberSpec {
  std::string name;
  std::string rack;
  Address client;
  Address peer;                    // What other members dial.
  std::vector<Address> listeners;  // Where it takes those calls.
  std::string site;
};

struct ClusterSpec {
  std::string name;
  std::vector<HostSpec> hosts;
  std::vector<LeaseMemberSpec> lease_members;
  std::optional<Address> bank;  // Where keel-bank is to run, if it is.
  // Each server keeps its data in a folder of its name under this one; if it is empty, beside its settings.
  std::filesystem::path state_dir;
  // Gives every host its outlet, capacity and repair settings.
  HostConfig shared;
};

Result<ClusterSpec> load_cluster_spec(const std::filesystem::path& file);

}  // namespace keel::cluster
