// How long this host has known that each hostname's VM is deleted.
//
// A hostname passes on only when its keys have outlived their VM. Dates cannot show that, since any host's
// may be wrong or jump. So each host counts by its own steady clock, and its next life goes on from the saved
// count.
#pragma once

#include <map>

#include "gateway/exposure.h"

namespace keel::gateway {

class DeletionAges {
 public:
  DeletionAges(const std::string& saved, Time now);

  void see(const Exposure& exposure, Time now);
  Duration of(const Exposure& exposure, Time now) const;
  std::string to_save(Time now) const;

 private:
  struct Deletion {
    int64_t stamp = 0;  // The record's `vm_deleted_ns`, which tells it from the hostname's other deletions.
    Time known_since;
  };

  std::map<std::string, Deletion> deletions_;  // By hostname.
};

}  // namespace keel::gateway
