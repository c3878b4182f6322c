// Ends a connection after the program's response, as a patient client would.
#pragma once

#include "kernel/sockets/socket.h"

namespace keel::kernel {

// Keeps the socket open, and discards what comes, until the program closes its end. To close sooner would
// fail the writes of a handler that is still running, or cancel it. `will_close` is whether the response says
// that the program closes the connection. Otherwise it is told at once that no other request comes.
void hang_up(SocketPointer socket, bool will_close);

}  // namespace keel::kernel
