// For what a host keeps beside its logs, and can go on without.
#pragma once

#include <spdlog/spdlog.h>

#include "config/files.h"
#include "os/descriptor.h"

namespace keel::host {

// It blocks.
inline void save_durably(const std::filesystem::path& file, const std::string& text) {
  if (!replace_file(file, text) || !sync_path(file) || !sync_path(file.parent_path()))
    spdlog::warn("cannot write {}", file.string());
}

}  // namespace keel::host
