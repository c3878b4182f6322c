// A primary's side of awaited.h. It takes the lists that clients send, and shares out the room for their
// replies. It refuses the new requests of those that have much to fetch, and gives up on those that are gone.
// It never gives up on a VM (calls/vm_calls.h), which is asked instead.
//
// The room is in pages, where each open request has space for the largest reply. Until the clients have moved
// there, it is only the journal, and when its room is used the guest waits.
#pragma once

#include "protocol/state/journal.h"
#include "protocol/wire/submission.h"

namespace keel {

class WaitingClients {
 public:
  using Session = Awaited::Session;
  struct Hooks {
    std::function<bool(const RequestKey&)>
        is_past;              // It is not above its floor, or is among the latest replies.
    Awaited::Visit released;  // Nobody will await this reply any more.
    std::function<bool()> has_pages;
  };

  WaitingClients(Journal& journal, Hooks hooks) : journal_(journal), hooks_(std::move(hooks)) {}

  void recall(Time now);  // The sessions that the journal has. Each counts as just heard.
  void tick(Time now);

  // The sender must own `client`, which must be in the table of clients.
  void hear(const std::string& client, const Awaits& awaits, Time now);
  bool knows(const std::string& client, const Awaits& awaits) const {
    return senders_.contains({client, awaits.session});
  }
  // Those that have come too late to be listed. Only this uses `is_past`, and `hear` calls it.
  std::vector<uint64_t> late_numbers(const std::string& client, const Awaits& awaits) const;
  void note_past(const RequestKey& key);  // It has become so since lists that are not recorded were heard.
  // Lists are recorded only when they matter, so that one event stands for many. They do before each reply.
  void record_lists();
  void end_sessions_of(const std::string& client);
  std::set<std::string> clients() const;

  // The lists of VMs that are due to be asked about. None comes again until `hear_ended`.
  std::vector<std::pair<Session, Awaited::List>> questions_for_vms(Time now);
  void hear_ended(const Session& session, const std::vector<uint64_t>& ended, Time now);

  // For a new request, beside `open` others.
  Result<> check_room(const std::string& client, const Awaits& awaits, size_t open) const;
  // These three are for a VM that has only the journal.
  bool may_hold_guest() const { return !hooks_.has_pages() && crowded(); }
  int64_t spare_bytes() const;
  std::optional<std::string> holder_of_all_room() const;  // The client with the most, if there is no room.

 private:
  struct Sender {
    Awaited::List list;  // The latest. The journal's may be older, and lacks the late numbers.
    Time heard_at;
    Time fetched_at;             // When a number last left its list, or it was seen to have no reply there.
    std::vector<uint64_t> late;  // Of the list's numbers, in rising order.
    bool asked = false;
  };
  // Senders that seem gone may only be cut off. So they keep some room together.
  struct Patience {
    Duration silence{};
    Duration fetch{};           // For one that sends lists, and fetches nothing.
    size_t bytes = SIZE_MAX;    // Beyond this, the largest go.
    size_t records = SIZE_MAX;  // Beyond this, those that were heard longest ago.
    bool spares_gateways = false;
  };

  const Awaited& awaited() const { return journal_.state().awaited; }
  size_t used() const { return awaited().bytes() + list_bytes_; }
  bool crowded() const;    // There is over half of what the journal alone could hold.
  size_t records() const;  // A charge for all that is in the journal beside replies' texts.
  void give_up_beyond(const Patience& patience, Time now);
  void record(const Session& session, const Awaited::List& list);
  void end(const Session& session);

  Journal& journal_;
  Hooks hooks_;
  std::map<Session, Sender> senders_;
  std::set<Session> unrecorded_;
  size_t list_bytes_ = 0;  // The charge for all the senders' lists.
  Time roomy_at_;          // When it was last not crowded.
  Time reviewed_at_ = kLongAgo;
};

}  // namespace keel
