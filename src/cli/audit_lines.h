// The lines of one file of the audit trail, from copies of which some may be damaged.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/json.h"

namespace keel::cli {

struct AuditLines {
  std::vector<Json> lines;        // In the file's order.
  std::set<std::string> damaged;  // The hosts whose copies differ from those lines.
  bool whole = true;              // Else some line is in no copy, or its copies are evenly divided.
};

// `copies` are by host. A sound copy may be only the beginning of the file.
AuditLines compare_copies(const std::map<std::string, std::string>& copies);

}  // namespace keel::cli
