// What a VM's files hold, as a guest's kernel tells its host. Each is a files::contents_of.
#pragma once

#include <string>

namespace keel {

struct FileContents {
  std::string current;   // Of the VM's two releases.
  std::string previous;  // Empty if the disk has none.
  std::string next;      // Once a root has been laid over the current release.
  std::string root;      // Of that root alone. Empty if none comes.
};

}  // namespace keel
