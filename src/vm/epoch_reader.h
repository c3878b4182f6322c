// Turns a runner's frames into epochs, trusting none of them. For one thread at a time.
#pragma once

#include <vector>

#include "protocol/ports/machine.h"
#include "vm/ring.h"

namespace keel::vm {

class EpochReader {
 public:
  struct Progress {
    std::vector<Epoch> epochs;
    size_t frames = 0;
    bool more = false;  // It stopped at a frame that the budget does not cover.
  };

  EpochReader(RingReader ring, ImageSizes sizes) : ring_(ring), sizes_(sizes) {}

  // Takes frames until the ring is empty or about `budget` bytes are copied. An error is final.
  Result<Progress> read(size_t budget);

 private:
  Result<> take(const Frame& frame, std::vector<Epoch>& epochs);
  Result<> take_changes(std::string_view body);
  Result<> take_swap(std::string_view body);
  Result<> take_call(std::string_view body);
  Result<> take_reply(std::string_view body);
  Result<> take_packet(std::string_view body);
  Result<> take_passing(std::string_view body);
  Result<> take_owed(std::string_view body);
  Result<> take_unlisted(std::string_view body);
  Result<> take_cut(std::string_view body, std::vector<Epoch>& epochs);

  RingReader ring_;
  ImageSizes sizes_;
  std::string changes_;
  std::string packets_;
  size_t packet_count_ = 0;
  size_t reply_bytes_ = 0;             // In `epoch_`.
  std::vector<OwedSwap> owed_;         // The newest first.
  std::optional<OwedList> owed_list_;  // Once that is whole.
  Epoch epoch_;
};

}  // namespace keel::vm
