// Where calls to the inbox wait until they can be judged: for pages of its tables, for an idempotency key
// that is open, or for the room that open keys hold. Nothing has been done for a call that is here.
//
// Thousands may wait while thousands of keys close each second. So a call is tried again only when what it
// waits for has happened, or the VM would spend its time on its queue and never work it off.
#pragma once

#include <map>
#include <set>

#include "protocol/devices/inbox.h"

namespace keel {

class KeyTable;

class Lobby {
 public:
  struct Call {
    std::function<Inbox::Wait()> attempt;  // Makes the call, unless it must wait.
    std::function<void(const Error&)> refuse;
    size_t bytes = 0;
    Inbox::Wait wait = Inbox::Wait::pages;
    std::function<bool()> has_left = [] { return false; };  // Its caller. It is then dropped.
    std::shared_ptr<const Submission> keyed;                // If it is a request with a key.
  };

  void add(Call call);
  // Both numbers only rise. True if all that wait for pages will have the next `attempt`.
  bool hear(uint64_t page_supplies, uint64_t key_pages);
  void attempt(KeyTable& keys);  // Those that may now go, in the order in which they came.
  std::vector<std::shared_ptr<const Submission>> keyed() const;
  void refuse_keyed(const std::function<bool(const Submission&)>& is_chosen, const Error& error);

 private:
  using Turn = uint64_t;  // In the order of arrival.
  // Requests of one caller and address all have room for their keys, or all lack it.
  using Sender = std::pair<uint32_t, uint32_t>;

  void insert(Turn turn, Call call, const KeyTable* keys);
  Call extract(Turn turn);
  void join_line(Turn turn);
  void leave_line(Turn turn);
  bool goes(Turn turn, const KeyTable& keys);
  bool gets_room(Turn first, const KeyTable& keys);
  void search_lines(const KeyTable& keys);

  std::map<Turn, Call> calls_;
  Turn last_turn_ = 0;
  size_t bytes_ = 0;
  std::set<Turn> for_pages_;
  std::set<Turn> for_keys_;  // All the others.
  std::set<Turn> woken_;
  std::set<std::pair<std::string, Turn>> by_key_;  // Of `for_keys_`.
  std::map<Sender, std::set<Turn>> lines_;         // Those of them that wait for room.
  std::set<Turn> firsts_;                          // Of each line.
  Turn searched_ = 0;                              // How far the search of `firsts_` has come.
  uint64_t page_supplies_ = 0;
  uint64_t key_pages_ = 0;
};

}  // namespace keel
