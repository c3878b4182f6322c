#pragma once

#include "net/tcp.h"
#include "net/timer.h"
#include "net/tls_stream.h"

namespace keel {

// A connection and its handshake, each within a deadline. Destroy it to give up, which `done` may do.
class TlsDial {
 public:
  static constexpr Duration kDeadline = 2s;

  TlsDial(const Executor& executor, const Tls& tls, const Address& to, const std::string& source,
          TlsClient client, Callback<std::unique_ptr<TlsStream>> done, std::function<bool()> may_open = {});

 private:
  void finish(Result<std::unique_ptr<TlsStream>> result);

  Callback<std::unique_ptr<TlsStream>> done_;
  std::unique_ptr<Dial> dial_;
  std::unique_ptr<TlsStream> stream_;
  Timer deadline_;
};

}  // namespace keel
