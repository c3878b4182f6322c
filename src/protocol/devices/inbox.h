// Admits clients' requests, so that each reaches the guest once and every retry gets the same answer.
// A client's name belongs to whoever sent the request that was first admitted under it.
#pragma once

#include <set>

#include "protocol/devices/clients.h"
#include "protocol/devices/hostname_table.h"
#include "protocol/devices/waiting_clients.h"
#include "protocol/wire/submission.h"
#include "protocol/wire/version.h"

namespace keel {

class InboxTables;

// What a guest would have open if it were given one more request.
struct Demand {
  struct Part {
    uint64_t requests = 0;
    uint64_t bytes = 0;  // Of their bodies.
  };

  Part all;
  Part own;           // Of that request's owner.
  Part largest;       // Of the other owner that has the most requests.
  Duration waited{};  // By that request.
  uint64_t size = 0;  // Of its body.
};

// A request is waiting (the inbox holds it), given (a machine has it), taken (the journal has it) and then
// answered. Until it is taken, it can wait again for another machine or program.
//
// Any call may record events in the journal, which the caller must soon put in a checkpoint.
//
// What it remembers may be in pages that have yet to be read (page_cache.h). So a call with a submission must
// follow a `wait_of` that gave nothing (or `can_hear`), a change of a client its `prepare_change`, and any
// other question about clients belongs in a PageCache::attempt.
class Inbox {
 public:
  // Runs an action once the journal as it now stands is committed.
  using AfterCommit = std::function<void(std::function<void()>)>;

  enum class Wait : uint8_t { nothing, pages, keys };  // The last is for an open idempotency key to close.

  struct TakenRequest {
    uint64_t ticket = 0;
    uint64_t number = 0;
    std::string_view owner;
    Time since;  // It is kLongAgo if an earlier holder's guest took it.
  };

  Inbox(Journal& journal, Generation generation, AfterCommit after_commit, const std::function<Time()>& now,
        std::function<uint64_t()> random, std::function<Version()> level);
  ~Inbox();
  InboxTables& tables() const { return *tables_; }
  HostnameTable& hostnames() { return hostnames_; }
  bool attempt(const std::function<void()>& reads) const;
  Wait wait_of(const Submission& submission) const;
  bool can_hear(const Submission& submission) const;     // False while `hear` lacks pages.
  void prepare_change(const std::string& client) const;  // In an attempt.
  // In an attempt. Until one succeeds, requests that an earlier holder admitted have no owner.
  void recall_owners();
  void tick(Time now);

  // Before `submit`. It fails for a request that is for another VM, and may give the submission a tag.
  Result<> address(Submission& submission, VmId own) const;
  // Gives the request for the guest, if it is new. `closed` says why the VM takes none now.
  std::optional<GuestRequest> submit(Submission submission, Callback<std::string> done,
                                     const std::string& closed);
  // Keeps a request that `submit` or `give` gave, until it can be given.
  void hold(GuestRequest request);
  // The oldest waiting request of the owner that has been given the fewest. Nothing if `fits` refuses it.
  std::optional<GuestRequest> give(const std::function<bool(const Demand&)>& fits = nullptr);
  std::optional<GuestRequest> give_from_vm(const std::function<bool(const Demand&)>& fits);
  // Of the owners whose names begin so. Each one's oldest comes first.
  std::vector<const GuestRequest*> waiting_requests(std::string_view owners = "") const;
  bool has_waiting_calls() const;  // Of other VMs.
  bool has_calls() const;          // Waiting or not.
  // The guest may be waiting for any call of these owners, so all that they can have open gets in.
  void expect_calls_of(std::set<std::string> owners) { expected_ = std::move(owners); }
  void turn_away(uint64_t ticket, std::string reply);  // Answers a waiting request in the guest's place.
  Demand demand_with(const GuestRequest& waiting) const;
  GuestRequest give_ahead(const GuestRequest& waiting) {
    return *stop_waiting(waiting.owner, waiting.ticket);
  }
  std::optional<Demand> next_demand() const;  // Nothing if no request is waiting.
  void imported();                            // An import has given the journal its whole state.
  void taken(const GuestRequest& request, Time now = kLongAgo);
  std::vector<TakenRequest> taken_requests() const;  // By ticket.
  bool has_ticket(uint64_t ticket) const { return queued_.contains(ticket) || is_open(ticket); }
  // Whether the present program can be given this body. One with a method or path needs an HTTP port.
  bool suits_program(std::string_view body) const;
  // Refuses the waiting requests that it cannot be given, and those that came by an outdated route.
  void withdraw_unsuited();
  bool is_open(uint64_t ticket) const { return journal_.state().open.contains(ticket); }
  void replied(uint64_t ticket, std::optional<std::string> reply);
  // The guest has ended, and will reply to nothing that it took.
  void abandon_open();
  std::vector<uint64_t> tickets_of(const RequestFilter& filter) const;
  // For an operator, while no guest runs: those that are still open get their final answer, taken or not.
  // Gives how many there were.
  size_t abandon(const std::vector<uint64_t>& tickets);
  std::vector<OpenRequest> list_open() const;  // The oldest first.

  bool knows(const Submission& submission) const;
  // Takes its list of awaited numbers, if it has one and its sender has sent a request. It comes before
  // `wait_of` and `submit`.
  void hear(const Submission& submission);
  const WaitingClients& waiting_clients() const { return waiting_clients_; }
  WaitingClients& waiting_clients() { return waiting_clients_; }
  // For Pace::reply_bytes, of a machine whose epochs so far have had `replied` bytes of replies.
  uint64_t allowance(uint64_t replied) const;
  Result<Numbering> numbering(const Submission& question) const;  // Without the VM's id.
  Fate fate(const Submission& submission) const;                  // Its body does not matter.
  std::string owner_of(const std::string& client) const;
  Result<ClientPage> list_clients(const std::string& after) const;
  Result<> assign_client(const std::string& client, const std::string& owner);
  Result<> remove_client(const std::string& client);  // Its replies and owner. Its numbers stay used.
  Result<> settle_old_names();  // No other holder will repeat a request of a name that was retired.

  // Of a key's `client`. The owner is empty but for the name that every owner has.
  static std::pair<std::string, std::string> name_and_owner(const std::string& entry);
  size_t open_requests() const { return open_.size(); }
  size_t untaken_requests() const { return queued_.size(); }
  bool has_waiting() const { return waiting_count_ > 0; }
  size_t given_untaken() const { return queued_.size() - waiting_count_; }
  size_t older_than(Duration age) const;
  void check() const;  // As in Device.

 private:
  struct Waiter {
    uint64_t digest;
    Callback<std::string> done;
  };

  // Admitted, and not yet replied to.
  struct Open {
    uint64_t digest = 0;
    std::string owner;
    bool taken = false;
    std::vector<Waiter> waiters;
    uint64_t ticket = 0;
    size_t size = 0;  // Of its body. See inbox_notes::body_size for one that an earlier holder admitted.
    Time since;
    Time taken_at = kLongAgo;
    std::string request;  // As in OpenRequest.
    std::optional<HostnameEdition> came_by;
  };

  struct Load {
    size_t open = 0;
    size_t queued_bytes = 0;  // Of those not yet taken.
    size_t waiting = 0;
    size_t given_bytes = 0;  // Of all but those waiting.

    size_t given() const { return open - waiting; }
  };

  Clients& clients() const;
  void recall_open();  // The requests that the journal shows as taken.
  std::optional<Clients::Likeness> find_answered(const RequestKey& key) const;
  std::optional<std::string> reply_to(const RequestKey& key) const;  // For one that is answered.
  void file(const RequestKey& key, uint64_t digest, const std::optional<std::string>& reply);
  void keep_reply(uint64_t ticket, const RequestKey& key, uint64_t digest,
                  const std::optional<std::string>& reply);
  RequestKey look_up_sender(const Submission& submission) const;  // In an attempt.
  bool has_use_for(const Idempotency& idempotency) const;
  bool is_past(const RequestKey& key) const;
  std::vector<std::string> names_in_use() const;
  std::vector<std::string> entries_of(const std::string& client) const;
  RequestKey key_of(const Submission& submission) const;
  bool knows(const RequestKey& key) const { return open_.contains(key) || find_answered(key); }
  Floor floor_of(const std::string& entry, const std::string& owner) const;
  Result<> check_owner(const std::string& entry, const std::string& owner) const;
  bool is_too_old(const RequestKey& key, Floor floor) const;  // For one that it does not know.
  bool has_other_tag(const RequestKey& key, const std::string& tag) const;
  // The final answer, once the journal holds one.
  std::optional<Result<std::string>> verdict(const RequestKey& key, uint64_t digest,
                                             const std::string& owner) const;
  std::optional<Result<std::string>> verdict(const Idempotency& idempotency) const;
  Result<> check_route(const std::optional<HostnameEdition>& came_by) const;
  Result<> check_room(const Submission& submission) const;
  const GuestRequest& next_in_line() const;
  std::optional<GuestRequest> stop_waiting(const std::string& owner, uint64_t ticket);
  RequestKey unqueue(uint64_t ticket);
  void take(uint64_t ticket);
  void unload(const Open& request);
  void claim(const std::string& client, const std::string& owner);
  size_t open_requests_of(const std::string& client) const;
  Result<> check_room_for_floors(size_t count) const;
  Result<> check_at_rest(const std::string& client) const;
  static void wait(Open& request, Waiter waiter);
  void answer(Callback<std::string> done, Result<std::string> result);

  Journal& journal_;
  AfterCommit after_commit_;
  std::function<Version()> level_;
  std::unique_ptr<InboxTables> tables_;
  HostnameTable hostnames_;
  WaitingClients waiting_clients_;
  uint64_t last_ticket_;
  std::map<RequestKey, Open> open_;
  std::map<uint64_t, RequestKey> queued_;  // Those not yet taken, by ticket.
  size_t queued_bytes_ = 0;
  std::map<std::string, std::map<uint64_t, GuestRequest>> waiting_;  // By owner and ticket.
  size_t waiting_count_ = 0;
  std::map<std::string, Load> loads_;  // By owner.
  std::vector<RequestKey> ownerless_;  // Recalled, and perhaps still open.
  std::set<std::string> expected_;
  Time now_;
  std::string last_owner_;
  std::string swept_tag_;
  bool shared_ = false;  // More than one owner has sent to it.
};

}  // namespace keel
