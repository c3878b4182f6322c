// Small files, read and written whole.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace keel {

// Errc::too_large past `limit`, Errc::not_found if it is missing.
Result<std::string> read_file(const std::filesystem::path& file, size_t limit);
// Removes what an editor adds around text and does not show: a byte-order mark, and the last line's end.
std::string_view as_typed(std::string_view text);
// Readers see the old content or the new. It is not synced.
Result<> replace_file(const std::filesystem::path& file, std::string_view content);

}  // namespace keel
