// The file that `keel apply` reads. docs/operations/apply.md describes it.
#pragma once

#include <filesystem>

#include "cli/vm_expose.h"
#include "client/client.h"
#include "files/tree.h"

namespace keel::cli {

// One [[vm]] table.
struct Declaration {
  std::vector<std::string> names;
  VmSpec spec;         // Without a name, and without a root's files.
  std::string digest;  // Of the executable, or of what the root holds.
  std::shared_ptr<const files::Tree> root;
  files::RootOptions root_options;
  std::optional<Duration> grace;
  std::map<std::string, std::vector<std::string>> hostnames;  // By VM, for those that have any.
  Json exposure = Json::object();                             // The settings of all of them.

  bool is_job() const;      // By declaration, or by default.
  bool runs_again() const;  // As a worker, or by its policy.
};

// With the defaults spelt out, since a VM keeps a declaration that it is not given. `program` is that field
// of the VM.
Declarations in_full(Declarations given, const Json& program);

// It reads the programs and secrets too.
Result<std::vector<Declaration>> read_declarations(const std::filesystem::path& file);

}  // namespace keel::cli
