#include "kernel/services/processes/saved_pages.h"

#include <unistd.h>

#include <deque>

#include "kernel/waiting.h"

namespace keel::kernel {
namespace {

struct Slab : boost::intrusive::list_base_hook<AutoUnlink> {
  files::Block* pages = nullptr;
  uint32_t used = 0;
  uint32_t next_free = 0;  // A free page starts with the number of the next, less its own number and 1.
};
using Slabs = boost::intrusive::list<Slab, SizeNotKept>;

Slabs with_room;
Slabs without_frame;  // Their bytes are zeros.
// An empty one keeps its frame until another is empty, or else one page that comes and goes would cost a
// frame each time.
Slab* last_emptied = nullptr;

uint32_t pages_in_slab() {
  static const uint32_t kPages = vm::frame_pages(vm::page_of(keel_memory_size()));
  return kPages;
}

size_t slab_size() { return vm::address_of(pages_in_slab()); }

// malloc allows others to move the heap's end, and leaves what they took alone.
void add_slab() {
  static std::deque<Slab> all;
  Slab& slab = all.emplace_back();
  const size_t padding = (slab_size() - as_word(sbrk(0)) % slab_size()) % slab_size();
  void* const start = sbrk(static_cast<intptr_t>(padding + slab_size()));
  if (reinterpret_cast<intptr_t>(start) == -1) {
    all.pop_back();
    throw std::bad_alloc();
  }
  slab.pages = reinterpret_cast<files::Block*>(static_cast<char*>(start) + padding);
  with_room.push_front(slab);
}

Slab& slab_with_room() {
  if (with_room.empty() && without_frame.empty()) add_slab();
  if (with_room.empty()) {
    if (call_runner(vm::KernelCall::can_back, 0) == 0) throw std::bad_alloc();
    with_room.splice(with_room.begin(), without_frame, without_frame.begin());
  }
  return with_room.front();
}

void give_back(Slab& slab, files::Block* page) {
  const auto number = static_cast<uint32_t>(page - slab.pages);
  const uint32_t step = std::exchange(slab.next_free, number) - number - 1;
  std::memcpy(page->data(), &step, sizeof step);
  if (!slab.is_linked()) with_room.push_front(slab);
  if (--slab.used > 0) return;
  Slab* const idle = std::exchange(last_emptied, &slab);
  if (idle == nullptr || idle == &slab || idle->used > 0) return;
  forward(SYS_madvise, idle->pages, slab_size(), MADV_DONTNEED);
  idle->next_free = 0;
  idle->unlink();
  without_frame.push_front(*idle);
}

}  // namespace

std::shared_ptr<files::Block> save_page(const files::Block& content) {
  Slab& slab = slab_with_room();
  files::Block* const page = slab.pages + slab.next_free;
  uint32_t step = 0;
  std::memcpy(&step, page->data(), sizeof step);
  slab.next_free += step + 1;
  if (++slab.used == pages_in_slab()) slab.unlink();
  *page = content;
  return {page, [&slab](files::Block* freed) { give_back(slab, freed); }};
}

}  // namespace keel::kernel
