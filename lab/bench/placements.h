// Where each VM ran, where its replicas were and when it was protected, as the hosts' events tell it.
#pragma once

#include "bench/history.h"

namespace keel::bench {

struct Placement {
  Seconds from = -kNever;
  uint64_t generation = 0;
  std::string primary;
  Seconds resumed = -kNever;  // On that primary.
  Names members;
  bool is_protected = false;
  Seconds last_protected = -kNever;  // The last time that it became so.

  bool has_member(std::string_view host) const { return std::ranges::count(members, host) > 0; }
};

class Placements {
 public:
  explicit Placements(size_t vms) : changes_(vms, {Placement{}}) {}
  explicit Placements(const History& history);

  // Events may come late; one from a generation that has been replaced changes nothing.
  void add(const HostEvent& event);

  size_t size() const { return changes_.size(); }
  const Placement& at(VmIndex vm, Seconds time) const;
  const Placement& latest(VmIndex vm) const { return changes_[vm].back(); }
  const std::vector<Placement>& changes(VmIndex vm) const { return changes_[vm]; }

 private:
  std::vector<std::vector<Placement>> changes_;
};

}  // namespace keel::bench
