// The listener for ordinary HTTP clients. It serves exposed VMs and /readyz, and none of Keel's own API.
#pragma once

#include <atomic>

#include "gateway/body_room.h"
#include "gateway/hostnames.h"
#include "gateway/messages.h"

namespace keel::gateway {

// Connections, TLS and hashing are on a thread of its own, so strangers delay neither commits nor operators.
// Stop that thread before destroying it.
class Gateway {
 public:
  enum class Readiness : uint8_t { unfit, ready, stopping };

  // These are called on the core thread.
  struct Ports {
    std::function<void(const Exposure&, std::function<void(bool)>)> reaches;  // Whether its primary answers.
    // These two bring the copy of one hostname up to date: from the lease store, and from its last known VM.
    std::function<void(const std::string& hostname, Callback<>)> look_up;
    std::function<void(const Exposure&, Callback<>)> ask_vm;
  };

  Gateway(Executor own, Executor core, const Hostnames& hostnames, Courier& courier, Ports ports)
      : own_(std::move(own)),
        core_(std::move(core)),
        hostnames_(hostnames),
        courier_(courier),
        ports_(std::move(ports)) {}

  Result<> listen(const Address& address, const Tls& tls, size_t connections);  // On its own thread.

  // These are for any thread.
  bool asks_for_certificate(std::string_view server_name) const;
  void set_readiness(Readiness readiness) { readiness_ = readiness; }
  void close() { closed_ = true; }  // It refuses new requests from now on.
  size_t open_requests() const { return open_; }

 private:
  // Of the hostname's record, since the request came.
  enum class Copy : uint8_t { as_it_is, refreshed, unrefreshable };
  struct Call;
  static constexpr uint64_t kMostHeldBytes = 512 * MiB;
  using CallPointer = std::shared_ptr<Call>;

  void handle(HttpRequest request, HttpRespond respond);
  void check(const HttpRequest& request, HttpRespond respond);
  void route(const CallPointer& call, Copy copy);
  void refresh_and_route(const CallPointer& call);
  void catch_up_and_route(const CallPointer& call);
  Result<std::optional<ClientCertificate>> check_caller(const Exposure& exposure, const Stranger& caller);
  bool has_room_for(VmId vm) const;
  void answer(const CallPointer& call, Copy copy, Delivery delivery);

  const Executor own_;
  const Executor core_;
  const Hostnames& hostnames_;
  Courier& courier_;
  const Ports ports_;
  std::atomic<Readiness> readiness_ = Readiness::unfit;
  std::atomic<bool> closed_ = false;
  std::atomic<size_t> open_ = 0;
  const std::shared_ptr<BodyRoom> bodies_ = std::make_shared<BodyRoom>(kMostHeldBytes);
  size_t most_open_ = 0;
  size_t delivering_ = 0;
  std::map<VmId, size_t> delivering_to_;
  std::map<std::string, ClientAuthority> authorities_;  // By their PEM.
  std::unique_ptr<HttpServer> server_;
};

}  // namespace keel::gateway
