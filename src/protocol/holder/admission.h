// Decides when a guest is given the requests that wait in its inbox.
#pragma once

#include "protocol/holder/guest.h"
#include "protocol/holder/loans.h"
#include "protocol/holder/output_commit.h"
#include "protocol/holder/overtaking.h"

namespace keel {

class Streams;

class Admission {
 public:
  // While `holds_requests`, a restart or a delete keeps new ones waiting.
  Admission(Tenure& tenure, const OutputCommit& output, Guest& guest, Inbox& inbox, const Streams& streams,
            Calls& calls, std::function<bool()> holds_requests);

  void tick();
  void advance();
  void give_requests();
  void take_back_requests();  // Those that the guest has yet to take.

  void note_taken(const GuestInput& input);
  void note_outputs(const Epoch& epoch);  // Before the devices take them.

  Places places() const;
  Waits waits() const { return loans_.waits(); }
  std::string why_requests_wait() const;  // Empty unless one has waited for a place or for memory.

 private:
  bool needs_call_back();
  bool needs_guard() const;
  void note_dead_outlets(bool kernel_tells);
  void overtake();

  Tenure& tenure_;
  const OutputCommit& output_;
  Guest& guest_;
  Inbox& inbox_;
  const Streams& streams_;
  Calls& calls_;
  const std::function<bool()> holds_requests_;
  Overtaking overtaking_;
  Loans loans_;
  size_t taken_in_epoch_ = 0;  // Requests.
  size_t taken_in_last_epoch_ = 0;
  uint64_t used_at_rest_ = 0;                // As in Places.
  std::optional<Time> callee_silent_since_;  // While requests are held.
};

}  // namespace keel
