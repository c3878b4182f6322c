// Brings a request to its VM under one identity, and holds it there through failovers and moves.
//
// Each gets a number under a client's name that only this life of the host uses. It is listed as awaited, so
// that the VM keeps its reply until that is fetched.
//
// Repeats of one key go one at a time. So however many there are, the VM has one of them from each host, and
// those whose callers have left meanwhile cost it nothing. Those that are equal to the first share its reply.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>
#include <unordered_map>

#include "base/lifetime.h"
#include "protocol/wire/submission.h"

namespace keel::gateway {

struct Delivery {
  Result<std::string> reply;
  bool may_have_run = false;  // For an error. It says nothing of other requests with the same key.
};

// For the gateway's thread.
class Courier {
 public:
  static constexpr Duration kLongestHold = 120s;

  using HasLeft = std::function<bool()>;
  struct Ports {
    std::function<void(Submission, Callback<std::string>, HasLeft)> submit;  // As Node::submit.
    std::function<Time()> now;
    std::function<void(Duration, std::function<void()>)> run_after;
  };

  Courier(Ports ports, const HostId& host, BootId life, uint64_t first_number);

  // The submission names its VM's id. `head` is the request's first line and fields, to which the identity is
  // added, and `body` follows them. That must stay valid for as long as `done` exists.
  void deliver(Submission submission, std::string head, std::string_view body, HasLeft has_left,
               std::function<void(Delivery)> done);

 private:
  // Each request carries the list of all that are open under its name, so the names share them out.
  struct Lane {
    std::string client;
    size_t place = 0;  // Among its VM's.
    uint64_t serial = 0;
    std::vector<uint64_t> open;  // In rising order.
    size_t fetched_bytes = 0;    // Of replies that the VM has not yet been told it may drop.
  };
  struct Lanes {
    std::deque<Lane> all;
    std::set<size_t> with_room;  // Their places. The first is taken, so that few names are in use.
  };
  struct Errand {
    Submission submission;  // Each try puts its own body together.
    std::string head;
    std::string_view body;
    HasLeft has_left;
    std::function<void(Delivery)> done;
    Time began;
    std::string likeness;  // If it keeps a key.
    Lane* lane = nullptr;  // Once it has its identity.
    bool may_have_run = false;
  };
  using Errands = std::list<std::shared_ptr<Errand>>;

  static bool keeps_key(const Submission& submission) {
    return submission.idempotency && !submission.idempotency->only_reads;
  }
  static std::string likeness_of(const Submission& submission);
  void begin(const std::shared_ptr<Errand>& errand);
  void end(const Errand& errand, Result<std::string> reply);
  void thin_out(Errands& repeats) const;
  Lane& join_lane(VmId vm, uint64_t number);
  Awaits next_list(Lane& lane) const;
  void send(const std::shared_ptr<Errand>& errand);
  void answered(const std::shared_ptr<Errand>& errand, Result<std::string> reply);
  void release(const Errand& errand, size_t reply_bytes);

  const Ports ports_;
  const BootId life_;
  const std::string owner_;
  uint64_t next_number_;
  std::map<VmId, Lanes> lanes_;
  // By the likeness of the one on its way, for which they wait.
  std::unordered_map<std::string, Errands> repeats_;
  Lifetime lifetime_;
};

}  // namespace keel::gateway
