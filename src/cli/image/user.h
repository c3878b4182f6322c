// From an image's USER to ids, by the image's own /etc/passwd and /etc/group, as Docker does. It throws
// Error.
#pragma once

#include "files/layers.h"

namespace keel::cli::image {

struct User {
  std::string ids;  // As kUserVariable has them.
  std::string home = "/";
};

// `given` is USER or USER:GROUP, each a name or a number. Empty means root.
User find_user(const std::string& given, files::Layers& root);

}  // namespace keel::cli::image
