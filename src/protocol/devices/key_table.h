// Idempotency keys: those of the requests that are open, and a table of those that have been answered.
//
// Keys age by a clock that counts only while the VM has a primary, and that a successor takes up from its
// last committed reading. It is never ahead of real time, so no jump of a host's date can end a key early.
//
// Nobody knows how large a reply will be. So each open key holds room for the largest, and a reply always
// fits.
// The table is larger than the VM's room for keys, so that many can be open even when that is almost full.
#pragma once

#include "protocol/devices/table.h"
#include "protocol/wire/submission.h"

namespace keel {

class KeyTable {
 public:
  struct Kept {
    Idempotency first;                 // Only its fingerprint and binding.
    std::optional<std::string> reply;  // Nothing if the guest ended first.
  };
  enum class Room : uint8_t { free, held_by_open_keys, full };

  KeyTable(Journal& journal, PageCache& pages, std::function<uint64_t()> draw, std::function<Time()> now);
  void grow_to(ImageSizes sizes) { table_.grow_to(sizes); }
  static Result<> check(const Idempotency& idempotency);
  static bool is_repeat(const Idempotency& first, const Idempotency& later);

  const Idempotency* find_open(const std::string& key) const;
  // These two may miss.
  std::optional<Kept> find(const std::string& key);
  void drop_expired();
  Room room() const;  // For one more key, which has just been looked for.

  // Requests with other tickets are ignored.
  void admit(uint64_t ticket, Idempotency idempotency);
  void taken(uint64_t ticket);
  void withdraw(uint64_t ticket);  // It was not taken.
  void replied(uint64_t ticket, const std::optional<std::string>& reply);
  uint64_t closings() const { return closings_; }  // Rises whenever a key stops being open.

  void keep_up();  // It may miss.
  void record();   // Before each checkpoint.

 private:
  Duration clock() const { return now_() - clock_began_; }

  Journal& journal_;
  std::function<Time()> now_;
  Table table_;
  Duration recorded_clock_;
  Time clock_began_;
  std::map<uint64_t, Idempotency> open_;  // By ticket.
  boost::unordered_flat_map<std::string, uint64_t> tickets_;
  uint64_t closings_ = 0;
  Duration first_expiry_{};  // The oldest key does not expire before this.
};

}  // namespace keel
