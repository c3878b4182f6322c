// The texts of the awaited replies for which the journal has no room.
//
// The journal has each one's position (awaited.h), so the table's index is not used, and dropping reads
// nothing. A reply that stays for long is moved to the end, once it holds up enough that have been released.
#pragma once

#include "protocol/state/table.h"

namespace keel {

class AwaitedPages {
 public:
  using AfterCommit = std::function<void(std::function<void()>)>;

  AwaitedPages(Journal& journal, PageCache& pages, std::function<uint64_t()> draw, AfterCommit after_commit);
  static bool is_sound(const DeviceState& state);  // For a state from outside.

  bool is_needed_for(std::string_view text) const;
  bool has_room_for(std::string_view text) const;
  // Less than 0 while reads are so slow that old replies cannot be moved in time.
  int64_t spare_bytes() const;

  void add(const RequestKey& key, uint64_t digest, std::string_view text);  // For a listed number.
  std::optional<std::string> read(Awaited::Place place);                    // It may miss.

  void keep_up();                     // A bounded step of what is due. It may miss.
  void record() { table_.record(); }  // Before each checkpoint.

 private:
  const Awaited& awaited() const { return journal_.state().awaited; }
  uint64_t oldest() const;
  void drop_released();
  void move_oldest();

  Journal& journal_;
  PageCache& pages_;
  AfterCommit after_commit_;
  Table table_;
  bool move_is_uncommitted_ = false;  // The next one waits, so that moves go at the replicas' pace.
};

}  // namespace keel
