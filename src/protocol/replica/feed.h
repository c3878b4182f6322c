#pragma once

#include "protocol/replica/replica.h"

namespace keel {

// What one host offers to other replicas under one generation. Its owner keeps it up to date.
struct Feed {
  Context& context;
  Replica& local;  // Whose images a copy reads. The log reaches back at least to what it has applied.
  const Log& log;
  // A checkpoint has changed in this host's memory, so no replica will ever take it.
  std::function<void(CheckpointNumber)> on_damage;
  std::optional<CheckpointNumber> own_vote;  // What `local` holds durably, under the log's stamp.
  CheckpointNumber adopted = 0;
  CheckpointNumber committed = 0;
  CheckpointNumber keep_after = 0;
  CheckpointNumber last_output = 0;  // Nobody waits for a later checkpoint, or would miss one.
  Time answered_at = kLongAgo;       // When the guest last gave an output, or had no input to answer.
  bool urgent = false;               // Nothing commits until another replica has caught up.
  // No majority of members is in touch, so no copy could bring commits back. This host's own lateness looks
  // the same, and must not bring it more work.
  bool cut_off = false;
};

}  // namespace keel
