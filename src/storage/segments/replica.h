// The calls made on one VM's replica, in their order.
#pragma once

#include "storage/segments/apply_queue.h"
#include "storage/segments/reading.h"
#include "storage/segments/sweeper.h"
#include "storage/sequencer.h"

namespace keel::storage::segments {

// For the core thread. Each method is the Store's of the same name.
class Replica {
 public:
  using Done = Store::Done;

  struct Parts {
    Disk& disk;
    Pool& pool;
    Writer& writer;
    Sweeper& sweeper;
    ApplyQueue& applies;
    Contents& contents;
    const Settings& settings;
  };

  // The images at one applied checkpoint.
  struct Instant {
    View view;
    Position applied;
    std::weak_ptr<const Index> index;  // It expires with the replica.
  };

  // It takes up the replica that `contents` has, if any.
  Replica(const Parts& parts, VmId vm);

  bool exists() const { return life_ != nullptr; }
  bool gone() const { return !exists() && order_.idle(); }

  void save(const ReplicaMeta& meta, Done done);
  void append(const Checkpoint& checkpoint, Done done);
  void cut(CheckpointNumber last_kept, Done done);
  void remove(Done done);
  void apply(const Checkpoint& checkpoint, Done done);
  void read_state(Callback<Bytes> done);
  void read_pages(Space space, std::vector<uint32_t> pages, Callback<Bytes> done);
  void read_sums(PageRange range, std::vector<uint32_t> doubted,
                 std::function<void(std::vector<uint64_t>)> done);
  void count_unused(PageRange range, std::function<void(uint32_t)> done);
  void begin_copy(Position start, Done done);
  void write_pages(Bytes changes, Done done);
  void fill_hole(const Checkpoint& checkpoint, Done done);
  void mend_key();
  // Errc::busy between two checkpoints. `done` must not call the store.
  void take_instant(Callback<Instant> done);

 private:
  using Kind = Sequencer::Kind;
  using Ranges = std::vector<std::pair<PageKey, PageKey>>;

  // From a first `save` to the next `remove`. A removal overtakes the calls before it, which may be waiting
  // for room: they write nothing more, and end once it is durable.
  struct Life {
    uint64_t key = 0;
    std::shared_ptr<const Vault> vault;
    bool doomed = false;
    bool removed = false;
    std::vector<Done> overtaken;
  };

  const CatalogReplica& durable() const { return parts_.contents.catalog.replicas.at(vm_); }
  Held& held() { return parts_.contents.replicas.at(vm_); }
  void apply_next();
  Done finishing(Kind kind, Done done);
  void once_removed(Life& life, Done then);
  void log(const std::shared_ptr<Life>& life, Record record, Done done);
  void log_in_turn(Kind kind, std::function<Record()> make_record, Done done);
  template <class Read, class Then>
  void read(Ranges ranges, Read read, Then then);

  const Parts& parts_;
  const VmId vm_;
  std::shared_ptr<Life> life_;
  Sequencer order_;
  bool mending_key_ = false;
};

}  // namespace keel::storage::segments
