// What the bench and the load guest say to each other through the inbox, in the form of base/codec.h.
// The two are built and installed together.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/hash.h"
#include "load/random.h"
#include "load/rate.h"

namespace keel::load {

inline constexpr uint32_t kMessageVersion = 3;

inline constexpr const char* kPaymentsOutlet = "payments";

enum class Locality : uint8_t { uniform, zipf, sweep };

// Which pages are touched, and what a touch stores.
struct Touches {
  Locality locality = Locality::uniform;
  double zipf = 0;
  Range changed_bytes{4096, 4096};
  double unchanged = 0;
  double compress = 1;
};

struct MemoryPlan {
  Touches touches;
  double working_set = 1;
  double shift_s = 0;
};

struct DiskPlan {
  Range blocks;
  double append = 0;
  double zipf = 0;
  double read_share = 0;
  double read_recent = 0;
  bool flush_per_instruction = false;
  double flush_period_s = 0;
  double compress = 1;
};

struct SwapPlan {
  std::string own_prefix;
  std::string shared_prefix;
  uint32_t chain = 1;
  bool toggle = false;
  uint64_t keys = 0;          // About how many different ones, and
  uint64_t instructions = 0;  // how many of these to expect. Both only size tables.
  bool is_service = false;    // Its outcomes come in any order.
  std::string account;  // If it is set, calls take the place of swaps. The key of each ends in its number.
};

// Answered, with Ready, once the data is filled.
struct Setup {
  uint64_t seed = 0;
  double filled = 0;
  SwapPlan swaps;
  MemoryPlan memory;
  DiskPlan disk;
  Rate touches;
  Rate block_writes;
  double end = 0;  // Of the background work.
};

struct Ready {
  std::string refusal;  // Empty if the plan fits the VM.
};

// Starts the background work. Answered with nothing.
struct Start {};

enum class KeySpace : uint8_t { own, shared, probe };

// One number for a key. It is never 0.
inline uint64_t key_id(KeySpace space, uint32_t number) {
  return (static_cast<uint64_t>(space) + 1) << 32 | number;
}

// Answered with a Receipt.
struct Instruction {
  uint32_t id = 0;
  KeySpace space = KeySpace::own;
  uint32_t key = 0;
  uint32_t bytes = 0;
  std::string padding;  // Brings the request up to `bytes`.
};

// Answered after its last page, with the time on the run's clock.
struct Burst {
  Touches touches;
  double share = 0;
  uint32_t poll_pages = 256;
};

// Stops the background work and checks every page and block. Answered with Audited.
struct Audit {};

// Answered with a vector of the fresh numbers from this place on.
struct ReadNumbers {
  uint64_t from = 0;
};

using Order = std::variant<Setup, Start, Instruction, Burst, Audit, ReadNumbers>;

struct Request {
  uint32_t version = kMessageVersion;
  double now = -kNever;  // The run's clock. A guest's own may stand still while it is down.
  Order order;
};

// Ties a reply to the guest's state. `after` depends on all its data and on the nanosecond, so a guest
// that goes back to before a reply can never make the next reply follow on from it.
struct Link {
  uint64_t place = 0;
  uint64_t before = 0;
  uint64_t after = 0;

  bool operator==(const Link&) const = default;
};

// What the guest has found wrong with itself. Every reply carries it, so going back cannot hide it.
struct Damage {
  uint64_t count = 0;
  std::string first;

  bool operator==(const Damage&) const = default;
};

// The longest chain has a thousand of these in one reply, which leaves 16 bytes for each.
struct SwapSeen {
  uint32_t number = 0;
  float heard_s = 0;    // When the guest got the outcome, from the request's `now`. It can only be early.
  uint64_t digest = 0;  // outcome_digest

  bool operator==(const SwapSeen&) const = default;
};

struct Receipt {
  uint32_t instruction = 0;
  uint64_t fresh = 0;
  Link link;
  Damage damage;
  std::vector<SwapSeen> swaps;

  bool operator==(const Receipt&) const = default;
};

struct Audited {
  Link link;
  Damage damage;
  Work memory;
  Work disk;
  uint64_t swaps = 0;    // Issued.
  uint64_t numbers = 0;  // Drawn.
  // The oldest numbers survive only as a digest once they outgrow their share of the VM: mix(digest, n).
  uint64_t folded = 0;
  uint64_t folded_digest = 0;
};

// Heads the value of every swap but a toggle, and is all that is needed to make that value again.
struct Stamp {
  uint64_t fresh = 0;
  uint32_t instruction = 0;
  uint16_t step = 0;  // In the instruction's chain.
  uint16_t size = 0;  // Of the value.
};

inline uint64_t request_digest(std::string_view key, std::string_view value) {
  return hash64(value, hash64(key));
}

inline uint64_t outcome_digest(uint64_t request_digest, bool swapped, std::optional<std::string_view> found) {
  return mix(mix(request_digest, swapped ? 1 : 0), found ? hash64(*found) : 0);
}

}  // namespace keel::load
