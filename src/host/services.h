// What the API's handlers work with.
#pragma once

#include "config/host_config.h"
#include "control/control.h"
#include "host/address_book.h"
#include "host/event_log.h"
#include "host/metrics.h"
#include "net/http_client.h"
#include "net/timer.h"

namespace keel::gateway {
class Hostnames;
}

namespace keel::host {

class Backups;
class Gatherings;
class HttpsServices;
class PacketEdge;

// The daemon owns all of it, and stops its threads before any of it goes.
struct Services {
  // For any thread.
  const HostConfig& config;
  BootId boot;
  Tls tls;
  EventLog& events;
  Metrics& metrics;
  const Pulse& pulse;
  PacketEdge& edge;
  Executor core;
  Executor worker;   // For what would hold up commits: large JSON, loading programs, passing requests on.
  Executor roots;    // For unpacking them, which can take a minute.
  Executor files;    // For what a slow disk can hold up.
  Executor errands;  // For the host's own calls, such as for revocations, which must not wait behind callers.

  // For the core thread.
  Node& node;
  Control& control;
  AddressBook& addresses;
  Resolver& resolver;
  PeerNetwork& peers;
  EtcdLeaseStore& leases;
  storage::DiskStore& store;
  Machines& machines;
  Gatherings& gatherings;
  gateway::Hostnames& hostnames;

  // For the worker.
  HttpClient& http;
  // For the thread of errands.
  HttpClient& errand_http;

  const std::map<std::string, Tls>& outlet_trust;  // These two are for any thread.
  const HttpsServices& https;
  Backups* backups = nullptr;      // For the core thread. Null if the host makes none.
  std::optional<Tls> gateway_tls;  // For the core thread. Nothing if it has no gateway.

  void on_core(std::function<void()> job) const { run_soon(core, std::move(job)); }
  void on_worker(std::function<void()> job) const { run_soon(worker, std::move(job)); }
};

}  // namespace keel::host
