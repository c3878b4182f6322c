// A relay's forwards and reverses, as users write them.
#pragma once

#include "tunnel/relay.h"

namespace keel::tunnel {

// "PORT", "LOCAL_PORT:PORT" or "ADDRESS:LOCAL_PORT:PORT". Without an address it listens on 127.0.0.1, since
// whoever reaches it acts with the user's certificate.
Result<Forward> parse_forward(std::string_view text);
// "TARGET", which is then dialled by that name, or "TARGET=ADDRESS".
Result<Reverse> parse_reverse(std::string_view text);

}  // namespace keel::tunnel
