// All that an inbox keeps of requests that are over, and the one cache of their pages.
#pragma once

#include "protocol/devices/awaited_pages.h"
#include "protocol/devices/key_table.h"
#include "protocol/devices/paged_clients.h"

namespace keel {

class InboxTables {
 public:
  struct Sources {
    std::function<Time()> now;
    std::function<uint64_t()> random;
    Clients::Spared spared;
    AwaitedPages::AfterCommit after_commit;
    std::function<Version()> level;
  };

  InboxTables(Journal& journal, Sources sources);
  void reopen();  // An import has given the journal its whole state.

  PageCache& pages() { return pages_; }
  Clients& clients() { return paged_ ? *paged_ : *in_journal_; }
  PagedClients* paged_clients() { return paged_ ? &*paged_ : nullptr; }
  KeyTable& keys() { return *keys_; }
  AwaitedPages& awaited() { return *awaited_; }

  // The next checkpoint has the whole move, so a crash leaves the clients in one place or the other.
  // False if they do not fit, and stay.
  bool move_clients_to_pages();

  void keep_up();  // A bounded step of what is due. The cache then wants a supply, if more is.
  // The changes to all the cache's pages for this checkpoint. It comes before the journal's are taken.
  std::string take_changes(CheckpointNumber number);

 private:
  Journal& journal_;
  Sources sources_;
  PageCache pages_;
  std::unique_ptr<Clients> in_journal_;
  std::optional<PagedClients> paged_;
  std::unique_ptr<KeyTable> keys_;
  std::optional<AwaitedPages> awaited_;
};

// Whether a state from outside describes tables that a VM of these sizes can use.
bool has_sound_tables(const DeviceState& state, ImageSizes sizes);

}  // namespace keel
