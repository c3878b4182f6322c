// Bringing a new root to a VM, by sending only what the VM lacks.
#pragma once

#include "client/client.h"
#include "files/tree.h"

namespace keel::cli {

using files::conflict_message;
using files::RootOptions;

struct RootCheck {
  size_t changes = 0;                  // Paths that the root would add, replace or remove.
  std::vector<std::string> conflicts;  // Those of them that the guest has written.
  std::string outline;                 // The root's parcel, without the bytes of any file.
  bool brings_new_content = false;     // Which the disk has in no file, and which is no cache.
};

bool has_root(const Json& vm);

// Changes nothing.
Result<RootCheck> check_root(ApiClient& api, const std::string& vm, const files::Tree& tree,
                             const RootOptions& options);

// Fails if the guest's data has kept out any file of the release that the VM has gone back to.
Result<> check_files_returned(ApiClient& api, const std::string& vm);

// As ApiClient::restart_vm, with the tree in place of `spec.program`. `traffic` grows by the bytes of the
// bodies that go either way.
Result<Json> restart_with_root(ApiClient& api, VmSpec spec, const RestartOptions& restart,
                               const files::Tree& tree, const RootOptions& options,
                               size_t* traffic = nullptr);

}  // namespace keel::cli
