// Keeps a DeviceState in the state image, as a run of events that ends at a zero byte. A checkpoint appends
// its own few events; when the run grows long, one checkpoint rewrites it from the start. Each event
// lies between two bytes that hold the format's version.
#pragma once

#include "base/codec.h"
#include "protocol/state/bulkhead.h"
#include "protocol/state/state.h"
#include "protocol/wire/checkpoint.h"

namespace keel {

class Journal {
 public:
  static Result<Journal> load(const Bytes& image);
  // As it will be after `log`, of which the image may hold any parts already.
  static Result<Journal> replay(const Bytes& image, const std::vector<Checkpoint>& log);
  // Takes in the image's next checkpoint, as `load` would after that was applied. A failure spoils this.
  Result<> follow(const Checkpoint& checkpoint);

  const DeviceState& state() const { return state_; }
  void record(DeviceEvent event);
  // The next changes leave nothing in the image but the present state.
  void forget_history() { changed_ = forgets_ = true; }
  void touch() { changed_ = true; }  // A table has changed, which needs a checkpoint as an event does.
  bool changed() const { return changed_; }
  // Changes to the state image for all that was recorded since the last call.
  Bytes take_changes();

 private:
  Result<> read(const Bytes& pages);
  Bytes write(std::string_view events);

  DeviceState state_;
  Encoder recorded_;
  bool changed_ = false;
  bool forgets_ = false;
  size_t length_ = 0;
  size_t reach_ = 0;  // An earlier, longer run may have left events up to here.
  size_t snapshot_length_ = 0;
  std::string last_page_;  // The events in the page that the run ends in.
};

}  // namespace keel
