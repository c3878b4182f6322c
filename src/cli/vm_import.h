// What `keel vm import` shares with `keel backup restore`.
#pragma once

#include "cli/export_folder.h"
#include "cli/wait.h"

namespace keel::cli {

struct ImportRequest {
  std::string vm;
  uint64_t id = 0;  // A request with the same id goes on from where this one was broken off.
  bool drill = false;
  std::string outcomes_file;
  std::vector<std::string> hosts;
  WaitOptions wait;
};

// The first step alone. It gives the VM's record, also if this request has made the VM before.
Result<Json> create_for_import(ApiClient& api, const ImportRequest& request, const Manifest& manifest);
// Gives the VM once it is whole on three replicas.
Result<Json> import_folder(ApiClient& api, const ImportRequest& request, const ExportFolder& folder);

}  // namespace keel::cli
