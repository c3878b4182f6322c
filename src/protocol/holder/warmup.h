// What an heir does while the guest still runs on another host, so that its takeover need not: it starts a
// runner, and loads the VM's devices and keeps them up to date. A takeover can do without either.
#pragma once

#include "protocol/devices/journal.h"
#include "protocol/replica/replica.h"

namespace keel {

class Warmup {
 public:
  Warmup(Context& context, Replica& local) : context_(context), local_(local) {}

  // Answers the holder once it is warm.
  void on(const HostId& from, const Prepare& prepare);
  // Cools down if no hand-over has followed.
  void tick();
  void cool_down();
  // The devices as of all that the replica has applied, if they are at hand.
  std::optional<Journal> take_journal();

 private:
  void on_read(const Result<Bytes>& image);
  void follow(const Checkpoint& checkpoint);
  void drop_journal();

  Context& context_;
  Replica& local_;
  std::optional<Time> asked_at_;
  Machines::Standby standby_;
  std::optional<std::pair<HostId, Prepared>> answer_;  // While the state image is being read.
  std::vector<Checkpoint> meanwhile_;
  std::optional<Journal> journal_;
  CheckpointNumber followed_ = 0;
  Lifetime life_;
};

}  // namespace keel
