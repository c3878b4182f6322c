// What /metrics serves. docs/operations/monitoring.md lists the metrics.
#pragma once

#include <memory>

#include "etcd/etcd_lease_store.h"
#include "host/packet_edge.h"
#include "net/peer_network.h"
#include "protocol/event.h"
#include "protocol/ports/wait_stages.h"
#include "storage/disk_store.h"

namespace keel::host {

// What other parts count for themselves, taken at the time of a scrape.
struct Readings {
  HostReport report;
  bool ready = false;
  bool lease_store_ok = false;
  bool lease_store_alarmed = false;
  size_t lease_members_down = 0;
  bool lease_store_needs_rebuild = false;
  size_t replicas_out = 0;  // Of the VMs held here.
  size_t unexplained_vms = 0;
  size_t vms_with_hosts_down = 0;
  std::optional<uint64_t> backup_bytes;  // Nothing if the host makes no backups.
  PeerCounters network;
  PacketEdge::Status edge;
  LeaseRequests leases;
  Pulse::Summary pulse;
  storage::StoreStats store;
  Expiry certificate;
  std::vector<Expiry> peer_certificates;  // Soonest first.
};

// Thread-safe.
class Metrics {
 public:
  Metrics();
  ~Metrics();

  void count(const Event& event);
  void committed(size_t bytes, Duration took);
  void waited(const WaitStages& stages);
  void inbox_answered(Duration took);
  void inbox_failed(Errc code);
  void service_failed(ServiceError error);
  void consoles_unwritten(size_t vms);
  void console_skipped(uint64_t bytes);

  // In Prometheus's text format. Reads /proc, so it is not for the core thread.
  std::string render(const Readings& readings) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace keel::host
