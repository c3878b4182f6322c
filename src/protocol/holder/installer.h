// Puts a program in the VM's memory, and does so again by the program's own policy.
#pragma once

#include "protocol/holder/accounts.h"

namespace keel {

class Admission;
class Inbox;
class Streams;

class Installer {
 public:
  struct Parts {
    Tenure& tenure;
    OutputCommit& output;
    Guest& guest;
    Accounts& accounts;
    Admission& admission;
    Streams& streams;
    Inbox& inbox;
  };

  // The policy acts only while `is_free`: no restart, delete or hand-over has the program in hand.
  Installer(Parts parts, std::function<bool()> is_free) : parts_(parts), is_free_(std::move(is_free)) {}

  const Parts& parts() const { return parts_; }

  // The memory's reading of the clock has to outlive it, and so has what its program is owed. False until
  // `install` has both.
  bool may_install();
  // Records all that goes with the new memory, and gives the changes to cut.
  Bytes install(const Program& program, Duration up_after, const Bytes& image, std::string_view why);

  bool policy_restarts() const;  // The program has ended, and will be started again.
  void follow_policy();
  void reset_policy() { policy_ = {}; }
  const std::string& policy_trouble() const { return policy_.trouble; }

 private:
  struct Policy {
    Duration wait{};  // Before the last restart by the policy.
    Time restarted_at = kLongAgo;
    std::optional<Time> due;  // Never, while the program is being loaded.
    std::string trouble;
  };

  void restart_by_policy(const Program& program, const Result<Bytes>& image);

  const Parts parts_;
  Tenure& tenure_ = parts_.tenure;
  const std::function<bool()> is_free_;
  Policy policy_;
  Lifetime program_life_;
};

}  // namespace keel
