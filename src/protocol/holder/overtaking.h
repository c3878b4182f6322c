// Lets requests for a working outlet pass those for a dead one, once those have filled a service.
//
// A request that the program has accepted cannot be taken back, so the memory that is left must not go to
// more of the same. It goes only to a request that lacks a word which all the stuck ones have
// (request_words.h). If that gets stuck too, the word is common no longer. So wrong guesses soon end, however
// many requests wait.
#pragma once

#include <bitset>

#include "protocol/holder/places.h"
#include "protocol/holder/request_words.h"

namespace keel {

class Overtaking {
 public:
  struct DeadOutlets {
    std::bitset<limits::kOutlets> places;  // In the program's list.
    uint64_t outputs = 0;
  };

  // Unless the kernel `tells` of repeated swaps, any request may have made one.
  void note_outlets(const DeadOutlets& dead, bool tells, const DeviceState& state, const Inbox& inbox);
  void note_call(const GuestCall& call, const DeviceState& state);  // Or a note of the kernel's.
  void note_taken(const GuestRequest& request, Time now);
  // One request may have many outputs at a dead outlet, and they stay there if it gives up. But only a
  // request that was open when one was last made or repeated can be waiting for any.
  uint64_t stuck_at_most(const DeviceState& state) const;
  // Takes the requests that may pass now out of the inbox's line.
  std::vector<GuestRequest> give(Inbox& inbox, const Places& places, Time now);

 private:
  struct Seen {
    RequestWords words;
    std::optional<Time> taken_at;
  };

  void suspect_open_requests(const DeviceState& state);
  Seen& see(const GuestRequest& request);

  DeadOutlets dead_;
  uint64_t last_ticket_ = 0;
  bool fills_an_outlet_ = false;   // Then further requests are stuck in their writes, and have no output.
  std::map<uint64_t, Seen> seen_;  // By ticket, and only while an outlet is dead.
};

}  // namespace keel
