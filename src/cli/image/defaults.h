// An image's settings are defaults: a new image replaces the old one's, and the operator's own stay. So a
// program carries a short hash of each that it took from its image, and a setting that matches none is the
// operator's.
#pragma once

#include <set>

#include "client/client.h"

namespace keel::cli::image {

class Defaults {
 public:
  // `running` is the field `program` of a VM that is to be restarted, or an empty object.
  Defaults(const Json& running, VmSpec& spec);

  // Gives `spec` the image's variables, and removes the old image's. Returns all that the program will have,
  // except for secrets.
  Json take_variables(const Json& variables);
  // The ids that the operator has chosen for the program, now or earlier.
  std::optional<std::string> own_user() const;
  // The running program's HOME, unless the operator set that.
  std::optional<std::string> old_home() const;
  // Calls `exposed` only if the operator has chosen no port.
  void take_port(const std::function<uint16_t()>& exposed);
  // Whether the command in `spec` would take the place of another that the operator gave.
  bool displaces_command() const;
  void take_command();
  // Last of all.
  void record();

 private:
  bool was_images(const Json& setting) const;

  const Json& running_;
  VmSpec& spec_;
  std::set<std::string> taken_;
};

}  // namespace keel::cli::image
