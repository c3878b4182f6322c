// The attempts that this host began for VMs that it holds no more. It tells their holders how each ended.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "protocol/wire/calls.h"

namespace keel {

struct Context;

// One attempt, which may outlast the primary that began it.
struct Flight {
  Attempt attempt;
  std::function<void()> on_end;
};

class LeftCalls {
 public:
  explicit LeftCalls(Context& context) : context_(context) {}

  // `report` lacks only its attempt.
  void add(const std::string& vm_name, CallReport report, std::shared_ptr<Flight> flight);
  void tick();
  void on(const CallReportTaken& taken) { left_.erase({taken.vm, taken.call, taken.sender}); }
  std::vector<std::string> vms() const;  // By name, each once.

 private:
  struct Left {
    std::string vm_name;
    CallReport report;  // Its attempt stays pending.
    std::shared_ptr<Flight> flight;
    Time since;  // It was added, or its attempt ended.
    Time due = kLongAgo;
    // Of a large response, which goes only when its turn has come.
    Time whole_due = kLongAgo;
    Duration whole_wait{};  // 0 until then.
  };

  void show_life();
  void send(Left& left);
  void send_with_attempt(const Left& left);
  void send_large_responses();
  void send_to_holder(const std::string& vm_name, const CallReport& report);
  void look_for_holders();

  Context& context_;
  std::map<std::tuple<VmId, CallId, Generation>, Left> left_;
  Time next_sign_ = kLongAgo;
  Time next_look_ = kLongAgo;
  Lifetime life_;
};

}  // namespace keel
