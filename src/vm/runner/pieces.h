// The pieces of files that the daemon has for the guest's kernel. They have a ring of their own, since a
// program may leave its inputs untaken for ever.
#pragma once

#include <cerrno>

#include "vm/kernel_interface.h"
#include "vm/runner/system.h"

namespace keel::vm {

class Pieces {
 public:
  explicit Pieces(GuestState& state) : state_(state) {}

  // Whether the kernel is to be told. After that it asks by itself, until it finds none.
  bool are_news() {
    return (ring_.peek() || (state_.piece_wait == PieceWait::amid_copy && !gave_any_)) &&
           state_.piece_wait != PieceWait::told && state_.kernel_version >= kFirstToTakePieces;
  }
  bool tell_news() {
    if (!are_news()) return false;
    state_.piece_wait = PieceWait::told;
    return true;
  }

  // KernelCall::take_piece. `give` gets the piece, and returns the call's result.
  template <class Give>
  int64_t take(bool amid_copy, Give give) {
    if (amid_copy && !gave_any_) return -ECANCELED;
    const std::optional<Frame> frame = ring_.peek();
    if (!frame) {
      state_.piece_wait = amid_copy ? PieceWait::amid_copy : PieceWait::between_copies;
      return 0;
    }
    const int64_t result = give(frame->body);
    ring_.pop();
    gave_any_ = true;
    if (channel().control.pieces_held.exchange(0) != 0) ring_doorbell();
    return result;
  }

 private:
  GuestState& state_;
  RingReader ring_{channel().control.pieces, channel().pieces};
  bool gave_any_ = false;
};

}  // namespace keel::vm
