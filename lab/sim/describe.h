// Protocol values as text, for traces and failure reports.
#pragma once

#include <string>

#include "protocol/wire/messages.h"

namespace keel::sim {

std::string message_name(size_t index);
// The message's name, then its fields in the order of messages.h.
std::string describe(const Message& message);
std::string describe(const VmRecord& record);
std::string describe(Position position);

}  // namespace keel::sim
