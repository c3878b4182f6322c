// What a host has seen of one VM while it was the primary: the latest instructions, and the recent load.
// It is only for operators to read. Only its ties are stored, and no decision of a host depends on it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "protocol/ports/machine.h"
#include "protocol/usage/reply_tally.h"
#include "protocol/usage/ties.h"
#include "protocol/usage/vm_counts.h"
#include "protocol/wire/status.h"

namespace keel {

// One host's part in an instruction. A step counts only once it is committed, since a failover can undo it.
struct Sighting {
  struct Step {
    Time at;
    CheckpointNumber checkpoint = 0;
    std::optional<Time> committed;
  };
  // The guest issued it straight after it took the request, or the outcome of an earlier swap of this list.
  struct Swap {
    Step issued;
    std::string outlet;
    uint64_t number = 0;
    std::string key;
    bool alone = false;  // The guest can have issued it for no other request.
    std::optional<Time> answered;
    bool swapped = false;
  };

  std::string client;
  uint64_t number = 0;
  uint64_t owner = 0;  // A hash, and only for the name that every owner has.
  Generation generation;
  std::optional<Time> arrived;  // Nothing if an earlier primary admitted it.
  std::optional<Step> taken;
  std::optional<Step> replied;
  std::vector<Swap> swaps;
  size_t more_swaps = 0;
};

class Activity {
 public:
  static constexpr size_t kSightings = limits::kRememberedReplies;
  static constexpr size_t kSwapsEach = 16;
  static constexpr Duration kWindow = 2s;

  // A new primary begins. What the last one had not committed stays so.
  void begin(Generation generation);
  // With no time, an earlier primary's guest has taken it.
  void admit(uint64_t ticket, const std::string& client, uint64_t number, std::string_view owner,
             std::optional<Time> now);

  // For a swap of that request that is still open.
  void recall_swap(uint64_t ticket, uint64_t id);

  // These describe one epoch, in the guest's order. It will be in the checkpoint that `open_epoch` names.
  void open_epoch(CheckpointNumber checkpoint, Time now, const DeviceState& state = {});
  void took(const GuestInput& input);
  // `id` is the guest's. `open_requests` counts those that the guest has taken and not answered. Unless it
  // handles its inputs `in_order`, it may be at work on one that is no longer open.
  void issued(uint64_t id, const std::string& outlet, const std::string& key, size_t open_requests,
              bool in_order = true);
  std::optional<ServiceError> replied(const GuestReply& reply);
  void count(const Epoch& epoch);

  std::vector<ties::Tie> take_ties() { return std::exchange(ties_, {}); }  // Those made since the last call.

  void abandoned(const std::vector<uint64_t>& tickets);
  void program_changed();
  void answered(const Outcome& outcome, Time now);
  // `released` gets the arrival of each request whose first swap this commits.
  void committed(CheckpointNumber checkpoint, size_t bytes, Time now,
                 const std::function<void(Time)>& released = {});
  // `cpu` gives the present machine's total, and is seldom called.
  void tick(Time now, const std::function<Duration()>& cpu);
  void count_cpu(Duration of_machine);  // Likewise.
  void machine_started() { counted_cpu_ = {}; }

  std::vector<Sighting> find(const std::string& client, uint64_t number, std::string_view owner) const;
  LatestReplies latest_replies() const { return tally_ ? tally_->latest() : LatestReplies{}; }
  Usage usage() const;
  const VmCounts& counts() const { return counts_; }
  static uint64_t owner_key(const std::string& client, std::string_view owner);

 private:
  using Serial = uint64_t;  // Counts sightings. Each has the place in the ring of the one kSightings before.
  struct Place {
    Serial serial;
    size_t swap;
  };
  struct Uncommitted {
    CheckpointNumber checkpoint;
    Serial serial;
  };
  struct EpochCounts {
    CheckpointNumber checkpoint;
    Time cut_at;
    uint32_t replies, swaps, calls, blocks, console_bytes;
  };
  struct Totals {
    uint64_t replies = 0;
    uint64_t errors = 0;
    Duration waited{};
    Duration longest{};
    uint64_t bytes = 0;
  };

  Sighting* at(Serial serial);
  Sighting::Step step_of(Serial serial);

  std::deque<Sighting> ring_;
  Serial next_ = 0;
  Generation generation_;
  boost::unordered_flat_map<uint64_t, Serial> by_ticket_;  // Until the reply.
  boost::unordered_flat_map<uint64_t, Place> by_swap_;     // Until the guest has taken the outcome.
  std::deque<Uncommitted> uncommitted_;
  Sighting::Step epoch_;
  std::vector<ties::Tie> ties_;
  std::optional<Serial> cause_;  // Of the input that the guest took last.

  std::optional<ReplyTally> tally_;  // From the present program's first epoch.

  Time window_began_;
  Duration cpu_{};
  Totals totals_;
  Usage usage_;

  VmCounts counts_;
  std::deque<EpochCounts> uncommitted_epochs_;
  Duration counted_cpu_{};  // Of the present machine.
};

}  // namespace keel
