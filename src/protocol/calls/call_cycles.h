// Which of a VM's open calls may be waiting for a given caller. Nothing shows which request a program makes a
// call for, so this follows whole VMs: each one's holder says at which others it has calls open.
//
// The answer only decides whether a request gets a place early (program/places.h), so it may be a little old.
#pragma once

#include "base/lifetime.h"
#include "protocol/context.h"

namespace keel {

class CallCycles {
 public:
  using Counts = std::map<std::string, size_t>;

  CallCycles(Context& context, std::string self) : context_(context), self_(std::move(self)) {}

  // From the VM's open calls by callee, gives for each VM how many of them lead there.
  Counts follow(const Counts& calls) const;
  // Asks those VMs again as their answers grow old, and forgets the others.
  void refresh(const Counts& calls);

 private:
  struct Known {
    std::vector<std::string> callees;
    std::optional<Time> ask_at = kLongAgo;  // Nothing while a question is under way.
  };

  Context& context_;
  const std::string self_;
  std::map<std::string, Known> known_;
  Lifetime life_;
};

}  // namespace keel
