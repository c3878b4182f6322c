// What a VM's open calls are waiting for, by way of other VMs' requests and calls.
//
// Nothing shows which request a program makes a call for. But it can only be one that was taken earlier and
// is still open. So each call is paired with the latest such request that has none yet. A request that is
// left without a call is at work: it computes, sleeps, or waits for a lock or a bank.
//
// A pair may be wrong, and what other VMs have said may be a little old. That can change the order in which
// calls get in, and never what becomes of one that has.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"

namespace keel {

// One VM at one moment, as its holder tells it.
struct Waits {
  struct Item {
    std::string vm;       // At the other end. It is empty for a client's request.
    uint64_t number = 0;  // In the callee's inbox, or else a held write's.
    Time since;           // It was taken or made then, by that holder's clock.
  };

  std::vector<Item> taken;  // In the order of their tickets.
  std::vector<Item>
      queued;               // Calls that wait for a place here. Among them are its own, if they are answered.
  std::vector<Item> calls;  // To VMs, whose answers the program awaits.
  std::vector<Item> held;   // Writes of further calls (ports/kernel_notes.h).

  size_t size() const { return taken.size() + queued.size() + calls.size() + held.size(); }
};

std::string encode_waits(const Waits& waits);
Waits decode_waits(std::string answer);  // A host of 0.5.0 tells nothing.

// How sure it is that some of a VM's calls cannot end before a given call or write gets in.
enum class Need : uint8_t {
  none,       // They do not lead to the VM that has made it.
  possible,   // They do, and a lock there could make them wait for any of its calls.
  suspected,  // A request that they wait for has made a call, and may have made this one.
  call_back,  // It descends from one of them, pair by pair.
  knot,       // They wait for it, and nothing that they wait for is at work.
};

class WaitGraph {
 public:
  struct Verdict {
    Need need = Need::none;
    uint32_t depth = 0;  // How many calls it descends from.
  };
  struct Trail {
    std::map<std::pair<std::string, uint64_t>, Verdict> queued;  // At this VM, by caller and number.
    std::map<uint64_t, Verdict> held;                            // Likewise, by number.
    uint32_t deepest_held = 0;                                   // At any VM of a knot.
  };

  // `others` need have only the VMs to which the calls lead.
  WaitGraph(const std::string& self, const Waits& own, const std::map<std::string, Waits>& others);

  // Follows the VM's calls to one callee, or else all. What is not in the result is at most `possible`.
  Trail follow(const std::string& callee = "") const;
  size_t at_work() const { return vms_.front().at_work; }
  // For each of the VM's own requests, the number of its call if that has been made.
  const std::vector<std::optional<uint64_t>>& own_calls() const { return own_calls_; }

 private:
  using Index = uint32_t;
  struct Range {
    Index begin = 0;
    Index end = 0;
  };
  struct Vm {
    Range outputs;
    size_t at_work = 0;
  };
  // A call or a held write. Each VM's stand together, the oldest first.
  struct Output {
    enum class State : uint8_t { held, under_way, queued, taken };

    State state = State::under_way;
    Index caller = 0;
    std::optional<Index> callee;
    uint64_t number = 0;
    std::optional<Index> parent;  // The call that its request is.
    Index queued_at = 0;
    // Once it is taken.
    std::optional<Index> child;
    Range suspects;  // Any of these could be its child instead.
    uint32_t depth = 0;
    bool is_from_self = false;  // It is this VM's, or descends from one that is.
  };
  struct Pairing {
    std::optional<Index> child;
    Range suspects;
  };
  struct Reach {
    std::vector<bool> outputs;
    bool meets_work = false;
  };

  std::optional<Index> find_vm(const std::string& name) const;
  std::vector<Pairing> add_outputs(Index vm, const Waits& waits);  // Gives one for each taken request.
  void measure_descent();
  Reach reach(const std::string& callee, bool with_suspects) const;

  std::vector<std::string> names_;  // This VM's first.
  std::vector<Vm> vms_;
  std::vector<Output> outputs_;
  std::vector<std::optional<uint64_t>> own_calls_;
};

}  // namespace keel
