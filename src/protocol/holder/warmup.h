// What an heir does while the guest still runs on another host, so that its takeover need not: it starts a
// runner, and loads the VM's devices and keeps them up to date. A claimant does both while it claims and
// fences. In a planned move the runner loads the guest's memory too. A takeover can do without any of it.
#pragma once

#include "protocol/replica/replica.h"
#include "protocol/state/journal.h"

namespace keel {

class Warmup {
 public:
  Warmup(Context& context, Replica& local) : context_(context), local_(local) {}

  void begin();
  // Answers the holder once it is warm.
  void on(const HostId& from, const Prepare& prepare);
  // Cools down if no hand-over has followed.
  void tick();
  void cool_down();
  // The devices as of all that the replica has applied, if they are at hand.
  std::optional<Journal> take_journal();

 private:
  enum class Memory : uint8_t { untouched, loading, loaded };

  void answer_if_warm();
  void on_read(const Result<Bytes>& image);
  bool has_followed(CheckpointNumber number) const;
  void follow(const Checkpoint& checkpoint);
  void drop_journal();

  Context& context_;
  Replica& local_;
  std::optional<Time> asked_at_;
  Machines::Standby standby_;
  Memory memory_ = Memory::untouched;  // In that runner.
  bool unhurried_ = false;
  bool reading_ = false;  // The state image.
  std::optional<std::pair<HostId, Prepared>> answer_;
  std::vector<Checkpoint> meanwhile_;
  std::optional<Journal> journal_;
  Position followed_;
  Lifetime life_;
};

}  // namespace keel
