// Decides how far a guest may run ahead of its replicas.
#pragma once

#include "protocol/holder/commit_window.h"
#include "protocol/holder/group.h"

namespace keel {

// What the guest may cut beyond the checkpoints already in the log.
struct Room {
  uint64_t epochs = 0;
  int64_t bytes = 0;
  uint64_t epoch_bytes = 0;
};

class Pacer {
 public:
  Pacer(Context& context, const Replica& local, const Group& group)
      : context_(context), local_(local), group_(group), sampled_at_(context.now()) {}

  void tick();
  void committed(CheckpointNumber number, Duration took);
  Room room();

 private:
  struct Brake {
    int64_t limit = 0;  // The log's size may reach this, plus half of what the replica applies.
    Time since;
  };
  struct Speed {
    uint64_t applied_bytes = 0;  // At the last sample.
    double lately = 0;           // Bytes applied, with older samples counting for less.
    Time moved_at = kLongAgo;
    Duration stride{};  // The longest recent gap between its signs of progress, while slow.
    bool slow = false;  // Much slower than its peers, so not waited for.
    int fair_samples = 0;
    std::optional<Brake> brake;  // While it lags.
  };

  bool braked_by_copy(const HostId& host, const Feeder& feeder) const;
  int64_t room_for(const HostId& host, const Feeder& feeder, Time now);

  Context& context_;
  const Replica& local_;
  const Group& group_;
  CommitWindow window_;
  std::map<HostId, Speed> speeds_;
  Time sampled_at_;
};

}  // namespace keel
