// What the parts of one Node share.
#pragma once

#include <algorithm>

#include "protocol/config.h"
#include "protocol/convoy.h"
#include "protocol/copy_budget.h"
#include "protocol/directory.h"
#include "protocol/peers.h"
#include "protocol/ports/ports.h"
#include "protocol/timing.h"

namespace keel {

struct Context {
  Context(NodeConfig node_config, Ports node_ports)
      : config(std::move(node_config)),
        ports(node_ports),
        boot{ports.clock.random()},
        directory(ports),
        copies(config.copy_bytes_per_s),
        convoy(ports.clock) {}

  const HostId& self() const { return config.self; }
  Time now() const { return ports.clock.now(); }
  void send(const HostId& to, Message message) const { ports.network.send(to, std::move(message)); }
  void note(EventKind kind, std::string detail) const {
    ports.observer.event({.kind = kind, .detail = std::move(detail)});
  }

  NodeConfig config;
  Ports ports;
  BootId boot;
  DiskId disk;
  std::string trouble;  // While not empty, this host's replicas answer nothing.
  bool leaving = false;
  Time next_handover = kLongAgo;
  Duration small_write{};  // What logging a small checkpoint has lately taken.
  Peers peers;
  Directory directory;
  CopyBudget copies;
  Convoy convoy;
};

}  // namespace keel
