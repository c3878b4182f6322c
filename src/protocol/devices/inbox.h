// Admits clients' requests, so that each reaches the guest once and every retry gets the same answer.
#pragma once

#include "protocol/devices/journal.h"
#include "protocol/messages.h"

namespace keel {

class Inbox {
 public:
  // Runs an action once the journal as it now stands is committed.
  using AfterCommit = std::function<void(std::function<void()>)>;

  Inbox(Journal& journal, Generation generation, AfterCommit after_commit);

  // Gives the request for the guest, if it is new. `closed` says why the VM takes none now.
  std::optional<GuestRequest> submit(Submission submission, Callback<std::string> done,
                                     const std::string& closed);
  void recall_open();  // The requests that the journal shows as taken.
  void taken(const GuestRequest& request);
  bool is_open(uint64_t ticket) const { return journal_.state().open.contains(ticket); }
  void replied(uint64_t ticket, std::optional<std::string> reply);
  // The guest has ended, and will reply to nothing that it took.
  void abandon_open();
  Result<> remove_client(const std::string& client);

  size_t open_requests() const { return open_.size(); }

 private:
  struct Waiter {
    uint64_t digest;
    Callback<std::string> done;
  };

  // Admitted, and not yet replied to.
  struct Open {
    uint64_t digest = 0;
    bool taken = false;
    std::vector<Waiter> waiters;
  };

  // The final answer, once the journal holds one.
  std::optional<Result<std::string>> verdict(const RequestKey& key, uint64_t digest) const;
  Result<> check_room(const Submission& submission) const;
  static void wait(Open& request, Waiter waiter);
  void answer(Callback<std::string> done, Result<std::string> result);
  void answer_waiters(const RequestKey& key, std::vector<Waiter>& waiters);

  Journal& journal_;
  AfterCommit after_commit_;
  uint64_t last_ticket_;
  std::map<RequestKey, Open> open_;
  size_t queued_bytes_ = 0;  // Of those not yet taken.
};

}  // namespace keel
