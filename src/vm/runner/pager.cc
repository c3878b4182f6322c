#include "vm/runner/pager.h"

#include <pthread.h>

#include <bit>
#include <csignal>

#include "vm/runner/system.h"

namespace keel::vm {
namespace {

constexpr int kHelpers = 3;
constexpr uint32_t kLeastPagesToHelp = 256 * MiB / kPageSize;
// A guest that loads this many chunks in this time is spending most of it on loading.
constexpr uint32_t kRacingLoads = 256;
constexpr Duration kRacingTime = 25ms;

using Buffer = std::array<char, address_of(Image::kMaxRead)>;

}  // namespace

Pager::Pager(const Image& image, Mapping& mapping, uint32_t memory_pages)
    : image_(image),
      mapping_(mapping),
      regions_{PageRun{kFirstGuestPage, stack_guard(memory_pages).first},
               PageRun{stack_guard(memory_pages).end, memory_pages}},
      chunk_pages_(mapping.chunk_pages()),
      loaded_(zeroed_array<std::atomic<bool>>(memory_pages / chunk_pages_ + 1)) {
  if (mapping.fills_atomically() && memory_pages >= kLeastPagesToHelp) start_helpers();
}

bool Pager::addressable(uint64_t address, uint64_t size) const {
  return size == 0 || std::ranges::any_of(regions_, [=](PageRun region) {
           const uint64_t offset = address - address_of(region.first);
           return offset < region.bytes() && size <= region.bytes() - offset;
         });
}

void Pager::load_chunk(uint32_t chunk) {
  call_helpers_if_racing();
  const std::lock_guard lock(lock_of(chunk));
  if (loaded_[chunk]) return;
  for (const PageRun region : regions_) {
    const uint32_t end = std::min(region.end, (chunk + 1) * chunk_pages_);
    for (uint32_t page = std::max(region.first, chunk * chunk_pages_); page < end; page += Image::kMaxRead) {
      load_run({page, std::min(end, page + Image::kMaxRead)});
    }
  }
  loaded_[chunk] = true;
}

void Pager::load_run(PageRun run) {
  alignas(kPageSize) Buffer buffer;
  const uint32_t with_data = image_.read_sparse(run, buffer.data(), Image::OnMismatch::give_up);
  for (uint32_t i = 0; i < run.count();) {
    const uint32_t rest = with_data >> i;
    const bool data = (rest & 1) != 0;
    const uint32_t end = std::min(run.count(), i + (data ? std::countr_one(rest) : std::countr_zero(rest)));
    mapping_.fill({run.first + i, run.first + end}, data ? &buffer[address_of(i)] : nullptr);
    i = end;
  }
}

void Pager::between_fills(const std::function<void()>& action) {
  for (std::mutex& lock : locks_) lock.lock();
  action();
  for (std::mutex& lock : locks_) lock.unlock();
}

// They start now because the sandbox forbids it later. The guest can do without any that fail to.
void Pager::start_helpers() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setsigmask_np(&attributes, &signals);
  pthread_attr_setstacksize(&attributes, 4 * sizeof(Buffer));
  for (int i = 0; i < kHelpers; ++i) {
    pthread_t thread{};
    pthread_create(
        &thread, &attributes, [](void* pager) -> void* { static_cast<Pager*>(pager)->help(); }, this);
  }
  pthread_attr_destroy(&attributes);
}

void Pager::call_helpers_if_racing() {
  if (++loads_ % kRacingLoads != 0) return;
  const Time now = host_now();
  if (now - std::exchange(counted_from_, now) > kRacingTime) return;
  helpers_called_ = 1;
  helpers_called_.notify_all();
}

void Pager::help() {
  helpers_called_.wait(0);
  alignas(kPageSize) Buffer buffer;
  for (uint32_t chunk = 0; (chunk = next_to_help_++) < loaded_.size();) {
    const PageRun run{chunk * Image::kMaxRead, (chunk + 1) * Image::kMaxRead};
    if (loaded_[chunk] || !addressable(address_of(run.first), run.bytes())) continue;
    if (image_.read_sparse(run, buffer.data(), Image::OnMismatch::return_nothing) == 0) continue;
    const std::lock_guard lock(lock_of(chunk));
    if (loaded_[chunk]) continue;
    mapping_.fill(run, buffer.data());
    loaded_[chunk] = true;
  }
  for (;;) helpers_called_.wait(1);
}

}  // namespace keel::vm
