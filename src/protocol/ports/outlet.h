#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "protocol/ports/outlet_digests.h"
#include "protocol/program/outlets.h"

namespace keel {

// Keys and values are any bytes.
struct SwapRequest {
  std::string key;
  std::optional<std::string> expected;  // Nothing: the key must be absent.
  std::string value;

  bool operator==(const SwapRequest&) const = default;
};

struct Outcome {
  uint64_t number = 0;  // A stream's requests count from 1, without gaps.
  bool swapped = false;
  std::optional<std::string> found;  // When refused: what the key held, if anything.

  // Another program can store a longer value than a guest may be given. Only its start is then in `found`.
  static constexpr size_t kMaxFound = limits::kValue + 1;
  bool too_large() const { return found && found->size() > limits::kValue; }

  bool operator==(const Outcome&) const = default;
};

struct Token {
  Generation generation;
  uint64_t attempt = 0;

  auto operator<=>(const Token&) const = default;
};

struct Opened {
  uint64_t last_applied = 0;
  std::vector<Outcome> outcomes;  // Those not yet settled: consecutive, and ending at `last_applied`.
};

struct Batch {
  uint64_t first = 0;  // The number of requests[0].
  std::vector<SwapRequest> requests;
  uint64_t settled = 0;  // Outcomes up to here are in a committed checkpoint, and may be dropped.
};

// What the service still knows about a request that it decided.
struct Decision {
  struct Request {
    std::string key;
    std::string value;
  };

  Outcome outcome;
  std::optional<Request> request;
  std::optional<Generation> latest_sender;  // This generation sent it, or an earlier one.
};

struct StreamHistory {
  uint64_t last_applied = 0;
  std::vector<Decision> decisions;
};

inline constexpr size_t kMaxBatchRequests = 32;
inline constexpr size_t kMaxBatchesInFlight = 32;  // For one stream.

// The external compare-and-swap service. Every call is answered within a few seconds, and is never
// repeated by the outlet itself. `Errc::fenced` means that the stream has a higher token; after any other
// error the call may still take effect.
class Outlet {
 public:
  virtual ~Outlet() = default;

  // Durably refuses lower tokens from now on.
  virtual void open(const std::string& stream, Token token, Callback<Opened> done) = 0;
  // Applies each request once, in order, and returns their outcomes. Needs the very token that opened the
  // stream. Batches overlap in time, so that a slow answer delays no later decision: one that arrives
  // ahead of its turn waits briefly for it, and answers may come in any order.
  virtual void send(const std::string& stream, Token token, Batch batch,
                    Callback<std::vector<Outcome>> done) = 0;
  // Whether this host can reach the service.
  virtual void ping(Callback<> done) = 0;
  // Looks at `count` requests from `first`, settled or not, and changes nothing. A service need not offer
  // this.
  virtual void read(const std::string& /*stream*/, uint64_t /*first*/, size_t /*count*/,
                    Callback<StreamHistory> done) {  // NOLINT(performance-unnecessary-value-param)
    done(fail(Errc::not_found, "the service cannot show a stream"));
  }
};

class CallOutlet;

// Those that this host has been told of.
class Outlets {
 public:
  virtual ~Outlets() = default;

  virtual OutletNames names() const = 0;  // Of those that take swaps.
  // For any other name, an outlet whose every call fails and says why.
  virtual Outlet& named(const std::string& name) = 0;
  virtual OutletDigests digests() const { return {}; }        // Of all kinds.
  virtual OutletNames names_for_calls() const { return {}; }  // To services and to VMs.
  // Null unless it has one of that name that takes calls. The configuration may change, so do not keep it.
  virtual CallOutlet* for_calls(const std::string& /*name*/) { return nullptr; }
  // The name of the VM that an outlet leads to. Empty unless it is of that kind.
  virtual std::string callee_of(const std::string& /*name*/) const { return ""; }
  // Whether an outlet of that kind declares that its VM gives the status only when it has done nothing.
  virtual bool callee_did_nothing(const std::string& /*name*/, uint32_t /*status*/) const { return false; }
  virtual std::vector<std::string> repeatable_at_callee(const std::string& /*name*/) const { return {}; }
};

}  // namespace keel
