// A process's view of the VM's one address space.
//
// The bytes at an address are the *live* page. A memory that maps the page *holds* it if those bytes are its
// own. Otherwise the page is *absent* from that memory, and its bytes are in a saved copy, or else in a file,
// or else zeros. A touch brings them in, and gives the memories that held the page a saved copy. After fork
// two memories hold the same pages, and neither may write one until the other has its copy. Beside hosts that
// lack vm::kCopyOnWrite, neither may read a writable one either.
//
// So a switch between processes copies nothing, and only changes protections where both map the same pages.
// Elsewhere another process's pages stay as they are, and nothing protects them.
#pragma once

#include <list>

#include "kernel/file.h"
#include "kernel/processes.h"
#include "kernel/services/files/mount.h"
#include "kernel/services/processes/page_kinds.h"

namespace keel::kernel {

// Raises the memory to the format in which pages can be absent.
void start_paging();
// The stack that the loader made. Like the vDSO, it stays mapped although no memory has it.
vm::PageRun first_stack_pages();

class ProcessMemory final : public Memory, public boost::intrusive::list_base_hook<AutoUnlink> {
 public:
  // The part of a file that pages are copies of.
  struct Source {
    vm::PageRun pages;
    Held file;
    uint64_t offset;
    FilePointer opened;
  };
  using Sources = std::list<Source>;

  ProcessMemory();
  ~ProcessMemory() override;

  void enter() override;
  bool bring_in(uint64_t address, size_t size, int access) override;
  vm::Region region_at(uint32_t page) const override;
  int64_t prepare_for_child() override;
  std::shared_ptr<Memory> fork() override;

  // There has been no other memory since this one was made, so the runner's table is all its record.
  bool is_alone() const { return !kinds_; }
  // The kinds that all other memories have at a page, joined.
  vm::Region others_at(uint32_t page) const;

  // The page table must have room for what each memory shows, since a switch cannot fail. So a change
  // must be refused if its one of these is false, as Linux refuses a mapping too many.
  bool may_add_region() const;
  bool may_split_at(vm::PageRun run) const;
  // Before this memory stops holding the run, which leaves a region in the view of each that holds it too.
  void prepare_to_let_go(vm::PageRun run);
  // Gives kMapped if this memory holds the page and no other does, and else kUnmapped.
  vm::Region sole_hold_at(uint32_t page) const;

  // For pages that no other memory maps, after the runner has changed them.
  void note_live(vm::PageRun run);
  // For pages that the runner has mapped. It leaves the live bytes as they are.
  void set(vm::PageRun run, uint32_t kind);
  // Absent pages in the run become zeros. The first of these may throw, and the second then cannot.
  void prepare_to_forget(vm::PageRun run);
  void forget(vm::PageRun run);
  void add(Sources sources) { sources_.splice(sources_.end(), sources); }
  // As in Linux, a mapping keeps its open file, and so that file's locks, until its pages are forgotten.
  void keep_open(Sources mapped, vm::PageRun run);
  Sources open_at(uint32_t page) const;  // One, or none.

  // Has every memory copy what it still needs of a file that is about to change. Throws ENOMEM.
  static void stop_using(files::Inode file);

  // Until there is a second process, the runner moves the end, and this is not kept up.
  vm::Heap heap;
  static inline bool keeps_heaps = false;

 private:
  using PagePointer = std::shared_ptr<files::Block>;

  void keep_record();
  bool holds(uint32_t page) const;
  vm::Region shown_at(uint32_t page) const;
  bool may_show_over(vm::PageRun gap) const;
  void show(vm::PageRun run);
  void disturb_others(vm::PageRun run) const;
  void take_what_others_left();
  uint32_t least_taken() const;
  vm::PageRun worth_taking(uint32_t page);
  void take(vm::PageRun run);
  void take_page(uint32_t page, uint32_t kind);
  void evict_others(uint32_t page, const PagePointer& copy) const;
  void read_source(uint32_t page, files::Block& out) const;

  std::optional<PageKinds> kinds_;
  PageKinds disturbed_;  // Where the address space may show something else than this memory should.
  std::map<uint32_t, PagePointer> saved_;
  Sources sources_;
  Sources mapped_;          // Only these have `opened`.
  size_t pages_split_ = 0;  // Since the last fork.
  size_t regions_at_fork_ = 0;
};

inline ProcessMemory& current_memory() { return static_cast<ProcessMemory&>(*current_process().memory); }

}  // namespace keel::kernel
