// From an image's command to an executable in its root. The guest's kernel has no `exec`, so what a
// container's runtime and Linux would do on the way there is done here. It throws Error.
#pragma once

#include "files/layers.h"

namespace keel::cli::image {

using Command = std::vector<std::string>;

struct Surroundings {
  files::Layers& root;
  std::string search_path;
  std::string workdir;
};

// The first word becomes an absolute path, and a script gets its interpreter before it. A shell or another
// program whose work is to start programs is refused, unless the operator has named it.
Command resolve(Command command, bool is_operators, const Surroundings& in);

}  // namespace keel::cli::image
