#pragma once

#include <boost/asio/io_context.hpp>

namespace keel {

// Runs the context until it is stopped or out of work. While events come close together it polls for a
// moment before it sleeps: waking a thread costs its waker more than most events cost, and delays it.
void run_eagerly(boost::asio::io_context& context);

}  // namespace keel
