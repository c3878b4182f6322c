// Asks the holders of the VMs to which one VM's calls lead what their programs are waiting for
// (wait_graph.h).
#pragma once

#include "base/lifetime.h"
#include "protocol/calls/wait_graph.h"
#include "protocol/context.h"

namespace keel {

bool asks_for_waits(const Submission& submission);

class CallCycles {
 public:
  CallCycles(Context& context, std::string self) : context_(context), self_(std::move(self)) {}

  // Asks those VMs again as their answers grow old, and forgets the others.
  void refresh(const Waits& own);
  // It has each of them. One that has not answered waits for nothing.
  const std::map<std::string, Waits>& others() const { return others_; }

 private:
  struct Question {
    std::optional<Time> due = kLongAgo;  // Nothing while it is under way.
    Lifetime life;
  };

  void ask(const std::string& vm);

  Context& context_;
  const std::string self_;
  std::map<std::string, Waits> others_;
  std::map<std::string, Question> questions_;
};

}  // namespace keel
