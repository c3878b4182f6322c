// The gateway as a part of keeld: what it needs of the host, and when the host is fit to be sent clients.
#pragma once

#include "gateway/gateway.h"
#include "host/hostname_keeper.h"
#include "net/io_thread.h"

namespace keel::host {

// Fails as the host would at its start, if the gateway's certificate cannot be used.
Result<> check_gateway_certificate(const HostConfig& config);

// For the core thread.
class FrontDoor {
 public:
  FrontDoor(const Services& services, IoThread& thread);

  Result<> open();                  // With no `gateway_address`, it only keeps the hostnames up to date.
  void reload_certificate() const;  // For any thread, once it is open.
  const std::optional<Tls>& tls() const { return tls_; }
  void leave();  // Tells load balancers to go elsewhere, and still serves.
  void close();
  size_t open_requests() const { return gateway_.open_requests(); }

 private:
  // What load balancers' checks have shown of one VM's primary.
  struct Reach {
    Time answered_at = kLongAgo;
    Time asked_at = kLongAgo;
    bool is_asking = false;
  };

  void reaches(const gateway::Exposure& exposure, std::function<void(bool)> done);
  void ask_primary(const gateway::Exposure& exposure);
  void poll();
  void look_for_other_racks();
  void note_contact(Time& when);
  void update_readiness();

  const Services& services_;
  IoThread& thread_;
  gateway::Courier courier_;  // On that thread.
  std::optional<Tls> tls_;
  HostnameKeeper keeper_;
  gateway::Gateway gateway_;
  Timer poller_;
  Time store_answered_at_ = kLongAgo;
  Time any_answered_at_ = kLongAgo;  // Of the hosts in other racks that it asked.
  Time most_answered_at_ = kLongAgo;
  std::map<VmId, Reach> reaches_;
  bool leaving_ = false;
  Lifetime lifetime_;
};

}  // namespace keel::host
