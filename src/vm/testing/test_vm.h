// One VM on real runners, with this class in place of the protocol: it applies each epoch to image files
// of its own, and can resume the guest from them. For tests and benchmarks, on one thread.
#pragma once

#include <boost/asio/io_context.hpp>
#include <deque>
#include <map>
#include <mutex>

#include "vm/machines.h"

namespace keel::vm {

// A sparse image and its sums. For any thread.
class TestImage {
 public:
  struct Page {
    std::string content = std::string(kPageSize, '\0');
    uint64_t sum = 0;
  };

  // Asserts that the patched page has the sum that its author gave.
  void apply(const Patch& patch);
  std::string read(uint32_t page) const;
  Result<uint32_t> read(uint32_t first, uint32_t count, const TakePage& take) const;
  void change(uint32_t page, const std::function<void(Page&)>& how);
  void watch(std::weak_ptr<const MemoryWatcher> watcher);

  std::function<void(uint32_t first, uint32_t count)> on_read;  // Set it while no runner is reading.

 private:
  mutable std::mutex mutex_;
  std::weak_ptr<const MemoryWatcher> watcher_;
  std::map<uint32_t, Page> pages_;
};

struct TestVmOptions {
  std::string guest = "probe";  // A program in build/guests, or an absolute path among the VM's files.
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  size_t memory = 32 * MiB;
  size_t disk = 64 * MiB;
  Tracker tracker = Tracker::automatic;
  double host_load = 0;
};

class TestVm {
 public:
  explicit TestVm(const TestVmOptions& options);

  // Starts a runner from the images, with a long lease, and delivers again what they do not reflect.
  void resume(Duration lease = 1h);
  // Kills the runner, and drops the epochs not applied.
  void crash();
  // Stops the guest with a last epoch, and resumes it in a new runner.
  void move();
  // Starts the next runner, and waits until it has loaded the memory. It lasts as long as the result.
  Machines::Standby preload();

  uint64_t send(std::string body);  // Returns the ticket.
  void deliver(const GuestInput& input);
  void forget_inputs() { untaken_.clear(); }
  // The reply, or else why there is none.
  std::string await_reply(uint64_t ticket);
  std::string call(std::string body) { return await_reply(send(std::move(body))); }
  // False if it does not come true in time.
  bool run_until(const std::function<bool()>& done, Duration timeout = 120s);
  void run_for(Duration duration);

  // While `applying` is false, epochs and their outputs wait here, and up to `window` more are cut.
  void apply_pending();
  void send_pace();
  pid_t runner_pid() const;  // 0 if there is none.
  Machines& machines() { return *machines_; }

  bool applying = true;
  bool patching = true;  // Otherwise applying leaves the images as they are.
  uint64_t window = 16;
  uint64_t epoch_bytes = MiB;
  std::function<void(const Epoch&)> on_epoch;
  std::function<void()> on_resume;  // Before the first lease. With it, the guest needs sockets.
  bool report_up = false;
  std::optional<Bytes> trial;
  // For the next `resume`.
  std::optional<uint64_t> terminate;
  bool kill = false;
  std::vector<InheritedSwap> inherited;
  ReadPages read_of_other_vms;

  boost::asio::io_context io{1};
  TestImage memory;
  TestImage disk;
  std::deque<Epoch> pending;
  uint64_t epochs = 0;  // Cut by this runner.
  uint64_t bytes = 0;
  std::map<uint64_t, std::string> replies;
  std::vector<SwapRequest> swaps;
  std::string console;
  std::optional<GuestExit> exit;
  std::optional<Error> failure;
  bool started = false;
  bool stopped = false;

 private:
  void apply(std::string_view changes);

  std::string name_;
  ImageSizes sizes_;
  std::deque<GuestInput> untaken_;
  uint64_t tickets_ = 0;
  uint64_t oldest_open_swap_ = 1;
  std::unique_ptr<Machines> machines_;

 public:
  std::unique_ptr<Machine> machine;
};

std::string read_guest(const std::string& name);

// What a program in build/guests prints, and how it ends.
struct Ending {
  std::string console;
  GuestExit exit;
};
Ending run_natively(const std::string& guest, const std::vector<std::string>& arguments);

}  // namespace keel::vm
