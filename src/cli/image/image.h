// A container image as a root and a program's settings. Hosts see only those. docs/guide/images.md describes
// it.
#pragma once

#include <filesystem>

#include "client/client.h"

namespace keel::cli {

struct ImageOptions {
  std::filesystem::path path;
  std::optional<std::string> name;     // Among several.
  std::optional<std::string> program;  // In place of the entrypoint and the command.
  std::optional<std::string> user;
  bool confirms_command = false;  // The image's own command is wanted, whatever the VM runs now.
};

// Completes `spec`, which has the operator's arguments, variables and port. For a restart, `running` is the
// VM's field `program`.
Result<> take_image(const ImageOptions& options, VmSpec& spec, const Json& running = Json::object());

// Whether a folder, or an uncompressed archive, holds images and is therefore no root.
bool folder_holds_images(const std::filesystem::path& folder);
bool archive_holds_images(std::string_view tar);

}  // namespace keel::cli
