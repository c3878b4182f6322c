#pragma once

#include <map>

#include "config/profile.h"
#include "net/http_client.h"
#include "setup/spec.h"

namespace keel::bench {

enum class Door : uint8_t { api, gateway };

// One generator thread's connections to every host. Lives on that thread.
class Connections {
 public:
  using CallId = HttpClient::CallId;

  // With what a load balancer would know of it.
  struct Gateway {
    Address address;
    Time heard = kLongAgo;
    Time shunned_until = kLongAgo;
  };

  Connections(const Executor& executor, const Tls& tls, const Profile& profile, bool http2);

  void warm(Door door);
  CallId send(const std::string& host, HttpCall call, Callback<HttpResponse> done, Door door = Door::api);
  void cancel(const std::string& host, CallId call) { hosts_.at(host).http.cancel(call); }

  // Whether a VM that has so many requests open may send the host another.
  bool has_credit(const std::string& host, size_t open, Door door = Door::api);
  Gateway& gateway_of(const std::string& host) { return hosts_.at(host).gateway; }
  Time& last_reply_of(const std::string& host) { return hosts_.at(host).last_reply; }  // To any inbox.
  size_t size() const { return hosts_.size(); }
  bool has(const std::string& name) const { return hosts_.contains(name); }
  const std::string& name_in_turn(size_t turn) const {
    return std::next(hosts_.begin(), static_cast<ptrdiff_t>(turn % hosts_.size()))->first;
  }

  Duration usual_reply{};  // A moving average over all the inboxes that use these connections.

 private:
  struct Host {
    Host(const Executor& executor, const Tls& tls, Address address, bool http2);

    const Address& at(Door door) const { return door == Door::api ? address : gateway.address; }

    Address address;
    Gateway gateway{{address.host, cluster::kGatewayPort}};
    Time last_reply = kLongAgo;
    HttpClient http;
  };

  std::map<std::string, Host> hosts_;
};

}  // namespace keel::bench
