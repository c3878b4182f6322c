// Certificates and an event loop for tests of anything that uses the network.
#pragma once

#include <boost/asio/io_context.hpp>
#include <optional>

#include "base/time.h"
#include "net/address.h"
#include "net/certificates.h"
#include "net/tls.h"

namespace keel::test {

// An authority, with its files in a temporary folder that goes with it.
class Authority {
 public:
  Authority();
  ~Authority();
  Authority(const Authority&) = delete;

  TlsFiles files(const Identity& identity, const std::vector<std::string>& addresses = {"127.0.0.1"}) const;
  Tls tls(const Identity& identity, const std::vector<std::string>& addresses = {"127.0.0.1"}) const;
  const Credentials& credentials() const { return credentials_; }
  const std::filesystem::path& folder() const { return folder_; }

 private:
  std::filesystem::path folder_;
  Credentials credentials_;
};

// Makes this process's TCP sockets at this address lose every packet that reaches them, or stop doing so.
// That is a silent partition which needs no privilege.
void set_deaf(const Address& address, bool deaf);

// Runs the context until `done` holds, and says whether it did in time.
bool run_until(boost::asio::io_context& context, const std::function<bool()>& done, Duration limit = 60s);
void run_for(boost::asio::io_context& context, Duration time);

// Runs the context until the callback that was given to `start` has been called.
template <class T>
Result<T> await(boost::asio::io_context& context, const std::function<void(Callback<T>)>& start) {
  std::optional<Result<T>> result;
  start([&](Result<T> answer) { result = std::move(answer); });
  KEEL_ASSERT(run_until(context, [&] { return result.has_value(); }));
  return std::move(*result);
}

}  // namespace keel::test
