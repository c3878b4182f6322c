// keeld's subcommands for an etcd member's scripts (setup/run_scripts.cc).
#pragma once

#include <CLI/CLI.hpp>

#include "host/gate/gate.h"

namespace keel::host {

class GateCommands {
 public:
  explicit GateCommands(CLI::App& app);
  GateCommands(const GateCommands&) = delete;

  bool chosen() const { return gate_->parsed() || check_->parsed(); }
  // Errc::invalid for a bad argument or certificate.
  Result<> run();

 private:
  CLI::App* gate_;
  CLI::App* check_;
  std::vector<std::string> checked_;
  std::string listen_;
  std::vector<std::string> peer_listen_;
  TlsFiles files_;
  GateOptions options_;
};

}  // namespace keel::host
