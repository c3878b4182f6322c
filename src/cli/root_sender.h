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
};

bool has_root(const Json& vm);

// Changes nothing.
Result<RootCheck> check_root(ApiClient& api, const std::string& vm, const files::Tree& tree,
                             const RootOptions& options);

// As ApiClient::restart_vm, with the tree in place of `spec.program`. `traffic` grows by the bytes of the
// bodies that go either way.
Result<Json> restart_with_root(ApiClient& api, VmSpec spec, const RestartOptions& restart,
                               const files::Tree& tree, const RootOptions& options,
                               size_t* traffic = nullptr);

}  // namespace keel::cli
