#pragma once

#include <string>
#include <vector>

#include "net/address.h"

namespace keel {

struct EtcdOptions {
  std::vector<Address> members;  // Their client ports. At least one.
  std::string source;            // The host part of the local address to connect from; empty for any.
};

// One member's view of itself. The store has a quorum if some member is `leader`.
struct EtcdMember {
  Address address;
  bool answers = false;
  bool leader = false;
  std::string problem;   // Why it does not answer, or what it complains of.
  bool alarmed = false;  // NOSPACE or CORRUPT, under which etcd refuses writes.
};

}  // namespace keel
