#pragma once

#include <boost/asio/io_context.hpp>

#include "base/time.h"
#include "protocol/ports/outlet.h"

namespace keel::bank {

struct Load {
  size_t per_s = 1000;
  size_t swaps = 10'000;
  size_t bytes = 1000;
};

// Sends swaps at random instants over fresh streams and keys, and checks each outcome. Gives the times from
// each send to its answer, shortest first. Runs `context`, which serves the outlet.
Result<std::vector<Duration>> run_load(boost::asio::io_context& context, Outlet& outlet, const Load& load);

}  // namespace keel::bank
