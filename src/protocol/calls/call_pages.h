// What a VM keeps of its calls in pages, since the journal has no room for it: the keys of calls that are
// over, and responses that no program has read yet.
#pragma once

#include "protocol/calls/call_book.h"
#include "protocol/state/key_clock.h"
#include "protocol/state/table.h"

namespace keel {

class CallPages {
 public:
  CallPages(Journal& journal, PageCache& pages, const std::function<uint64_t()>& draw,
            std::function<Time()> now);

  Duration clock() const { return clock_.read(); }
  Duration expiry_from_now(const Call& call);

  bool has_room_for_keys() const;  // For those of all the calls that a book can have.
  bool has_room_for_responses(size_t count) const;

  // These are false if there is no room, which only a forged export can bring about.
  bool add_key(const Call& call);
  bool add_response(CallId id, std::string_view response);
  void record();  // Before each checkpoint.

  // The rest may miss, as in Table.
  // Of the call, only what a request with its key must know. Nothing once the key has expired.
  std::optional<Call> with_key(const std::string& outlet, const std::string& key);
  std::string response(CallId id);
  void keep_up(const CallBook& book);

 private:
  void drop_expired_keys();
  void drop_read_responses(const CallBook& book);

  Journal& journal_;
  KeyClock clock_;
  Table keys_;
  Table responses_;
  Duration last_expiry_{};  // That this holder has given out.
  Duration next_look_{};    // At the oldest key.
  // In one round a day, keys that will last long move to the end, so that they keep no expired one's room.
  Duration next_round_{};
  uint64_t round_ends_ = 0;
};

}  // namespace keel
