// The lines of one file of the audit trail, from copies of which some may be damaged.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/json.h"

namespace keel::cli {

struct AuditLines {
  struct Version {
    uint64_t offset = 0;
    std::vector<std::string> hosts;
    Json line;
  };

  std::vector<Json> lines;        // In the file's order.
  std::set<std::string> damaged;  // The hosts whose copies differ from those lines.
  std::vector<Version> disputed;  // Each version of the lines that have several, none of which shows damage.
  bool whole = true;              // Else some line is in no copy, or is disputed.
};

// `copies` are by host. A sound copy may be only the beginning of the file.
AuditLines compare_copies(const std::map<std::string, std::string>& copies);

}  // namespace keel::cli
