#pragma once

#include "base/result.h"

namespace keel::files {

// Undoes gzip, zstd, xz or bzip2, which it knows by their first bytes. Anything else comes back as it is.
// Errc::too_large: it would expand to more than `most_bytes`. Errc::invalid: it is damaged or cut short.
Result<std::string> decompress(std::string bytes, size_t most_bytes);

}  // namespace keel::files
