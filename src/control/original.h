// What this cluster can confirm about the VM that a copy was exported from.
#pragma once

#include "protocol/lineage/origin.h"
#include "protocol/node.h"

namespace keel {

struct Original {
  enum class Fate : uint8_t {
    unknown,  // It may be in another cluster, or the lease store may have lost it.
    present,
    cut_off,  // It is deleted or halted for good, but hosts that have not heard so may be running it.
    ended,    // Likewise, and no host can be running it.
  };

  Fate fate = Fate::unknown;
  std::optional<Generation> forced;  // It has had no forced recovery after this one.
  std::vector<HostId> hosts;         // Those that may be running it unseen.

  bool has_rules = false;  // For TCP, as its record says.
  Labels labels;           // These two are its record's too, even if it is deleted.
  std::string prefer_site;

  // The rest is known only if its holder has answered.
  std::map<std::string, std::optional<Generation>> senders;  // That opened each outlet's stream.
  std::optional<OutletNames> call_outlets;                   // All at which it has calls, or can make any.
  std::optional<uint64_t> no_calls_since;                    // As in VmStatus.
};

// Whether the lease store has been rebuilt between these two generations of one line of VMs.
bool rebuilt_between(Generation earlier, Generation later);

// Fails if the lease store does not answer.
void find_original(Node& node, Ports ports, const device::Origin& origin, Callback<Original> done);

// A VM needs no lease store to run, so a record that names its copy closes it only once its hosts have heard.
struct Unaware {
  bool holder_answers = false;  // And still takes work.
  std::vector<HostId> hosts;    // Those that may go on with it. None once it is closed for good.
};
void find_unaware(Node& node, Ports ports, const VmRecord& replaced, Callback<Unaware> done);

// A VM that was recovered by force is a copy too: of the history that was given up. This gives the hosts that
// may be running that, which are none unless they could make a quorum.
void find_given_up(Node& node, Ports ports, const VmRecord& recovered, Callback<std::vector<HostId>> done);

}  // namespace keel
