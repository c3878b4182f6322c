// The guest's memory: what it may do with each page, and what has changed since the last cut.
#pragma once

#include "vm/runner/burst_tracker.h"
#include "vm/runner/preloader.h"
#include "vm/runner/standby.h"
#include "vm/runner/sweeps.h"

namespace keel::vm {

// Thrown when a sparse page is touched and no frame can be had. That is the end of the program.
struct OutOfMemory {
  uint64_t address;
};

class Memory {
 public:
  // While one exists, the runner can use its pages whatever the guest may do with them.
  class Unlocked {
   public:
    Unlocked(Memory& memory, PageRun run);
    Unlocked(const Unlocked&) = delete;
    Unlocked& operator=(const Unlocked&) = delete;
    ~Unlocked();

   private:
    Memory& memory_;
  };

  Memory(const Image& image, AddressSpace& space, Tracker tracker);
  // For before the first lease. Says when to call it again.
  Time stand_by() { return standby_.step(); }
  // For when the page table has been read.
  void start();

  // Says of a page that needs a frame whether those that are left are kept for others.
  std::function<bool(uint32_t place)> withholds_frames;

  const AddressSpace& space() const { return space_; }
  // `access` is one of PROT_READ, PROT_WRITE and PROT_EXEC.
  bool allows(uint64_t address, uint64_t size, uint32_t access) const;
  // An address in the absent page for which `allows` last said no, if that was why.
  std::optional<uint64_t> take_absent() { return std::exchange(met_absent_, std::nullopt); }
  // These make bytes that allow it ready for the guest or the runner, as a fault on them would. They stay
  // ready until the next cut or `between_steps`.
  std::string_view readable(uint64_t address, size_t size);
  char* writable(uint64_t address, size_t size);
  // As `writable`, and for the following pages too if they are likely to be written next.
  void open_ahead(uint64_t address);
  // Whether a page holds zeros. It loads the page only if it must.
  bool holds_zeros(uint32_t place);
  void between_steps() {
    if (crowded_) limit_mappings();
  }

  Time preloading_due() const { return preloader_.due(); }
  // These two are for wherever the guest could be cut. The second is for a fault at that address.
  void preload_some();
  void read_ahead(uint64_t address);

  // Changes what pages are mapped as, but not what they hold.
  void set(PageRun run, uint32_t kind);
  // Makes zeros of the sparse pages around `page`, by freeing their frame. False if the table is too full.
  bool free_frame(uint32_t page);

  // Pages first written since the last cut. While `scanning`, that is as of the last `recount`.
  size_t new_pages() const { return std::max(open_.opened_since_cut(), counted_); }
  bool scanning() const { return burst_.active(); }
  void recount() { counted_ = burst_.count_written(); }
  // `seen` gets each page that may have changed.
  void send_changes(DaemonLink& link, Packer& packer,
                    const std::function<void(uint32_t place, const char* content)>& seen);

  // These are for when the guest has not run since `send_changes`.
  void after_cut(Time now, Duration held, size_t epoch_pages, bool had_output);
  void stop_scanning_some() { burst_.step_back(); }
  Time scanning_ends() const { return burst_.step_back_due(); }
  void drop_twins() { open_.close_all_in({0, UINT32_MAX}); }
  size_t hot_pages() const { return open_.size() - std::min(open_.size(), open_.opened_since_cut()); }
  size_t twins() const { return open_.size(); }

 private:
  uint32_t load(uint32_t place);
  void load_from(uint32_t page, const Image::Batch& batch);
  uint32_t lend(uint32_t place);
  void apply_protections(PageRun run);
  void limit_mappings();
  void note_crowding();
  const char* content_for_cut(uint32_t place);

  AddressSpace& space_;
  Protections protections_{space_};
  std::unique_ptr<Mapping> mapping_;
  Pager pager_;
  Batches batches_{space_, pager_};
  Standby standby_;
  Preloader preloader_{space_, pager_, batches_};
  OpenPages open_;
  BurstTracker burst_;
  Sweeps sweeps_;
  mutable std::optional<uint64_t> met_absent_;
  size_t counted_ = 0;
  size_t whole_pages_ = 0;  // In the last cut, apart from hot ones.

  // The guest has more regions than the host has mappings to spare. Its pages then allow nothing until they
  // are touched, and are forgotten again before they become too many.
  bool crowded_ = false;
  size_t touched_while_crowded_ = 0;

  bool hid_pages_ = false;         // Some written pages may not be readable.
  std::vector<PageRun> revealed_;  // Made readable for this cut.
};

}  // namespace keel::vm
