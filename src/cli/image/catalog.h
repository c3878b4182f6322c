// The images in a package, and the choice of one. It throws Error, and Json::exception for a field of the
// wrong type.
#pragma once

#include <set>

#include "cli/image/package.h"

namespace keel::cli::image {

struct Image {
  std::string id;  // The SHA-256 of its configuration.
  std::set<std::string> names;
  std::string platform;  // Such as linux/arm64/v8.
  Json configuration;
  std::vector<Blob> layers;  // From the bottom up.
};

// Empty if the package is neither an OCI layout nor from `docker save`.
std::vector<Image> images_in(const Package& package);

// The only image for linux/amd64 among those that have the name, if one is given.
Image choose(std::vector<Image> images, const std::optional<std::string>& name);

}  // namespace keel::cli::image
