#pragma once

#include <map>

#include "config/profile.h"
#include "net/http_client.h"

namespace keel::bench {

// One generator thread's connections to every host. Lives on that thread.
class Connections {
 public:
  using CallId = HttpClient::CallId;

  Connections(const Executor& executor, const Tls& tls, const Profile& profile, bool http2);

  void warm();
  CallId send(const std::string& host, HttpCall call, Callback<HttpResponse> done);
  void cancel(const std::string& host, CallId call) { hosts_.at(host).http.cancel(call); }

  // Whether a VM that has so many requests open may send the host another.
  bool has_credit(const std::string& host, size_t open);
  bool has(const std::string& name) const { return hosts_.contains(name); }
  const std::string& name_in_turn(size_t turn) const {
    return std::next(hosts_.begin(), static_cast<ptrdiff_t>(turn % hosts_.size()))->first;
  }

  Duration usual_reply{};  // A moving average over all the inboxes that use these connections.

 private:
  struct Host {
    Host(const Executor& executor, const Tls& tls, Address address, bool http2);

    Address address;
    HttpClient http;
  };

  std::map<std::string, Host> hosts_;
};

}  // namespace keel::bench
