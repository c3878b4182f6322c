#include "vm/image_server.h"

#include <bit>
#include <cstring>
#include <map>
#include <system_error>

namespace keel::vm {
namespace {

ReadPages with_program(ReadPages read, const Bytes& changes) {
  return [read = std::move(read), program = pages_made_by(changes)](Space space, uint32_t first,
                                                                    uint32_t count, const TakePage& take) {
    return (space == Space::memory ? program : read)(space, first, count, take);
  };
}

// A runner that its guest has overwritten may ask for anything.
bool allowed(const PagesWanted& wanted, const ImageSizes& sizes) {
  return (wanted.space == Space::memory || wanted.space == Space::disk) &&
         wanted.count <= PagesWanted::kMost && wanted.first <= sizes.pages(wanted.space);
}

PagesGiven answer(const PagesWanted& wanted, const ReadPages& read, const ImageSizes& sizes, char* pages) {
  PagesGiven given;
  const auto take = [&](uint32_t page, const char* content) {
    given.with_data |= 1U << (page - wanted.first);
    std::memcpy(pages + (page - wanted.first) * kPageSize, content, kPageSize);
  };
  const auto result = allowed(wanted, sizes) ? read(wanted.space, wanted.first, wanted.count, take)
                                             : fail(Errc::io, "the runner asked for pages that it has not");
  given.zeros_until = result.value_or(0);
  if (!result) {
    given = {.failed = true, .code = result.error().code};
    result.error().message.copy(given.why.data(), given.why.size() - 1);
  }
  return given;
}

void fill(PageBatch& batch, PageBatch::Order order, uint32_t pages, const ReadPages& read) {
  // This load also orders the writes below after those of the thread that filled the batch last.
  if (batch.state != PageBatch::kTaken) return;
  batch.with_data = {};
  const auto take = [&](uint32_t page, const char* content) {
    const uint32_t index = page - order.first;
    batch.with_data.at(index / PagesWanted::kMost) |= 1U << index % PagesWanted::kMost;
    std::memcpy(batch.pages.data() + index * kPageSize, content, kPageSize);
  };
  Result<uint32_t> result = 0;
  for (uint32_t parts = order.parts; parts != 0 && result;) {
    const int skipped = std::countr_zero(parts);
    const int end = skipped + std::countr_one(parts >> skipped);
    parts = parts >> end << end;
    const uint32_t first = std::min(order.first + skipped * PagesWanted::kMost, pages);
    result = read(Space::memory, first, std::min((end - skipped) * PagesWanted::kMost, pages - first), take);
  }
  batch.zeros_until = result.value_or(0);
  batch.state = result ? PageBatch::kRead : PageBatch::kUnreadable;
}

}  // namespace

ReadPages pages_made_by(const Bytes& changes) {
  std::map<uint32_t, Patch> patches;
  for (std::string_view rest = changes.view(); const auto patch = take_patch(rest);) {
    patches[patch->header.page] = *patch;
  }
  return [changes, patches = std::move(patches)](Space, uint32_t first, uint32_t count,
                                                 const TakePage& take) -> Result<uint32_t> {
    const auto end = patches.lower_bound(first + count);
    for (auto at = patches.lower_bound(first); at != end; ++at) {
      const auto content = sound_page(at->second);
      if (!content) return fail(Errc::io, "the loaded program fails its checksum");
      take(at->first, content->data());
    }
    return end == patches.end() ? UINT32_MAX : end->first;
  };
}

ReadPages with_snapshot(ReadPages read, std::shared_ptr<const DiskSnapshot> snapshot) {
  return [read = std::move(read), snapshot = std::move(snapshot)](Space space, uint32_t first, uint32_t count,
                                                                  const TakePage& take) {
    if (space != Space::disk) return read(space, first, count, take);
    std::vector<std::array<char, kPageSize>> blocks(count);
    const auto keep = [&](uint32_t block, const char* content) {
      std::memcpy(blocks.at(block - first).data(), content, kPageSize);
    };
    return read(space, first, count, keep).map([&](uint32_t) {
      for (uint32_t i = 0; i < count; ++i) {
        snapshot->restore(first + i, blocks[i].data());
        if (!all_zeros(blocks[i].data())) take(first + i, blocks[i].data());
      }
      return first + count;
    });
  };
}

Result<std::shared_ptr<ImageServer>> ImageServer::start(std::shared_ptr<PageDesk> desk, ReadPages read,
                                                        ImageSizes sizes, std::optional<Bytes> trial,
                                                        Background background) {
  try {
    return std::make_shared<ImageServer>(std::move(desk), std::move(read), sizes, std::move(trial),
                                         std::move(background));
  } catch (const std::system_error& error) {
    return fail(Errc::io, "cannot start a thread for a runner: {}", error.what());
  }
}

ImageServer::ImageServer(std::shared_ptr<PageDesk> desk, ReadPages read, ImageSizes sizes,
                         std::optional<Bytes> trial, Background background)
    : desk_(std::move(desk)),
      background_(std::move(background)),
      thread_([this, read = std::move(read), sizes, trial = std::move(trial)] {
        pthread_setname_np(pthread_self(), "keel-pages");
        serve(trial ? with_program(read, *trial) : read, sizes);
      }) {}

ImageServer::~ImageServer() {
  closing_ = true;
  desk_->pass(PageDesk::kClosed);
  thread_.join();
}

Duration ImageServer::read_wait() const {
  const Time now = Time::clock::now();
  return now - std::min(now, read_began_.load());
}

std::shared_ptr<const MemoryWatcher> ImageServer::make_watcher(uint32_t memory_pages) const {
  return std::make_shared<MemoryWatcher>([desk = desk_, memory_pages](uint32_t first, uint32_t count) {
    const uint64_t end = std::min<uint64_t>(uint64_t{first} + count, memory_pages);
    for (uint64_t part = first / PagesWanted::kMost; part * PagesWanted::kMost < end; ++part)
      desk->changed.at(part) = 1;
  });
}

void ImageServer::start_batches(const std::shared_ptr<const ReadPages>& read, uint32_t pages) {
  for (PageBatch& batch : desk_->batches) {
    if (batch.state != PageBatch::kWanted) continue;
    const PageBatch::Order order = batch.order;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    // Each batch under way holds `read`. An overwritten runner must not make the queue grow without end.
    const bool refused =
        order.first >= pages || std::cmp_greater(read.use_count(), 4 * desk_->batches.size());
    batch.state = refused ? PageBatch::kUnreadable : PageBatch::kTaken;
    if (refused) continue;
    const auto work = [weak = std::weak_ptr(std::shared_ptr<PageBatch>(desk_, &batch)), order, pages, read] {
      if (const auto alive = weak.lock()) fill(*alive, order, pages, *read);
    };
    background_(work, order.urgent != 0);
  }
}

void ImageServer::serve(const ReadPages& read, const ImageSizes& sizes) {
  const auto for_batches = std::make_shared<const ReadPages>(read);
  for (PagesWanted wanted; !closing_;) {
    desk_->wait_out(PageDesk::kRunners, wanted.in_a_row != 0);
    if (closing_) return;
    wanted = desk_->wanted;
    std::atomic_signal_fence(std::memory_order_seq_cst);  // The compiler may not read the original again.
    if (wanted.count == 0) {
      // In this order, so that a runner which finds the turn taken can count on a look at its orders.
      desk_->pass(PageDesk::kRunners);
      start_batches(for_batches, sizes.memory_pages);
      continue;
    }
    read_began_ = Time::clock::now();
    desk_->given = answer(wanted, read, sizes, desk_->pages.data());
    read_began_ = Time::max();
    desk_->pass(PageDesk::kRunners);
  }
}

}  // namespace keel::vm
