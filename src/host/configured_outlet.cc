#include "host/configured_outlet.h"

#include <boost/asio/post.hpp>

#include "base/lifetime.h"
#include "config/outlet_digest.h"
#include "outlet/etcd_outlet.h"
#include "outlet/http_outlet.h"

namespace keel::host {
namespace {

// A VM can fail over to a host that has yet to be told of its outlet. It then waits, or moves on, as it would
// for a service that the host cannot reach.
class MissingOutlet final : public Outlet {
 public:
  explicit MissingOutlet(Executor executor) : executor_(std::move(executor)) {}

  void open(const std::string&, Token, Callback<Opened> done) override { refuse(std::move(done)); }
  void send(const std::string&, Token, Batch, Callback<std::vector<Outcome>> done) override {
    refuse(std::move(done));
  }
  void ping(Callback<> done) override { refuse(std::move(done)); }

 private:
  template <class Done>
  void refuse(Done done) {
    boost::asio::post(executor_, life_.guard([done = std::move(done)] {
      done(fail(Errc::unavailable, "this host's keeld.toml does not have it"));
    }));
  }

  Executor executor_;
  Lifetime life_;
};

}  // namespace

Result<OutletTrust> load_outlet_trust(const HostConfig& config) {
  OutletTrust trust;
  for (const auto& [name, outlet] : config.outlets) {
    if (!outlet.has_own_trust()) continue;
    const Result<Tls> tls = Tls::load(outlet.tls(config.tls), true);
    if (!tls) return fail(tls.error().code, "outlet {}: {}", name, tls.error().message);
    trust.emplace(name, *tls);
  }
  return trust;
}

std::unique_ptr<Outlet> make_outlet(const Executor& executor, const HostConfig& config,
                                    const std::string& name, const Tls& host_tls, const OutletTrust& trust) {
  const OutletConfig& outlet = config.outlets.at(name);
  const Tls& tls = trust.contains(name) ? trust.at(name) : host_tls;
  const std::string& source = config.peer_address.host;
  if (outlet.kind == OutletKind::etcd) return make_etcd_outlet(executor, tls, {outlet.addresses, source});
  return make_http_outlet(executor, tls, outlet.addresses.front(), source);
}

ConfiguredOutlets::ConfiguredOutlets(Executor executor, Executor away, const HostConfig& config,
                                     const HttpsServices& services, const Make& make)
    : executor_(std::move(executor)),
      away_(std::move(away)),
      source_(config.peer_address.host),
      services_(services) {
  for (const auto& [name, outlet] : config.outlets) {
    names_.push_back(name);
    digests_.push_back({name, digest_of(outlet)});
    outlets_[name] = make(name);
  }
}

OutletDigests ConfiguredOutlets::digests() const {
  OutletDigests all = services_.digests();
  all.insert(all.end(), digests_.begin(), digests_.end());
  return all;
}

Outlet& ConfiguredOutlets::named(const std::string& name) {
  std::unique_ptr<Outlet>& outlet = outlets_[name];
  if (!outlet) outlet = std::make_unique<MissingOutlet>(executor_);
  return *outlet;
}

CallOutlet* ConfiguredOutlets::for_calls(const std::string& name) {
  std::shared_ptr<const HttpsService> service = services_.find(name);
  if (!service) return nullptr;
  HttpsOutlet& outlet = for_calls_.try_emplace(name, executor_, away_, source_).first->second;
  outlet.lead_to(std::move(service));
  return &outlet;
}

}  // namespace keel::host
