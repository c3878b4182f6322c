#include "vm/runner/pager.h"

#include <sys/mman.h>

#include <bit>

#include "vm/runner/system.h"

namespace keel::vm {

Pager::Pager(const Image& image, Mapping& mapping, uint32_t memory_pages)
    : image_(image),
      mapping_(mapping),
      regions_{PageRun{kFirstGuestPage, stack_guard(memory_pages).first},
               PageRun{stack_guard(memory_pages).end, memory_pages}},
      chunk_pages_(mapping.chunk_pages()),
      loaded_(memory_pages / chunk_pages_ + 1) {
  drop_unloaded({kFirstGuestPage, memory_pages});
}

bool Pager::addressable(uint64_t address, uint64_t size) const {
  return size == 0 || std::ranges::any_of(regions_, [=](PageRun region) {
           const uint64_t offset = address - address_of(region.first);
           return offset < region.bytes() && size <= region.bytes() - offset;
         });
}

void Pager::drop_unloaded(PageRun run) const {
  const auto drop = [run](uint32_t first, uint32_t end) {
    const PageRun part{std::max(first, run.first), std::min(end, run.end)};
    if (part.first >= part.end) return;
    must(madvise(at(address_of(part.first)), part.bytes(), MADV_DONTNEED), "drop pages");
  };
  drop(regions_[0].end, regions_[1].first);
  const auto page_at = [this](auto chunk) { return (chunk - loaded_.begin()) * chunk_pages_; };
  const auto end = loaded_.begin() + (run.end - 1) / chunk_pages_ + 1;
  for (auto chunk = loaded_.begin() + run.first / chunk_pages_; chunk != end;) {
    const auto first = std::find(chunk, end, false);
    chunk = std::find(first, end, true);
    drop(page_at(first), page_at(chunk));
  }
}

void Pager::load_chunk(uint32_t chunk) {
  for (const PageRun region : regions_) {
    const uint32_t end = std::min(region.end, (chunk + 1) * chunk_pages_);
    for (uint32_t page = std::max(region.first, chunk * chunk_pages_); page < end; page += Image::kMaxRead) {
      load_run({page, std::min(end, page + Image::kMaxRead)});
    }
  }
  loaded_[chunk] = true;
}

void Pager::load_run(PageRun run) {
  alignas(kPageSize) std::array<char, address_of(Image::kMaxRead)> buffer;
  const uint32_t with_data = image_.read_sparse(run, buffer.data());
  for (uint32_t i = 0; i < run.count();) {
    const uint32_t rest = with_data >> i;
    const bool data = (rest & 1) != 0;
    const uint32_t end = std::min(run.count(), i + (data ? std::countr_one(rest) : std::countr_zero(rest)));
    mapping_.fill({run.first + i, run.first + end}, data ? &buffer[address_of(i)] : nullptr);
    i = end;
  }
}

}  // namespace keel::vm
