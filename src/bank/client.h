// What an operator or a benchmark asks of keel-bank. Hosts use outlet/http_outlet.h instead.
#pragma once

#include <filesystem>
#include <memory>

#include "bank/audit.h"
#include "base/time.h"

namespace keel::bank {

// How the reference bank imitates a real one. It starts with none of this, and forgets it on a restart.
struct Behaviour {
  double reply_median_ms = 0;  // A lognormal delay between deciding a batch and answering it.
  double reply_p99_ms = 0;
  double lose_reply = 0;  // The share of batches that are decided and then cut off unanswered.
  uint64_t seed = 0;
};

struct ClientOptions {
  std::string address;  // IP:PORT
  std::filesystem::path ca;
  std::filesystem::path certificate;  // An operator's.
  std::filesystem::path key;
};

// Each call blocks for a few seconds at most. Safe from any thread.
class Client {
 public:
  static Result<std::unique_ptr<Client>> create(const ClientOptions& options);
  virtual ~Client() = default;

  virtual Result<int64_t> ping() = 0;  // Gives the bank's wall clock, as in an AuditEntry.
  // The next durable entries, from 0 or from an earlier page's `next`. Works during a stall.
  virtual Result<AuditPage> audit(uint64_t offset) = 0;
  virtual Result<> behave(const Behaviour& behaviour) = 0;
  // Returns at once. The bank holds hosts' requests for this long, then takes them in random order.
  // It replaces any stall under way, so a length of 0 ends one.
  virtual Result<> stall(Duration length) = 0;
};

}  // namespace keel::bank
