// Asking many hosts at once, so that a silent one delays no other.
#pragma once

#include <boost/asio/io_context.hpp>
#include <set>

#include "cli/cli.h"

namespace keel::cli {

class EveryHost {
 public:
  // Without the lease store no one host need know all the others. It then asks each host that the profile or
  // another host names.
  static Result<std::unique_ptr<EveryHost>> find(const Cli& cli, ApiClient& api);
  explicit EveryHost(const Tls& tls) : http_(context_.get_executor(), tls, {.spare_connections = 0}) {}

  std::set<std::string> up;
  std::set<std::string> down;
  const std::map<std::string, Address>& addresses() const { return addresses_; }

  // `route` is what follows /v1/hosts/HOST. `done` gets the body, inside `wait`, and may ask again.
  void ask(const std::string& host, const std::string& route, Duration timeout, Callback<std::string> done);
  void post(const std::string& host, std::string target, Duration timeout);  // Its answer is dropped.
  // For all answers. It shows progress, and Ctrl-C ends it with an error.
  Result<> wait();

 private:
  void call(const Address& address, HttpCall call, Callback<std::string> done);
  void ask_for_peers(const std::string& host, const Address& address);
  void take_peers(const Json& answer);

  boost::asio::io_context context_{1};
  HttpClient http_;
  std::map<std::string, Address> addresses_;
  size_t open_ = 0;
};

}  // namespace keel::cli
