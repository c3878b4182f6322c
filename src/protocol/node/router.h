// Takes a client's request to the VM's primary, wherever that is or comes to be. The inbox makes repeats
// harmless, so the router simply sends again whenever the primary may have changed.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <unordered_map>

#include "protocol/holder/primary.h"
#include "protocol/node.h"
#include "protocol/node/link_times.h"

namespace keel {

class Router {
 public:
  using FindPrimary = std::function<Primary*(const std::string& name)>;

  Router(Context& context, FindPrimary local_primary);

  void submit(Submission submission, Callback<Answer> done, std::function<bool()> caller_has_left);
  void tick();
  // The VM's record has changed, or its Primary on this host has come or gone.
  void reroute(const std::string& name);
  void on(const HostId& from, Submit submit);
  void on(const HostId& from, Submitted submitted);
  void on(const HostId& from, const Restarting& restarting);
  void on(const HostId& from, const Remind& remind);
  void on(const HostId& from, const Missing& missing);
  void on(const HostId& from, const Declined& declined);
  void on(const HostId& from, const AskAge& ask);
  void on(const HostId& from, const Age& age);

 private:
  using Origin = std::pair<HostId, uint64_t>;  // Another host's call.
  // A host's calls begin at a random number.
  struct HashOfOrigin {
    size_t operator()(const Origin& origin) const { return origin.second; }
  };

  struct Waiting;
  struct Call {
    Submission submission;
    Callback<Answer> done;
    std::optional<Origin> origin;  // Such a call is never passed on, so that stale records cannot loop.
    Generation expected;           // By its origin, which may know of a later record than this host.
    Time began;
    std::function<bool()> caller_has_left;
    bool awaits_age = false;  // No primary gets it until its origin has answered an AskAge.
    bool asks_age = false;    // If only to bound the time of later ones.
    uint32_t tries = 0;
    VmId tried_on;
    Generation sent_to;
    Time sent_at = kLongAgo;
    Time reminded_at = kLongAgo;  // Or sent.
    bool missing = false;         // The host that it was last sent to does not have it.
    bool declined = false;
    Time awaited_at = kLongAgo;  // When its caller, or its origin, was last known to be waiting.
    std::set<uint64_t> repeats;  // Calls that wait for this one's reply.
    std::set<uint64_t> behind;   // Repeats of its key, which are sent once it has that.

    Waiting* waiting = nullptr;  // Of its VM.

    bool may_have_run() const { return !submission.is_question && tries > (declined ? 1 : 0); }
  };
  struct Waiting {
    std::set<uint64_t> calls;
    std::map<std::string, size_t> by_owner;
    uint64_t last_replied = 0;  // The latest call to which another host has given the VM's reply.
    Time replied_at = kLongAgo;
    Time asked_at = kLongAgo;
    Time asked_all_at = kLongAgo;
    Time next_read = kLongAgo;
    Time restarting_at = kLongAgo;  // An awaited call's time counts from the end of a restart.
  };

  void add(Call&& call);
  bool restarts_here(const std::string& name) const;
  void ask_age(uint64_t id);
  static bool is_awaited(Call& call, Time now);
  void expire_calls();
  void route(uint64_t id);
  void send_on(uint64_t id, Call& call, const VmRecord& record);
  bool waits_for_same_call(uint64_t id, const Call& call, const VmRecord& record);
  bool waits_for_same_key(uint64_t id, const Call& call, const VmRecord& record);
  void give(uint64_t id, Call& call, Primary& primary, const VmRecord* record);
  bool begin_try(uint64_t id, Call& call);  // False if it has ended the call instead.
  Submission next_try(const Call& call) const;
  void decline(uint64_t id, const VmRecord& record);
  void end_with_its_vm(uint64_t id);
  void sweep(const Waiting& waiting);
  Time unheard_since(const Waiting& waiting) const;
  void look_for(const std::string& name, Waiting& waiting);
  void on_read(const std::string& name, uint64_t last_call, const Result<VmRecord>& record);
  std::vector<uint64_t> calls_for(const std::string& name) const;
  std::unordered_map<uint64_t, Call>::node_type remove(uint64_t id);
  void finish(uint64_t id, Result<Answer> answer);

  Context& context_;
  FindPrimary local_primary_;
  uint64_t last_call_;
  std::unordered_map<uint64_t, Call> calls_;
  std::map<std::string, Waiting> waiting_;
  boost::unordered_flat_map<Origin, uint64_t, HashOfOrigin> origins_;
  // The latest call that was sent on, by the hash of its VM with its client and number, and with its key.
  boost::unordered_flat_map<uint64_t, uint64_t> sent_on_, sent_with_key_;
  LinkTimes link_times_;
  std::map<HostId, uint64_t> last_questions_;  // That each has asked of this host.
  std::map<HostId, Time> questioned_at_;       // When this host last asked each for an age.
  size_t bytes_ = 0;
  Time swept_at_ = kLongAgo;
  Lifetime life_;
};

}  // namespace keel
