// Keeps text from guests, files and hosts from driving the user's terminal.
#pragma once

#include <string>

namespace keel::cli {

// Spells out control characters other than newline and tab, and bytes that are not UTF-8. JSON stays JSON.
std::string printable(std::string_view text);

// From now on, all that is written to stderr is made printable, and so is stdout if it is a terminal. A pipe
// or a file gets the data untouched. This is done to the streams so that no command can forget it.
void guard_terminal();

// Flushes stdout. True if any of it so far could not be written.
bool output_is_lost();

}  // namespace keel::cli
