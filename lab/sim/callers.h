// Has VMs make calls of every kind, and compares what they were told with their receivers' books.
#pragma once

#include "sim/operator.h"

namespace keel::sim {

// Whether the VM's disk shows that it has taken the payment from another.
bool has_payment(World& world, const VmAudit& callee, uint32_t payment);

class Callers {
 public:
  Callers(World& world, Clients& clients, Operator& operating)
      : world_(world), clients_(clients), operator_(operating) {}

  void order_any(const std::string& vm);
  // Once all is at rest. A call to a VM may be in doubt only if an operator or a crash has ended its program.
  void check(bool callee_was_interrupted);

 private:
  struct Made {
    const VmAudit* caller = nullptr;
    uint32_t order = 0;
    CallOrder how;
  };

  void check_call_to_vm(const Made& made, uint32_t status, bool callee_was_interrupted);

  World& world_;
  Clients& clients_;
  Operator& operator_;
  std::vector<Made> made_;
};

}  // namespace keel::sim
