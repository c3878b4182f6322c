// The services and VMs that a host's outlets for calls lead to, as its configuration and their files last had
// them. For any thread.
#pragma once

#include <mutex>

#include "config/host_config.h"
#include "outlet/https_service.h"
#include "protocol/ports/outlet_digests.h"

namespace keel::host {

class HttpsServices {
 public:
  using ByName = std::map<std::string, std::shared_ptr<const HttpsService>>;

  struct Reading {
    Result<> result;
    std::optional<ByName> services;  // Nothing if all is to stay as it is.
    std::map<std::string, VmOutletConfig> callees;
    OutletDigests digests;
  };

  // These can take seconds. An outlet whose files cannot be used stays as it was, and gives the error.
  Reading read(const HostConfig& config) const;
  Reading read_again(const HostConfig& running) const;  // From its file.
  // For the core thread, whose steps each rely on one set of terms. The reading is left with the old
  // services.
  Result<> take(Reading& reading);

  std::shared_ptr<const HttpsService> find(const std::string& name) const;
  ByName all() const;
  std::string callee_of(const std::string& name) const;  // This and the next two are as in Outlets.
  bool callee_did_nothing(const std::string& name, uint32_t status) const;
  std::vector<std::string> repeatable_at_callee(const std::string& name) const;
  OutletNames names() const;  // This and the next are of both kinds.
  OutletDigests digests() const;

 private:
  mutable std::mutex mutex_;
  ByName services_;
  std::map<std::string, VmOutletConfig> callees_;
  OutletDigests digests_;
};

}  // namespace keel::host
