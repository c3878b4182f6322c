// A call's response that is too large to take unasked (protocol/ports/guest_calls.h). While there is room,
// the kernel asks for all of it. Otherwise it asks for one part at a time, as the program reads. So a program
// may read its responses in any order, and as late as it likes.
#pragma once

#include "kernel/services/http/unread_bytes.h"
#include "kernel/sockets/socket.h"
#include "vm/call_frames.h"

namespace keel::kernel {

// A method that throws std::bad_alloc can be called again.
class LargeResponse {
 public:
  explicit LargeResponse(uint64_t ticket) : ticket_(ticket) {}

  void on_answer(const vm::AnswerHeader& header, std::string_view piece);
  bool has_all_come() const { return received_ == total_; }

  // Once it has had a part, no failover can make it another response.
  bool has_part() const { return !part_.empty() && (has_all_come() || (is_stored_ && received_ >= asked_)); }
  // Adds a line to the head, before the first part is sent. Gives the size of the whole.
  size_t begin(std::string_view line);
  // Call it when the program has read all so far, and after each answer. True once the last part is sent.
  bool send_to(Socket& socket);
  void give_up();  // Nobody will read it.

 private:
  void ask();

  const uint64_t ticket_;
  uint32_t total_ = 0;
  uint32_t received_ = 0;
  uint32_t asked_ = 0;  // Up to here.
  bool is_stored_ = false;
  bool is_given_up_ = false;
  std::string part_;  // It ends at `received_`.
  UnreadBytes::Charge charge_;
};

}  // namespace keel::kernel
