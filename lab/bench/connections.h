#pragma once

#include <map>

#include "config/profile.h"
#include "net/http_client.h"

namespace keel::bench {

// One generator thread's connections to every host. Lives on that thread.
class Connections {
 public:
  using CallId = HttpClient::CallId;

  // Each request in flight needs a connection. `expected` says how many to keep open to which hosts.
  Connections(const Executor& executor, const Tls& tls, const Profile& profile,
              std::map<std::string, size_t> expected);

  void warm();
  CallId send(const std::string& host, HttpCall call, Callback<HttpResponse> done);
  void cancel(const std::string& host, CallId call) { hosts_.at(host).http.cancel(call); }

  bool has(const std::string& name) const { return hosts_.contains(name); }
  const std::string& name_in_turn(size_t turn) const {
    return std::next(hosts_.begin(), static_cast<ptrdiff_t>(turn % hosts_.size()))->first;
  }

  Duration usual_reply{};  // A moving average over all the inboxes that use these connections.

 private:
  struct Host {
    Host(const Executor& executor, const Tls& tls, Address address, size_t kept_open);

    Address address;
    HttpClient http;
  };

  std::map<std::string, Host> hosts_;
};

}  // namespace keel::bench
