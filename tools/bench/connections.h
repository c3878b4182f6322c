#pragma once

#include <map>

#include "config/profile.h"
#include "net/http_client.h"

namespace keel::bench {

// One generator thread's connections to every host. Lives on that thread.
class Connections {
 public:
  struct Host {
    Host(const Executor& executor, const Tls& tls, Address address, size_t kept_open)
        : address(std::move(address)),
          http(executor, tls,
               {.spare_connections = 1,
                .least_connections = kept_open,
                .max_connections = 4096,
                .max_waiting = 1 << 20}) {}

    Address address;
    HttpClient http;
  };

  // Each request in flight needs a connection. `expected` says how many to keep open to which hosts.
  Connections(const Executor& executor, const Tls& tls, const Profile& profile,
              std::map<std::string, size_t> expected) {
    for (const auto& [name, address] : profile.hosts) {
      hosts_.try_emplace(name.value, executor, tls, address, 1 + expected[name.value]);
    }
  }

  void warm() {
    for (auto& [name, host] : hosts_) host.http.warm(host.address);
  }

  bool has(const std::string& name) const { return hosts_.contains(name); }
  Host& to(const std::string& name) { return hosts_.at(name); }
  const std::string& name_in_turn(size_t turn) const {
    return std::next(hosts_.begin(), static_cast<ptrdiff_t>(turn % hosts_.size()))->first;
  }

 private:
  std::map<std::string, Host> hosts_;
};

}  // namespace keel::bench
