#pragma once

#include <boost/asio/io_context.hpp>

namespace keel {

// Runs the context until it is stopped or out of work. While events come close together it polls for a
// moment before it sleeps: waking a thread costs the waker more than most events do, and delays both.
void run_event_loop(boost::asio::io_context& context);

}  // namespace keel
