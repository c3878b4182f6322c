// Runs each guest in a keel-runner process of its own.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <filesystem>
#include <functional>
#include <memory>

#include "base/result.h"
#include "protocol/ports/machine.h"
#include "vm/tracker.h"

namespace keel {

// Gives `take` each page of the range that is not zeros, in order, checked against its sum. Returns a page
// after the range, up to which all are zeros. For any thread.
using TakePage = std::function<void(uint32_t page, const char* content)>;
using ReadPages =
    std::function<Result<uint32_t>(Space space, uint32_t first, uint32_t count, const TakePage& take)>;

// Called on the executor, inside `start`.
using OpenImages = std::function<Result<ReadPages>(VmId)>;

// Likewise. While the watcher exists, it is to hear of each change to the memory image before any read can
// show that, on any thread.
using MemoryWatcher = std::function<void(uint32_t first, uint32_t count)>;
using WatchMemory = std::function<Result<>(VmId, std::weak_ptr<const MemoryWatcher>)>;

struct MachineOptions {
  std::filesystem::path runner;  // The keel-runner program.
  OpenImages open_images;
  Tracker tracker = Tracker::automatic;
  std::function<double()> load = [] { return 0.0; };  // Of the core's thread, as EventLoop gives it.
  WatchMemory watch_memory;                           // Without it, a prepared runner loads nothing.
};

// Use it, and its machines, only on the executor's one thread; callbacks run there too. It must outlive
// its machines. The process must not reap children that it did not start itself, nor ignore SIGCHLD.
std::unique_ptr<Machines> make_machines(boost::asio::any_io_executor executor, MachineOptions options);

// Whether this host can run guests at all (x86-64-v3, FSGSBASE), and what `automatic` means here.
Result<Tracker> probe_host();

}  // namespace keel
