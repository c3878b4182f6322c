// Decides how far a guest may run ahead of its replicas.
#pragma once

#include "protocol/flow/outputs_first.h"
#include "protocol/holder/group.h"

namespace keel {

// What the guest may cut beyond the checkpoints already in the log.
struct Room {
  uint64_t epochs = 0;
  int64_t bytes = 0;
  uint64_t epoch_bytes = 0;
  // For epochs with outputs.
  uint64_t output_epochs = 0;
  int64_t output_bytes = 0;
};

class Pacer {
 public:
  Pacer(const Context& context, const Replica& local, const Group& group)
      : context_(context), local_(local), group_(group), outputs_first_(context.now()) {}

  void cut(Haste haste);  // The log has a new checkpoint.
  void committed();
  Room room() const;

 private:
  struct Cut {
    Haste haste;
    Time at;
  };

  bool waits_for(const HostId& host) const;
  bool is_too_far_behind(const HostId& host, const Feeder& feeder) const;

  const Context& context_;
  const Replica& local_;
  const Group& group_;
  std::deque<Cut> uncommitted_;
  flow::OutputsFirst outputs_first_;
};

}  // namespace keel
