// Writes the TCP rules that have changed with a release (releases/rule_changes.h) into the VM's record, where
// operators, backups and a rebuild find them. The VM does not wait for that.
#pragma once

#include "protocol/holder/output_commit.h"
#include "protocol/releases/rule_changes.h"

namespace keel {

class RuleKeeper {
 public:
  RuleKeeper(Tenure& tenure, OutputCommit& output) : tenure_(tenure), output_(output) {}

  void advance();
  // Holds a restart's result back until the record has its rules, so that the caller's next change follows
  // them.
  Callback<> once_written(Callback<> done);

 private:
  struct Written {
    size_t changes = 0;
    Revision revision = 0;
  };

  void write(const std::vector<RuleChange>& changes, const Result<VmRecord>& seen);
  void try_again_later();

  Tenure& tenure_;
  OutputCommit& output_;
  Time next_try_ = kLongAgo;  // The end of time while one is under way.
  std::optional<Written> written_;
  std::vector<OutputCommit::Action> waiters_;
  Lifetime life_;
};

}  // namespace keel
