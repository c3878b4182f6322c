// Tests that an outlet and the service behind it keep the contract in protocol/ports/outlet.h.
#pragma once

#include "protocol/ports/outlet.h"

namespace boost::asio {
class io_context;
}

namespace keel {

struct Verdict {
  std::string_view rule;
  std::string failure;  // Empty if the rule held.
};

// Runs `context`, which serves the outlet, on the calling thread. Every stream and key that it uses starts
// with "keel-conform-" and a random number, and is left behind.
std::vector<Verdict> check_conformance(boost::asio::io_context& context, Outlet& outlet);

}  // namespace keel
