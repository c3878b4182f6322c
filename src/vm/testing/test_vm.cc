#include "vm/testing/test_vm.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <fstream>
#include <random>
#include <sstream>

#include "vm/layout.h"
#include "vm/loader.h"

namespace keel::vm {
namespace {

std::string read_file(const std::filesystem::path& path) {
  std::ostringstream content;
  content << std::ifstream(path, std::ios::binary).rdbuf();
  return std::move(content).str();
}

std::string new_name() { return fmt::format("test-{}", std::random_device()()); }

}  // namespace

std::string read_guest(const std::string& name) { return read_file(KEEL_BUILD_DIR "/guests/" + name); }

Ending run_natively(const std::string& guest, const std::vector<std::string>& arguments) {
  const std::string command =
      fmt::format("ulimit -c 0; exec {}/guests/{} {}", KEEL_BUILD_DIR, guest, fmt::join(arguments, " "));
  FILE* output = popen(command.c_str(), "r");
  Ending ending;
  for (int byte = 0; (byte = std::fgetc(output)) != EOF;) ending.console += static_cast<char>(byte);
  const int status = pclose(output);
  ending.exit = WIFSIGNALED(status) ? GuestExit{0, WTERMSIG(status)} : GuestExit{WEXITSTATUS(status), 0};
  return ending;
}

std::string TestImage::read(uint32_t page) const {
  const std::lock_guard lock(mutex_);
  const auto found = pages_.find(page);
  return found == pages_.end() ? Page().content : found->second.content;
}

Result<uint32_t> TestImage::read(uint32_t first, uint32_t count, const TakePage& take) const {
  if (on_read) on_read(first, count);
  const std::lock_guard lock(mutex_);
  const auto end = pages_.lower_bound(first + count);
  for (auto at = pages_.lower_bound(first); at != end; ++at) {
    const auto& [content, sum] = at->second;
    if (page_sum(content.data()) != sum) return fail(Errc::corrupt, "page {} fails its checksum", at->first);
    if (sum != 0) take(at->first, content.data());
  }
  return end == pages_.end() ? UINT32_MAX : end->first;
}

void TestImage::change(uint32_t page, const std::function<void(Page&)>& how) {
  const std::lock_guard lock(mutex_);
  if (const auto watcher = watcher_.lock()) (*watcher)(page, 1);
  Page& changed = pages_[page];
  how(changed);
  if (changed.sum == 0 && all_zeros(changed.content.data())) pages_.erase(page);  // As the store does.
}

void TestImage::watch(std::weak_ptr<const MemoryWatcher> watcher) {
  const std::lock_guard lock(mutex_);
  watcher_ = std::move(watcher);
}

void TestImage::apply(const Patch& patch) {
  change(patch.header.page, [&](Page& page) {
    apply_patch(patch, page.content.data());
    page.sum = page_sum(page.content.data());
    KEEL_ASSERT(page.sum == patch.header.sum);
  });
}

TestVm::TestVm(const TestVmOptions& options)
    : name_(new_name()), sizes_{page_of(options.memory), page_of(options.disk)} {
  const auto loaded =
      options.guest.starts_with('/')
          ? load_from_disk(options.guest, options.arguments, sizes_.memory_pages, options.environment)
          : load_program(read_guest(options.guest), options.arguments, sizes_.memory_pages,
                         options.environment);
  KEEL_ASSERT(loaded);
  apply(loaded->view());
  const auto open_images = [this](VmId vm) -> Result<ReadPages> {
    if (vm != VmId{1}) return read_of_other_vms;
    return [this](Space space, uint32_t first, uint32_t count, const TakePage& take) {
      return (space == Space::memory ? memory : disk).read(first, count, take);
    };
  };
  const auto watch_memory = [this](VmId, std::weak_ptr<const MemoryWatcher> watcher) {
    memory.watch(std::move(watcher));
    return Result<>{};
  };
  machines_ =
      make_machines(io.get_executor(), {KEEL_BUILD_DIR "/bin/keel-runner", open_images, options.tracker,
                                        [load = options.host_load] { return load; }, watch_memory});
}

void TestVm::apply(std::string_view changes) {
  while (const auto patch = take_patch(changes)) {
    (patch->header.space == Space::memory ? memory : disk).apply(*patch);
  }
}

void TestVm::resume(Duration lease) {
  crash();
  epochs = bytes = 0;
  started = stopped = false;
  failure.reset();
  exit.reset();
  const auto receive = [this](Epoch epoch) {
    ++epochs;
    bytes += epoch.changes.size();
    if (on_epoch) on_epoch(epoch);
    pending.push_back(std::move(epoch));
    if (applying) apply_pending();
  };
  machine = machines_->start({.vm = VmId{1},
                              .name = name_,
                              .sizes = sizes_,
                              .outlets = {{.next = swaps.size() + 1, .oldest_open = oldest_open_swap_}},
                              .on_epoch = receive,
                              .on_failure = [this](Error error) { failure = std::move(error); },
                              .on_started = [this] { started = true; },
                              .report_up = report_up,
                              .trial = trial,
                              .terminate = terminate,
                              .kill = kill,
                              .needs_sockets = on_resume != nullptr});
  if (on_resume) on_resume();
  machine->show_inherited(inherited);
  send_pace();
  machine->lease_until(std::chrono::steady_clock::now() + lease);
  for (const GuestInput& input : untaken_) machine->deliver(input);
}

void TestVm::crash() {
  if (machine)
    name_ = new_name();  // A killed runner lingers, and `runner_pid` must not take it for the next.
  machine.reset();
  pending.clear();
}

void TestVm::move() {
  machine->finish();
  KEEL_ASSERT(run_until([this] { return stopped; }));
  resume();
}

Machines::Standby TestVm::preload() {
  Machines::Standby standby = machines_->prepare(VmId{1}, "heir", sizes_);
  bool done = false;
  machines_->preload(VmId{1}, [&] { done = true; });
  KEEL_ASSERT(run_until([&] { return done; }));
  return standby;
}

void TestVm::send_pace() {
  const uint64_t applied = epochs - pending.size();
  machine->pace({applied + window, UINT64_MAX, epoch_bytes, applied});
}

void TestVm::apply_pending() {
  for (; !pending.empty(); pending.pop_front()) {
    Epoch& epoch = pending.front();
    if (patching) apply(epoch.changes.view());
    KEEL_ASSERT(bring_forward(epoch, untaken_));
    for (uint32_t i = 0; i < epoch.inputs_taken; ++i, untaken_.pop_front()) {
      if (std::holds_alternative<Outcome>(untaken_.front())) ++oldest_open_swap_;
    }
    swaps.insert(swaps.end(), epoch.swaps.begin(), epoch.swaps.end());
    for (GuestReply& reply : epoch.replies) replies[reply.ticket] = std::move(reply.body);
    console += epoch.console;
    exit = epoch.exit;
    stopped = epoch.last;
  }
  send_pace();
}

uint64_t TestVm::send(std::string body) {
  ++tickets_;
  deliver(GuestRequest{tickets_, "test", tickets_, std::move(body), "client:test"});
  return tickets_;
}

void TestVm::deliver(const GuestInput& input) {
  untaken_.push_back(input);
  if (machine) machine->deliver(input);
}

std::string TestVm::await_reply(uint64_t ticket) {
  run_until([&] { return replies.contains(ticket) || failure || stopped; });
  if (auto reply = replies.extract(ticket)) return std::move(reply.mapped());
  return "no reply: " + (failure ? failure->message : console);
}

bool TestVm::run_until(const std::function<bool()>& done, Duration timeout) {
  const auto work = boost::asio::make_work_guard(io);
  const Time deadline = std::chrono::steady_clock::now() + timeout;
  io.restart();
  while (!done()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    io.run_one_until(deadline);
  }
  return true;
}

void TestVm::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

pid_t TestVm::runner_pid() const {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::istringstream children(read_file(task.path() / "children"));
    for (pid_t child = 0; children >> child;) {
      if (read_file(fmt::format("/proc/{}/cmdline", child)).find(name_) != std::string::npos) return child;
    }
  }
  return 0;
}

}  // namespace keel::vm
