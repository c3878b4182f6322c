// A stream's keys in etcd, and the transactions on them. Each transaction is safe to run twice.
#pragma once

#include <map>

#include "etcd/etcd_txn.h"
#include "protocol/ports/outlet.h"

namespace keel {

// What a key is thought to hold.
struct Guess {
  std::optional<std::string> value;  // As an outcome would give it.
  // Set if the value is too large for a guest. A transaction then compares this, since etcd limits its size.
  int64_t revision = 0;
};

// Consecutive requests, each to a different key, that one transaction decides. etcd cannot copy what a key
// holds into an outcome. So the outcomes are worked out here from a guess at each key, and the transaction
// writes them only if every guess is right.
struct SwapRun {
  // Each takes a write of its key and of its outcome, out of a transaction's 128 operations.
  static constexpr size_t kMost = 60;

  uint64_t first = 0;
  std::vector<SwapRequest> requests;
  std::vector<Guess> guesses;
  uint64_t settled = 0;
  // The outcomes up to this one are known to be gone. Until it is compacted, etcd visits every deleted key in
  // a range, so deleting from the start each time would grow ever slower.
  uint64_t dropped = 0;
  // Set if the guesses were read at this revision, while the run was due, and others keep changing the keys.
  // The refusals with which it begins took place then, so their keys are not compared again.
  int64_t read_at = 0;
};

struct RunResult {
  std::vector<Outcome> outcomes;        // From the run's first request on, decided now or earlier.
  uint64_t dropped = 0;                 // By this transaction, the outcomes up to this one.
  bool early = false;                   // The stream has not reached the run.
  std::map<std::string, Guess> values;  // If a guess was wrong: what the keys hold.
  int64_t read_at = 0;                  // Their revision.
};

class EtcdStream {
 public:
  EtcdStream(const std::string& name, Token token);

  static etcd::TxnRequest ping();  // A linearizable read, so it needs a quorum.

  etcd::TxnRequest open() const;
  Result<Opened> opened(const etcd::TxnResponse& response) const;

  etcd::TxnRequest decide(const SwapRun& run) const;
  Result<RunResult> decided(const SwapRun& run, const etcd::TxnResponse& response) const;

  // Changes nothing, and gives the outcomes that were unsettled at that revision. 0 stands for the latest.
  etcd::TxnRequest look(uint64_t first, size_t count, int64_t revision) const;
  Result<StreamHistory> seen(const etcd::TxnResponse& response) const;

 private:
  std::string outcome_key(uint64_t number) const;
  Result<std::vector<Outcome>> outcomes_in(const etcd::RangeResponse& found, uint64_t first) const;
  Result<uint64_t> last_in(const etcd::RangeResponse& found) const;
  tl::unexpected<Error> wrong_token(const etcd::RangeResponse& found) const;

  const std::string name_;
  const std::string token_;
  const std::string folder_;
  const std::string token_key_ = folder_ + "token";
  const std::string last_key_ = folder_ + "last";
};

}  // namespace keel
