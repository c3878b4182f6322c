// Finds out what a held copy could repeat, and lets it run if that is nothing or is accepted
// (protocol/devices/origin.h).
#pragma once

#include "protocol/devices/origin.h"
#include "protocol/node.h"

namespace keel {

struct ReviewRequest {
  VmRecord copy;
  std::map<std::string, SwapRange> accepted;  // By outlet.
  bool resend_open = false;
  GivenDecisions decisions;
  bool by_operator = true;  // Not the one that ends an import.
};

struct Reviewed {
  bool held = false;
  // For each outlet, in the same order. Empty if the VM was not held even before.
  std::vector<Risk> risks;
  std::vector<Findings> findings;
};

// On the copy's holder. It answers once the result is committed, so never if the host loses the VM first.
void review_import(Node& node, Ports ports, ReviewRequest request, Callback<Reviewed> done);

}  // namespace keel
