// keel-bank's server: the ledger, its log and its HTTP interface.
#pragma once

#include <memory>

#include "bank/log_reader.h"
#include "net/address.h"
#include "net/executor.h"
#include "net/tls.h"

namespace keel::bank {

struct ServiceOptions {
  LogFiles log;
  Address listen;
  // The log cannot be written, so nothing more will be answered. Called on another thread.
  std::function<void(Error)> on_failure;
  std::vector<Executor> connection_loops;  // As in HttpServerOptions.
};

class Service {
 public:
  // Returns once the log is replayed and the socket is listening.
  static Result<std::unique_ptr<Service>> start(const Executor& executor, const Tls& tls,
                                                const ServiceOptions& options);
  virtual ~Service() = default;

  virtual Address address() const = 0;
};

}  // namespace keel::bank
