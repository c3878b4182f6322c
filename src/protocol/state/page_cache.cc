#include "protocol/state/page_cache.h"

#include "protocol/state/bulkhead.h"

#include <algorithm>
#include <cstring>

namespace keel {
namespace {

constexpr size_t kPagesPerRead = 1024;  // Those who asked later ask again.

}  // namespace

const char* PageCache::read(uint32_t page) {
  if (const auto found = pages_.find(page); found != pages_.end()) {
    found->second->used = ++uses_;
    return found->second->bytes.data();
  }
  defer();
  read_ahead(page);
  return nullptr;
}

void PageCache::read_ahead(uint32_t page) {
  if (wanted_.size() < kPagesPerRead && !has(page) && is_wanted_.insert(page).second) wanted_.push_back(page);
}

void PageCache::defer() {
  KEEL_ASSERT_VM(attempts_ > 0);
  ++misses_;
  deferred_ = true;
}

void PageCache::start(uint32_t page) {
  Page& fresh = *(pages_[page] = std::make_unique<Page>());
  fresh.used = ++uses_;
  if (erased_.erase(page) > 0) note_change(page, fresh, {0, kPageSize});
}

void PageCache::write(uint32_t page, size_t offset, std::string_view bytes) {
  KEEL_ASSERT_VM(offset + bytes.size() <= kPageSize);
  Page& held = *pages_.at(page);
  held.used = ++uses_;
  bytes.copy(held.bytes.data() + offset, bytes.size());
  note_change(page, held, {static_cast<uint16_t>(offset), static_cast<uint16_t>(bytes.size())});
}

void PageCache::note_change(uint32_t number, Page& page, Range range) {
  if (page.unwritten.empty()) changed_.push_back(number);
  for (Range& known : page.unwritten) {
    if (range.offset < known.offset || range.offset > known.offset + known.size) continue;
    known.size = std::max<uint16_t>(known.size, range.offset + range.size - known.offset);
    return;
  }
  page.unwritten.push_back(range);
}

void PageCache::erase(uint32_t page) {
  pages_.erase(page);
  erased_.insert(page);
}

char* PageCache::write_patch(char* out, uint32_t number, const Page& page) {
  size_t size = 0;
  for (const Range& range : page.unwritten) size += sizeof range + range.size;
  if (size >= kPageSize) return write_page_patch(out, Space::state, number, page.bytes.data());
  const PatchHeader header{Space::state, PatchKind::ranges, static_cast<uint16_t>(size), number,
                           page_sum(page.bytes.data())};
  out = std::copy_n(reinterpret_cast<const char*>(&header), sizeof header, out);
  for (const Range& range : page.unwritten) {
    out = std::copy_n(reinterpret_cast<const char*>(&range), sizeof range, out);
    out = std::copy_n(page.bytes.data() + range.offset, range.size, out);
  }
  return out;
}

std::string PageCache::take_changes(CheckpointNumber number) {
  std::string changes;
  for (const uint32_t page : erased_) {
    const PatchHeader header{.space = Space::state, .kind = PatchKind::zero, .page = page};
    changes.append(reinterpret_cast<const char*>(&header), sizeof header);
  }
  erased_.clear();
  for (const uint32_t page : changed_) {
    const auto found = pages_.find(page);
    if (found == pages_.end() || found->second->unwritten.empty()) continue;  // It was erased meanwhile.
    std::array<char, kMaxPatchSize> patch;
    changes.append(patch.data(), write_patch(patch.data(), page, *found->second));
    found->second->unwritten.clear();
    found->second->written_in = number;
  }
  changed_.clear();
  return changes;
}

std::vector<uint32_t> PageCache::take_wanted() {
  std::vector<uint32_t> wanted = std::exchange(wanted_, {});
  is_wanted_.clear();
  deferred_ = false;
  std::erase_if(wanted, [this](uint32_t page) { return has(page); });
  std::ranges::sort(wanted);
  return wanted;
}

Result<> PageCache::supply(std::string_view changes) {
  ++supplies_;
  while (const auto patch = take_patch(changes)) {
    const uint32_t number = patch->header.page;
    if (has(number)) continue;  // It was started anew during the read.
    auto page = std::make_unique<Page>();
    apply_patch(*patch, page->bytes.data());
    if (page_sum(page->bytes.data()) != patch->header.sum)
      return fail(Errc::corrupt, "page {} of the state image fails its checksum", number);
    page->used = ++uses_;
    pages_[number] = std::move(page);
  }
  return {};
}

void PageCache::trim(CheckpointNumber applied) {
  if (pages_.size() <= capacity_) return;
  std::vector<std::pair<uint64_t, uint32_t>> idle;
  for (const auto& [number, page] : pages_) {
    if (page->used <= round_began_ && page->unwritten.empty() && page->written_in <= applied)
      idle.emplace_back(page->used, number);
  }
  // A quarter goes at a time, to spread the cost of choosing.
  const size_t count = std::min(idle.size(), pages_.size() - capacity_ / 4 * 3);
  std::ranges::nth_element(idle, idle.begin() + static_cast<ptrdiff_t>(count));
  idle.resize(count);
  for (const auto& [used, number] : idle) pages_.erase(number);
}

}  // namespace keel
