// The terms on which a VM is exposed, as the VM itself has committed them.
//
// A host routes by its copy of the lease store's records, which may have any age. So each request says which
// edition of its hostname's record it came by, and the VM refuses one that it knows to be outdated.
#pragma once

#include <map>

#include "protocol/state/journal.h"
#include "protocol/wire/submission.h"

namespace keel {

class HostnameTable {
 public:
  explicit HostnameTable(Journal& journal) : journal_(journal) {}

  // Reads the journal. A copy has its original's keys, but not its terms.
  void open(VmId own);

  bool learn(HostnameTerms terms);  // False if it has these, or later ones.
  const HostnameTerms* find(std::string_view hostname) const;
  bool is_outdated(const HostnameEdition& edition) const;
  std::vector<std::string> all_hostnames() const;  // That the VM or an original of it has ever had.

 private:
  Journal& journal_;
  VmId own_;
  std::map<std::string, HostnameTerms, std::less<>> terms_;
  size_t record_bytes_ = 0;
};

}  // namespace keel
