// Idempotency keys: those of the requests that are open, and a table of those that have been answered.
//
// A request is judged as of when the first host got it, since hosts may hold it while its key expires. So
// keys stay for a while after that, and a request that is older still is refused.
//
// Nobody knows how large a reply will be. So each open key holds room for the largest, and a reply always
// fits.
// The table is larger than the VM's room for keys, so that many can be open even when that is almost full.
//
// The more a caller or an address has taken, the more it must leave free, so that it cannot shut the others
// out.
#pragma once

#include "protocol/devices/hostname_table.h"
#include "protocol/devices/key_takers.h"
#include "protocol/limits.h"
#include "protocol/state/key_clock.h"
#include "protocol/state/table.h"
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
  void grow_to(ImageSizes sizes);
  static Result<> check(const Idempotency& idempotency);
  static bool is_repeat(const Idempotency& first, const Idempotency& later);
  static bool frees_key(const Idempotency& idempotency, std::string_view reply);

  const Idempotency* find_open(const std::string& key) const;
  std::optional<uint64_t> ticket_of(const std::string& key) const;  // While it is open.
  std::string key_of(uint64_t ticket) const;  // Likewise. Empty if the request has none.
  // These two may miss.
  std::optional<Kept> find(const Idempotency& request);
  void drop_expired();
  Room room(const Idempotency& request) const;  // For its key, which has just been looked for.
  bool is_full_for_some() const;
  bool may_have_forgotten(const Idempotency& request) const;  // Its key, while hosts held it.

  // Requests with other tickets are ignored.
  void admit(uint64_t ticket, Idempotency idempotency);
  void taken(uint64_t ticket);
  void withdraw(uint64_t ticket);  // It was not taken.
  // The request may have waited across a change of release. So of its own terms and those that its hostname
  // has now, the stricter count.
  void replied(uint64_t ticket, const std::optional<std::string>& reply, const HostnameTable& hostnames);
  // The keys that have stopped being open since the last call. None are noted before the first.
  std::vector<std::string> take_closed();

  void keep_up();  // It may miss.
  void record();   // Before each checkpoint.

 private:
  // Begins a key's value. The fingerprint, the binding and the reply follow.
  struct Head {
    Duration expiry{};
    uint32_t fingerprint_size = 0;
    uint16_t has_reply = 0;
    uint16_t binding_size = 0;  // 0.5.0 wrote zeros here.
  };
  // Keys with long lifetimes hold up the dropping of later ones. This shows when it pays to move them.
  struct Survey {
    uint64_t position = 0;                       // It has counted the entries before this.
    Duration until{};                            // And of those, the ones that expire before this.
    std::map<Duration, int64_t> expiring_bytes;  // By the second.
    int64_t expired_bytes = 0;

    void count(const Table::Entry& entry, int sign);
  };

  static constexpr size_t kHeldByOpenKey = limits::kWholeMessage + 4 * kPageSize;

  Duration clock() const { return clock_.read(); }
  size_t capacity() const { return key_room_ + Table::kBytesForOpenKeys; }
  static size_t left_for_others(KeyTakers::Taken taken);
  size_t least_free(
      KeyTakers::Taken taken) const;  // With less, the room is full for one that has taken this.

  // key_table_upkeep.cc
  bool has_spare_room(size_t bytes) const;
  Duration cutoff() const;  // Keys that expired before this may be dropped.
  void drop(const Table::Entry& entry);
  void survey();
  void move_live_keys();

  Journal& journal_;
  KeyClock clock_;
  Table table_;
  size_t key_room_ = 0;
  KeyTakers takers_;
  bool must_record_clock_ = false;
  std::map<uint64_t, Idempotency> open_;  // By ticket.
  boost::unordered_flat_map<std::string, uint64_t> tickets_;
  boost::unordered_flat_map<uint32_t, size_t> open_by_caller_;
  boost::unordered_flat_map<uint32_t, size_t> open_by_address_;
  std::optional<std::vector<std::string>> closed_;
  Duration first_expiry_{};  // The oldest key does not expire before this.
  Survey survey_;
  uint64_t moving_until_ = 0;  // The position before which live keys are being moved to the end.
  size_t moved_bytes_ = 0;     // In this checkpoint.
};

}  // namespace keel
