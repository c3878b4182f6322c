// Which name each stand-in has meant to the present program. A stand-in is a hash of its name, and a program
// may remember it for ever. So a later name with the same hash must not get that program's connections.
#pragma once

#include "protocol/network/ipv4.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/state/notes.h"

namespace keel::network {

class StandIns {
 public:
  explicit StandIns(Journal& journal) : journal_(journal) {}

  // Gives the name that has this one's stand-in: itself, unless another came first.
  std::string claim(const std::string& name) {
    const std::string key = to_text(stand_in_for(name));
    const auto& all = journal_.state().extensions;
    if (const auto first = all.find({extension::kStandIn, key}); first != all.end()) return first->second;
    journal_.record(device::Extension{extension::kStandIn, key, name});
    return name;
  }

  void clear() {
    for (const std::string& key : note_keys(journal_.state(), extension::kStandIn))
      journal_.record(device::Extension{extension::kStandIn, key, ""});
  }

 private:
  Journal& journal_;
};

}  // namespace keel::network
