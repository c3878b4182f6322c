#include "vm/runner/memory.h"

#include <sys/mman.h>

namespace keel::vm {
namespace {

std::unique_ptr<Mapping> make_mapping(Tracker tracker, PageRun all) {
  char* memory = map_at(address_of(all.first), all.bytes(), PROT_READ | PROT_WRITE | PROT_EXEC);
  madvise(memory, all.bytes(), MADV_NOHUGEPAGE);
  if (tracker != Tracker::mprotect) {
    if (auto mapping = make_userfault_mapping(all)) return mapping;
    if (tracker == Tracker::userfaultfd) give_up(Errc::io, "the runner may not use userfaultfd on this host");
  }
  return make_mprotect_mapping(all);
}

}  // namespace

Memory::Memory(const Image& image, Tracker tracker, uint32_t pages)
    : mapping_(make_mapping(tracker, {kFirstGuestPage, pages})),
      pager_(image, *mapping_, pages),
      open_(*mapping_, pages),
      burst_(*mapping_, pager_, open_, pages) {}

std::string_view Memory::readable(uint64_t address, size_t size) {
  if (size == 0) return {};
  for (uint32_t page = page_of(address); page < pages_for(address + size); ++page) pager_.load(page);
  return {at(address), size};
}

char* Memory::writable(uint64_t address, size_t size) {
  if (readable(address, size).empty()) return at(address);
  for (uint32_t page = page_of(address); page < pages_for(address + size); ++page) {
    if (!burst_.tracks(page)) open_.open(page);
  }
  return at(address);
}

void Memory::send_changes(DaemonLink& link, Packer& packer) {
  whole_pages_ = open_.send_changes(link, packer) + burst_.send_changes(link, packer);
}

void Memory::after_cut(Time now, size_t epoch_pages, bool had_output) {
  open_.close_cold(now, had_output);
  burst_.after_cut(now, whole_pages_, epoch_pages);
  counted_ = 0;
}

}  // namespace keel::vm
