// Looks up names for the whole process. A look-up can take longer than any dial waits, such as 5 s for each
// silent name server. So each name's last answer is kept and renewed in the background, and each name has a
// thread of its own while it is being looked up.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/executor.h"

namespace keel {

// Destroy it, on the executor's thread, to stop waiting. An answer may already be on its way.
class NameLookup {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;

  // `done` runs on the executor, never inside this call.
  NameLookup(const Executor& executor, const std::string& name, Callback<Addresses> done);
  NameLookup(const NameLookup&) = delete;
  ~NameLookup();

  // Looks it up now, so that the first dial, which may be in a failover, needs no name server.
  static void prepare(const std::string& name);
  // The address took a connection and then did not serve, so it now comes after the name's others.
  // False if `name` was never looked up, as when it is itself an address.
  static bool demote(const std::string& name, const boost::asio::ip::address& address);

 private:
  struct Name;

  Name& name_;
};

}  // namespace keel
