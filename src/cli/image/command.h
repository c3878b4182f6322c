// From an image's command to an executable in its root, so that one which cannot start is refused before
// anything is sent. It throws Error.
#pragma once

#include "files/layers.h"

namespace keel::cli::image {

using Command = std::vector<std::string>;

struct Surroundings {
  files::Layers& root;
  std::string search_path;
  std::string workdir;
};

// The first word becomes an absolute path, and a script gets its interpreter before it.
Command resolve(Command command, const Surroundings& in);

}  // namespace keel::cli::image
