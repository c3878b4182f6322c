// A VM's connections, as its holder knows them. They are in the journal, so each is known to every holder
// that resumes a guest which has it. An entry is made at the guest's SYN, and goes when its kernel says that
// the connection has ended: nothing is inferred from flags or timers. Only those two moments write anything.
#pragma once

#include <map>

#include "protocol/network/connection_list.h"
#include "protocol/network/filter.h"
#include "protocol/state/journal.h"

namespace keel::network {

// Why a connection is allowed, and which way it goes.
struct Permit {
  bool dialled = false;  // By the guest.
  std::string name;      // In the rule by which it was dialled, if that has one.
  TunnelId tunnel;

  bool operator==(const Permit&) const = default;
};

struct Connection {
  // From the guest's segments in this generation. With these, a reset in either end's name is believed.
  struct Numbers {
    uint32_t next = 0;  // After all that it has sent.
    uint32_t expected = 0;
  };

  Permit permit;
  // The journal has none of these.
  std::optional<Numbers> numbers;
  std::optional<uint32_t> acknowledged;  // By the peer's latest segment.
  bool has_sent_fin = false;
  // The segment that the guest last repeated, and how often since the peer was last heard.
  uint32_t repeated = 0;
  uint32_t unanswered_repeats = 0;
  std::optional<Time> opened_at;
  const HostId* edge = nullptr;  // Where its last packet came in from the hosts' network.
};

// A connection that was cut with bytes on their way, or may have been.
struct Unfinished {
  Ends ends;
  std::string name;
  bool is_counted = false;  // The guest's kernel said how many. Otherwise nobody knows.
  uint32_t unacknowledged = 0;
  uint32_t unread = 0;
};

// What the rule for ending a program needs. Keel sees no payments inside a connection, so any data may be
// one.
struct Traffic {
  static constexpr size_t kMostListed = 64;

  bool has_exchanged_data = false;
  std::vector<Unfinished> unfinished;  // The latest.
  uint64_t unlisted = 0;               // Earlier ones.
  bool is_drained = false;             // The program has ended, and its kernel has told of every loss.
  // The same two, from before a restart's SIGTERM. They count again if the program did not end at that.
  std::vector<Unfinished> excused;
  uint64_t excused_unlisted = 0;
  bool reports_writes = false;  // The program's kernel has sent a guest_notes::Wrote, and so sends them all.

  bool is_empty() const { return !has_exchanged_data && unfinished.empty() && excused.empty(); }
  // For a program that has ended.
  bool may_have_lost_bytes() const { return !unfinished.empty() || (has_exchanged_data && !is_drained); }
};

class Connections {
 public:
  static constexpr size_t kMost = 16'384;  // With those in TIME-WAIT.

  // Whose connections they are. Their peers know no other.
  struct Owner {
    VmId vm;
    Ipv4 address = 0;

    bool operator==(const Owner&) const = default;
  };

  explicit Connections(Journal& journal);

  size_t size() const { return table_.size(); }
  std::vector<Ends> all() const;
  std::vector<Ends> of(const TunnelId& tunnel) const;
  ConnectionList list(Time now) const;
  Connection* find(const Ends& ends);
  Connection& open(const Ends& ends, Permit permit, Time now);
  void close(const Ends& ends);

  Owner owner() const;
  void set_owner(const Owner& owner);

  const Traffic& traffic() const { return traffic_; }
  void note_data();
  void note_write();
  void note_unfinished(const std::vector<Unfinished>& more);
  void note_drained();
  void excuse_unfinished();
  void recall_excused();
  void clear_traffic();

 private:
  void record_traffic();

  Journal& journal_;
  std::map<Ends, Connection> table_;  // A guest could choose ends that all have one hash.
  Traffic traffic_;
};

}  // namespace keel::network
