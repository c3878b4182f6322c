// Whether a holder's health calls for it to give up its VM, and who is to have it. No I/O, and no clock.
#pragma once

#include <array>

#include "protocol/holder/health.h"

namespace keel {

// The most pressing first.
enum class Complaint : uint8_t {
  // With these the holder lets go at once. A hand-over takes a commit and several answers, which it cannot
  // get.
  bad_links,
  stuck,
  reads_hang,
  // With these it hands the VM over.
  out_of_service,
  cannot_run,
  unwanted,
  choked,
  slow_disk,
  no_outlet,
  no_lease_store,
  starved,
};

// The backup that would do best without this complaint, if any would do better than the holder.
std::optional<HostId> choose_heir(const Health& health, Complaint complaint);

// The heir, and every backup that would do as well. One message can be held up for seconds on a bad link.
std::vector<HostId> with_its_equals(const Health& health, const HostId& heir);

// Whether to ask the backups how well they reach each other. That is long before the answer can matter.
bool links_in_doubt(const Health& health);
bool may_be_stuck(const Health& health);

// Times each complaint, since most are borne for a while.
class Complaints {
 public:
  struct Verdict {
    HostId heir;
    std::string why;
    Complaint complaint;
  };

  std::optional<Verdict> reason_to_let_go(const Health& health, Time now);
  std::optional<Verdict> reason_to_hand_over(const Health& health, Time now);
  // The backup through which to reach the lease store, if it is time to hand over for that, and no heir will
  // do.
  std::optional<HostId> way_to_lease_store(const Health& health, Time now) const;
  bool has(Complaint complaint) const;

 private:
  struct Spell {
    Time since;  // As if it had had no respite.
    std::optional<Time> respite_since;
  };

  std::optional<Verdict> judge(Complaint first, Complaint last, const Health& health, Time now);

  std::array<std::optional<Spell>, static_cast<size_t>(Complaint::starved) + 1> spells_;
};

}  // namespace keel
