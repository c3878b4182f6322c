// Finds out whether the VMs for which a program waits are only waiting for that program's own VM.
//
// A program that has closed its port as it ends takes no call back. Its callees are then silent for as long
// as it lives, so that silence must not keep it alive.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "protocol/wire/status.h"

namespace keel {

struct Context;

class CallRing {
 public:
  // By the latest round of questions, which it renews. False whenever any of those VMs may go on by itself.
  bool is_closed(Context& context, const std::string& vm, const std::vector<PendingOutput>& pending);

 private:
  struct Round {
    std::set<std::string> asked;
    size_t unanswered = 0;
    bool leads_back = false;
    bool leads_elsewhere = false;
    Lifetime life;
  };

  void follow(Context& context, const std::string& vm, const std::set<std::string>& outlets);

  std::set<std::string> outlets_;  // Those for which the program waits.
  std::unique_ptr<Round> round_;
  Time next_round_ = kLongAgo;
  bool is_closed_ = false;
};

}  // namespace keel
