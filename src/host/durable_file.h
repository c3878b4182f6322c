#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace keel::host {

// Adds to the end of a file, making it and its folder if need be, and returns its length once all of it is
// synced. With an `offset`, that is where `bytes` begin: the file takes only what it lacks, and nothing that
// would leave a gap.
Result<uint64_t> append_durably(const std::filesystem::path& file, std::string_view bytes,
                                std::optional<uint64_t> offset = {});

// The whole lines in a range of a file, less any that have a part in a block that the disk cannot read.
struct Lines {
  std::string text;
  uint64_t end = 0;  // The offset after the last.
};
Result<Lines> read_lines_at(int descriptor, uint64_t offset, size_t size);
Result<std::string> read_all_lines(const std::filesystem::path& file, size_t most_bytes);

}  // namespace keel::host
