// Puts a copy among this machine's files.
#pragma once

#include <filesystem>

#include "files/copy.h"

namespace keel::files {

// The copy's top becomes `target`, or is merged with a folder there. It follows no link below that. Nothing
// is written if a file and a folder would meet, and each file appears whole.
Result<> write_copy(const Copy& copy, const std::filesystem::path& target);

}  // namespace keel::files
