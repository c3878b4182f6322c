#include "sim/world/fake_disk.h"

#include "base/lifetime.h"

namespace keel::sim {
namespace {

class FakeWorkers final : public storage::Workers {
 public:
  FakeWorkers(Simulation& sim, Process& process, FakeDisk& disk, Action on_stop)
      : sim_(sim), process_(process), disk_(disk), on_stop_(std::move(on_stop)) {}

  void run(storage::Crew crew, Task task, Task then) override {
    if (std::exchange(healings_, disk_.healings) != disk_.healings) queues_ = {};
    Queue& queue = queues_[static_cast<size_t>(crew)];
    const Duration latency = disk_.latency[static_cast<size_t>(crew)];
    const bool ordered = crew == storage::Crew::background;
    const Duration start = ordered ? std::max(queue.free_at, sim_.now()) : sim_.now();
    queue.free_at = start + sim_.random.between(latency / 10, latency);
    // The callback comes a little after the task, so that a crash can fall between them.
    queue.told_at = std::max(ordered ? queue.told_at : 0ns, queue.free_at + sim_.random.between(1us, 200us));
    work(queue.free_at - sim_.now(), [this, task = std::move(task)] {
      task();
      if (disk_.files->stopped()) std::exchange(on_stop_, nullptr)();
    });
    if (then) work(queue.told_at - sim_.now(), std::move(then));
  }

  Time now() override { return Time(sim_.now()); }
  void after(Duration delay, Task then) override { process_.post(delay, lifetime_.guard(std::move(then))); }

 private:
  struct Queue {
    Duration free_at{};
    Duration told_at{};
  };

  void work(Duration delay, Task task) {
    disk_.backlog.add(sim_, delay, [&process = process_, task = Task(lifetime_.guard(std::move(task)))] {
      process.run(task);
    });
  }

  Simulation& sim_;
  Process& process_;
  FakeDisk& disk_;
  Action on_stop_;
  std::array<Queue, storage::kCrews> queues_{};
  uint64_t healings_ = 0;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<storage::Workers> FakeDisk::workers(Simulation& sim, Process& process, Action on_stop) {
  return std::make_unique<FakeWorkers>(sim, process, *this, std::move(on_stop));
}

void FakeDisk::heal(Simulation& sim) {
  set_latency();
  queue.reset();
  backlog.hurry(sim);
  ++healings;
  files->set_full(false);
  files->fail_all_reads(false);
  std::ignore = files->sync();  // Uses up a failure that has yet to strike.
}

Result<> read_image(storage::DiskStore& store, VmId vm, Space space,
                    const std::function<void(uint32_t page, std::string_view bytes)>& take) {
  return store.open_reader(vm).and_then([&](const auto& reader) {
    return reader->read({space, 0, UINT32_MAX}, [&](Space, uint32_t page, std::string_view bytes) {
      take(page, bytes);
      return Result<>{};
    });
  });
}

}  // namespace keel::sim
