// Hiding a token that this host has never had.
#pragma once

#include "protocol/ports/call_outlet.h"

namespace keel {

TokenMark mark_of(std::string_view token);
void hide_marked(std::string& text, const std::vector<TokenMark>& marks);  // With asterisks.

}  // namespace keel
