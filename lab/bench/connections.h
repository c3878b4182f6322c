#pragma once

#include <map>

#include "config/profile.h"
#include "net/http_client.h"

namespace keel::bench {

// One generator thread's connections to every host. Lives on that thread.
class Connections {
 public:
  // A detour waits out a failover at a host that does not run the VM. Detours have connections of their own,
  // or they would take all that are open, and other VMs' requests would queue for handshakes behind them.
  enum class Way : uint8_t { direct, detour };
  using CallId = std::pair<Way, HttpClient::CallId>;

  // Each request in flight needs a connection. `expected` says how many to keep open to which hosts.
  Connections(const Executor& executor, const Tls& tls, const Profile& profile,
              std::map<std::string, size_t> expected);

  void warm();
  CallId send(const std::string& host, Way way, HttpCall call, Callback<HttpResponse> done);
  void cancel(const std::string& host, CallId call) { hosts_.at(host).by(call.first).cancel(call.second); }

  bool has(const std::string& name) const { return hosts_.contains(name); }
  const std::string& name_in_turn(size_t turn) const {
    return std::next(hosts_.begin(), static_cast<ptrdiff_t>(turn % hosts_.size()))->first;
  }

  Duration usual_reply{};  // A moving average over all the inboxes that use these connections.

 private:
  struct Host {
    Host(const Executor& executor, const Tls& tls, Address address, size_t kept_open);
    HttpClient& by(Way way) { return way == Way::direct ? direct : detour; }

    Address address;
    HttpClient direct;
    HttpClient detour;
  };

  std::map<std::string, Host> hosts_;
};

}  // namespace keel::bench
