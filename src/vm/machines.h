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

// Read-only descriptors of one image: a flat sparse file of pages, and a flat sparse table with one
// little-endian u64 page_sum for each page. Either reads as zeros past its end.
struct ImageDescriptors {
  int pages = -1;
  int sums = -1;
};

// Called on the executor, inside `start`, for Space::memory and Space::disk. The machine closes both.
using OpenImage = std::function<Result<ImageDescriptors>(VmId, Space)>;

struct MachineOptions {
  std::filesystem::path runner;  // The keel-runner program.
  OpenImage open_image;
  Tracker tracker = Tracker::automatic;
};

// Use it, and its machines, only on the executor's one thread; callbacks run there too. It must outlive
// its machines. The process must not reap children that it did not start itself, nor ignore SIGCHLD.
std::unique_ptr<Machines> make_machines(boost::asio::any_io_executor executor, MachineOptions options);

// Whether this host can run guests at all (x86-64-v3, FSGSBASE), and what `automatic` means here.
Result<Tracker> probe_host();

}  // namespace keel
