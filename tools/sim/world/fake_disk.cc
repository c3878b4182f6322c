#include "sim/world/fake_disk.h"

#include <cstring>

#include "base/lifetime.h"

namespace keel::sim {
namespace {

class FakeWorkers final : public storage::Workers {
 public:
  FakeWorkers(Simulation& sim, Process& process, FakeDisk& disk, Action on_stop)
      : sim_(sim), process_(process), disk_(disk), on_stop_(std::move(on_stop)) {}

  void run(storage::Crew crew, Task task, Task then) override {
    Queue& queue = queues_[static_cast<size_t>(crew)];
    const Duration latency = disk_.latency[static_cast<size_t>(crew)];
    const bool ordered = crew != storage::Crew::images;
    const Duration start = ordered ? std::max(queue.free_at, sim_.now()) : sim_.now();
    queue.free_at = start + sim_.random.between(latency / 10, latency);
    // The callback comes a little after the task, so that a crash can fall between them.
    queue.told_at = std::max(ordered ? queue.told_at : 0ns, queue.free_at + sim_.random.between(1us, 200us));
    after(queue.free_at - sim_.now(), [this, task = std::move(task)] {
      task();
      if (disk_.files->stopped()) std::exchange(on_stop_, nullptr)();
    });
    if (then) after(queue.told_at - sim_.now(), std::move(then));
  }

  Time now() override { return Time(sim_.now()); }
  void after(Duration delay, Task then) override { process_.post(delay, lifetime_.guard(std::move(then))); }

 private:
  struct Queue {
    Duration free_at{};
    Duration told_at{};
  };

  Simulation& sim_;
  Process& process_;
  FakeDisk& disk_;
  Action on_stop_;
  std::array<Queue, storage::kCrews> queues_{};
  Lifetime lifetime_;
};

// Calls `use(offset, block)` for each block of the file that is not in a hole.
template <class Use>
void for_each_block(storage::File& file, Use use) {
  std::array<char, kPageSize> block;
  for (auto at = file.next_data(0).value(); at; at = file.next_data(*at + kPageSize).value()) {
    KEEL_ASSERT(file.read(*at, block));
    use(*at, block);
  }
}

}  // namespace

std::unique_ptr<storage::Workers> FakeDisk::workers(Simulation& sim, Process& process, Action on_stop) {
  return std::make_unique<FakeWorkers>(sim, process, *this, std::move(on_stop));
}

Result<> read_image(storage::DiskStore& store, VmId vm, Space space,
                    const std::function<void(uint32_t page, std::string_view bytes)>& take) {
  const auto files = store.open_image(vm, space);
  if (!files) return pass_on(files);
  std::map<uint32_t, uint64_t> sums;
  for_each_block(*files->sums, [&](uint64_t offset, const auto& block) {
    const auto words = std::bit_cast<std::array<uint64_t, kPageSize / sizeof(uint64_t)>>(block);
    for (size_t i = 0; i < words.size(); ++i) {
      if (words[i] != 0) sums[static_cast<uint32_t>(offset / sizeof(uint64_t) + i)] = words[i];
    }
  });
  for_each_block(*files->pages, [&](uint64_t offset, const auto& block) {
    const auto page = static_cast<uint32_t>(offset / kPageSize);
    const uint64_t sum = page_sum(block.data());
    if (sums[page] != sum) return;
    sums.erase(page);
    if (sum != 0) take(page, {block.data(), kPageSize});
  });
  if (!sums.empty()) return fail(Errc::corrupt, "page {} fails its checksum", sums.begin()->first);
  return {};
}

}  // namespace keel::sim
