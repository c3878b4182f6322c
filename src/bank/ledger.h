// The bank's rules, with no I/O: fenced streams of numbered compare-and-swaps on one set of keys.
// docs/guide/bank-protocol.md is the specification.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <unordered_map>

#include "bank/audit.h"
#include "base/time.h"

namespace keel::bank {

// How long a batch that is ahead of its turn waits for the ones before it.
inline constexpr Duration kTurnWait = 1s;
// A sender that never settles is refused once a stream holds this many outcomes.
inline constexpr size_t kMaxUnsettled = 16384;

// For one thread. Callbacks may run before the call returns, and must not call the ledger. The owner makes
// every entry recorded so far durable before it lets any answer out, errors included.
class Ledger {
 public:
  explicit Ledger(std::function<void(AuditEntry)> record) : record_(std::move(record)) {}

  // Replaying any prefix of a ledger's entries into a new one gives its state at that point.
  Result<> replay(const AuditEntry& entry);

  Result<Opened> open(const std::string& stream, Token token);
  void send(const std::string& stream, Token token, Batch batch, Time now,
            Callback<std::vector<Outcome>> done);
  // As in payments.h. A repeat changes nothing, and Errc::conflict says that its key had another value.
  Result<> pay(const std::string& account, const std::string& key, std::string value);
  // Refuses the batches that have waited kTurnWait.
  void expire(Time now);

  std::optional<std::string> value(const std::string& key) const;
  uint64_t last_applied(const std::string& stream) const;
  bool has_token(const std::string& stream, Token token) const;

 private:
  struct Stream {
    Token token;
    uint64_t last_applied = 0;
    std::deque<Outcome> unsettled;  // Ends at `last_applied`.

    uint64_t settled() const { return last_applied - unsettled.size(); }
    void settle(uint64_t number);
  };

  struct Early {
    Batch batch;
    Time deadline;
    Callback<std::vector<Outcome>> done;
  };

  static constexpr size_t kTables = 1024;
  static size_t table_of(const std::string& key) { return std::hash<std::string>()(key) % kTables; }

  void change_state(const AuditEntry& entry);
  void commit(AuditEntry entry);
  tl::unexpected<Error> refuse_stale(const std::string& name, Token token, uint64_t first, size_t count);
  Result<std::vector<Outcome>> decide(const std::string& name, Stream& stream, Batch batch);
  void wake_early(const std::string& name, Stream& stream);

  std::function<void(AuditEntry)> record_;
  // One hash table would stop for tens of milliseconds to grow, and a tree misses the cache at each level.
  std::vector<boost::unordered_flat_map<std::string, std::string>> values_{kTables};
  std::unordered_map<std::string, Stream> streams_;
  std::map<std::string, std::multimap<uint64_t, Early>> early_;  // By stream, then by first number.
};

}  // namespace keel::bank
