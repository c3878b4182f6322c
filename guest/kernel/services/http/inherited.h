// What earlier programs were still owed at their ends, as their successor reads it at its outlet's URL.
#pragma once

#include <optional>
#include <string>

namespace keel::kernel {

// The response to a request for that URL with this query. Nothing if the query is about something else.
std::optional<std::string> answer_about_inherited(std::string_view method, std::string_view query);

}  // namespace keel::kernel
