// The outlets that a host's configuration names.
#pragma once

#include "config/host_config.h"
#include "host/https_services.h"
#include "net/executor.h"
#include "outlet/https_outlet.h"
#include "protocol/ports/outlet.h"

namespace keel::host {

// For each outlet that has an authority or a certificate of its own.
using OutletTrust = std::map<std::string, Tls>;
Result<OutletTrust> load_outlet_trust(const HostConfig& config);

std::unique_ptr<Outlet> make_outlet(const Executor& executor, const HostConfig& config,
                                    const std::string& name, const Tls& host_tls, const OutletTrust& trust);

class ConfiguredOutlets final : public Outlets {
 public:
  using Make = std::function<std::unique_ptr<Outlet>(const std::string& name)>;

  // Calls to `services` are made on `away`.
  ConfiguredOutlets(Executor executor, Executor away, const HostConfig& config, const HttpsServices& services,
                    const Make& make);

  OutletNames names() const override { return names_; }
  Outlet& named(const std::string& name) override;
  OutletDigests digests() const override;
  OutletNames names_for_calls() const override { return services_.names(); }
  CallOutlet* for_calls(const std::string& name) override;
  std::string callee_of(const std::string& name) const override { return services_.callee_of(name); }
  bool callee_did_nothing(const std::string& name, uint32_t status) const override {
    return services_.callee_did_nothing(name, status);
  }
  std::vector<std::string> repeatable_at_callee(const std::string& name) const override {
    return services_.repeatable_at_callee(name);
  }

 private:
  Executor executor_;
  Executor away_;
  std::string source_;
  const HttpsServices& services_;
  OutletNames names_;
  OutletDigests digests_;  // Of those.
  std::map<std::string, std::unique_ptr<Outlet>> outlets_;
  std::map<std::string, HttpsOutlet> for_calls_;
};

}  // namespace keel::host
