#include "vm/machines.h"

#include <asm/hwcap2.h>
#include <fcntl.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <list>
#include <map>
#include <system_error>

#include "base/lifetime.h"
#include "net/socket.h"
#include "net/timer.h"
#include "os/descriptor.h"
#include "protocol/ports/program.h"
#include "vm/image_server.h"
#include "vm/kernel_interface.h"
#include "vm/layout.h"
#include "vm/loader.h"
#include "vm/runner_link.h"
#include "vm/services.h"
#include "vm/wake_ups.h"

namespace keel {
namespace {

namespace asio = boost::asio;
using namespace vm;

// The core thread copies this much from one runner in a turn. A worker takes anything larger.
constexpr size_t kCoreBudget = 1 * MiB;
constexpr size_t kWorkerBudget = sizeof(Channel::outputs) + kPageSize;
// Only a runner that its guest has overwritten is this slow to finish, or rings this often for nothing.
constexpr Duration kFinishTimeout = 5s;
constexpr size_t kMaxIdleRings = 1000;
// An input that comes this long after the last would wait for company in vain.
constexpr Duration kRareInputs = 20ms;
// So many share a checkpoint well enough. To wait for more would bound the rate of a busy guest.
constexpr size_t kEnoughInputs = 32;
// A move of a VM with no more memory does not wait for that to be loaded.
constexpr uint32_t kLoadedInAMoment = pages_for(64 * MiB);
constexpr Duration kPreloaderStart = 1s;
// A runner puts pages in place no faster than this many threads read them, even from a disk.
constexpr unsigned kMostUrgentLoaders = 8;

// What a host's machines have in common.
struct Shared {
  asio::any_io_executor core;
  MachineOptions options;
  WakeUps wake_ups{core, options.load};
  asio::thread_pool workers{2};  // Every running guest needs them, so they never wait for the store.
  asio::thread_pool readers{2};
  asio::thread_pool preloaders{3};  // However many VMs have just come, they take no more than these.
  // For guests that wait. They never queue behind the others, and leave half of the processors alone.
  asio::thread_pool urgent_loaders{
      std::clamp(std::thread::hardware_concurrency() / 2, 2U, kMostUrgentLoaders)};
  asio::thread_pool reaper{1};  // A large runner takes a tenth of a second to die.
};

class RunnerMachine final : public Machine {
 public:
  RunnerMachine(Shared& shared, VmId vm, const std::string& name, ImageSizes sizes,
                std::optional<Bytes> trial = {}, std::shared_ptr<const DiskSnapshot> disk = {})
      : shared_(shared),
        start_{.vm = vm,
               .name = name,
               .sizes = sizes,
               .on_failure = [](const Error&) {},
               .trial = std::move(trial),
               .disk = std::move(disk)},
        finish_timer_(shared.core) {
    if (auto launched = launch(); !launched) {
      stop();
      asio::post(shared_.core, lifetime_.guard([this, error = launched.error()] { give_up(error); }));
    }
  }

  ~RunnerMachine() override { stop(); }

  bool can_run(ImageSizes sizes) const { return link_ != nullptr && sizes == start_.sizes; }

  void preload(std::function<void()> done) {
    const WatchMemory& watch = shared_.options.watch_memory;
    if (!link_ || !watch || watcher_ || start_.sizes.memory_pages <= kLoadedInAMoment) return done();
    watcher_ = images_->make_watcher(start_.sizes.memory_pages);
    if (!watch(start_.vm, watcher_)) return done();
    on_preloaded_ = std::move(done);
    start_.on_failure = [this](const Error&) { note_preloaded(); };
    link_->preload();
    // Only a takeover finds out that this host cannot run the guest, and passes it on.
    finish_timer_.after(kPreloaderStart, [this] {
      if (link_ && !link_->started()) note_preloaded();
    });
  }

  void begin(MachineStart start) {
    on_preloaded_ = nullptr;
    start_ = std::move(start);
    if (!link_) return;
    link_->number_swaps(start_.outlets);
    link_->report_up(start_.report_up);
    link_->need_sockets(start_.needs_sockets);
    link_->await_ports(start_.ports);
    link_->set_clock(start_.clock, start_.alive);
    if (start_.terminate) link_->terminate(*start_.terminate);
    if (start_.kill) link_->kill_program();
    // A prepared runner has rung already.
    if (std::exchange(started_, false)) asio::post(shared_.core, lifetime_.guard([this] { note_start(); }));
  }

  void deliver(const GuestInput& input) override {
    ++untaken_inputs_;
    if (!link_) return;
    // A guest that has something to answer goes ahead of those that only compute.
    fresh_input_ = true;
    link_->process().set_slice(kShortSlice);
    link_->let_outputs_linger(shared_.wake_ups.linger());
    link_->deliver(input);
    const Time now = steady_now();
    const bool is_rare = std::exchange(input_at_, now) < now - kRareInputs;
    if (is_rare || !link_->is_idle() || !shared_.wake_ups.are_gathered()) return link_->wake_for_input();
    if (++gathered_inputs_ == kEnoughInputs) return wake_up();
    if (std::exchange(is_in_wake_ups_, true)) return;
    shared_.wake_ups.add(lifetime_.guard([this] {
      is_in_wake_ups_ = false;
      if (gathered_inputs_ > 0) wake_up();
    }));
  }

  void abandon(uint64_t ticket) override {
    if (link_) link_->abandon(ticket);
  }

  std::optional<Vitals> vitals() const override { return link_ ? link_->vitals() : vitals_at_exit_; }

  void allow_large_replies() override {
    if (link_) link_->allow_large_replies();
  }

  void lease_until(Time deadline) override {
    if (link_) link_->lease_until(deadline);
  }

  void pace(const Pace& pace) override {
    allowed_epochs_ = std::max({allowed_epochs_, pace.epochs, pace.output_epochs});
    allowed_bytes_ = std::max({allowed_bytes_, pace.bytes, pace.output_bytes});
    if (!link_) return;
    link_->let_outputs_linger(shared_.wake_ups.linger());
    link_->pace(pace);
  }

  Duration cpu_time() const override { return link_ ? link_->process().cpu_time() : Duration{}; }

  std::optional<Duration> own_time() const override {
    return link_ ? cpu_time() + link_->time_asleep() : own_time_at_exit_;
  }

  bool is_idle() const override { return link_ != nullptr && link_->is_idle() && gathered_inputs_ == 0; }

  Duration read_wait() const override { return images_ ? images_->read_wait() : Duration{}; }

  void list_owed() override {
    if (link_) link_->list_owed();
  }

  void show_inherited(std::span<const InheritedSwap> swaps) override {
    if (link_) link_->show_inherited(swaps);
  }

  void deliver_files(const std::vector<Bytes>& pieces) override {
    if (link_) link_->deliver_pieces(pieces);
  }

  void deliver_packets(const Bytes& batch) override {
    if (!link_) return;
    fresh_input_ = true;
    link_->process().set_slice(kShortSlice);
    link_->deliver_packets(batch.view());
  }

  void finish() override {
    if (!link_ || std::exchange(finishing_, true)) return;
    link_->finish();
    finish_timer_.after(kFinishTimeout, [this] {
      give_up({Errc::io, "the runner did not stop when asked"});
    });
  }

 private:
  void wake_up() {
    gathered_inputs_ = 0;
    link_->wake_for_input();
  }

  void note_preloaded() {
    if (const auto done = std::exchange(on_preloaded_, nullptr)) done();
  }

  Result<> launch() {
    const auto inheritance = std::make_shared<Inheritance>();
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
      return fail(Errc::io, "cannot make a pipe for a runner: {}", std::generic_category().message(errno));
    }
    doorbell_.emplace(shared_.core, ends[0]);
    (*inheritance)[kDoorbellFd] = ends[1];
    const Setup setup{.sizes = start_.sizes,
                      .daemon_pid = getpid(),
                      .tracker = shared_.options.tracker,
                      .trial = start_.trial.has_value(),
                      .checks_patches = secure_getenv(kCheckPatchesVariable) != nullptr};
    auto link = RunnerLink::create(setup, *inheritance);
    if (!link) return pass_on(link);
    auto images = shared_.options.open_images(start_.vm).and_then([&](ReadPages read) {
      if (start_.disk) read = with_snapshot(std::move(read), start_.disk);
      return ImageServer::start({*link, &(*link)->desk()}, std::move(read), start_.sizes, start_.trial,
                                [&shared = shared_](auto work, bool urgent) {
                                  asio::post(urgent ? shared.urgent_loaders : shared.preloaders,
                                             std::move(work));
                                });
    });
    if (!images) return pass_on(images);
    link_ = std::move(*link);
    images_ = std::move(*images);

    off_core([link = link_, inheritance, program = shared_.options.runner,
              name = start_.name] { return link->process().spawn(program, name, *inheritance); },
             [this](const Result<>& spawned) { spawned ? listen() : give_up(spawned.error()); });
    return {};
  }

  // Runs `work` on a worker, then `done` with its result on the core thread.
  template <class Work, class Done>
  void off_core(Work work, Done done) {
    asio::post(shared_.workers, [work = std::move(work), core = shared_.core,
                                 done = lifetime_.guard(std::move(done))]() mutable {
      asio::post(core, [done = std::move(done), result = work()]() mutable { done(std::move(result)); });
    });
  }

  void listen() {
    doorbell_->when_readable([this] {
      std::array<char, 256> rings;
      const ssize_t got = ::read(doorbell_->descriptor(), rings.data(), rings.size());
      if (got < 0 && errno == EAGAIN) return listen();
      runner_gone_ = got <= 0;
      on_progress(link_->read(kCoreBudget));
    });
  }

  void note_start() {
    if (!link_->started() || std::exchange(started_, true)) return;
    const auto callback = start_.on_started;  // It may destroy this machine.
    callback();
  }

  void on_progress(Result<EpochReader::Progress> progress) {
    if (!progress) return give_up(progress.error());
    if (progress->more) {
      // Its result comes after the epochs below, because this thread delivers both.
      off_core([link = link_] { return link->read(kWorkerBudget); },
               [this](Result<EpochReader::Progress> next) { on_progress(std::move(next)); });
    }
    // Any epoch may be the end of this machine.
    auto next_epoch = lifetime_.guard([this](Epoch& epoch) { on_epoch(std::move(epoch)); });
    auto then = lifetime_.guard([this, &progress] { on_drained(progress->frames); });
    note_start();
    for (Epoch& epoch : progress->epochs) next_epoch(epoch);
    if (!progress->more) then();
  }

  void on_drained(size_t frames) {
    if (const auto failure = link_->failure()) return give_up(*failure);
    if (runner_gone_) return give_up({Errc::io, "the runner was killed"});
    const bool delivered = link_->deliver_held();
    idle_rings_ = link_->deliver_pieces() || delivered || frames > 0 ? 0 : idle_rings_ + 1;
    if (idle_rings_ > kMaxIdleRings) return give_up({Errc::io, "the runner keeps ringing for nothing"});
    listen();
    if (on_preloaded_ && link_->has_preloaded()) note_preloaded();
  }

  void on_epoch(Epoch epoch) {
    const bool in_pace = epochs_ < allowed_epochs_ && bytes_ < allowed_bytes_;
    const bool allowed = epoch.last ? finishing_ || (epoch.exit && in_pace) : in_pace;
    if (!allowed || epoch.inputs_taken > untaken_inputs_) {
      return give_up({Errc::io, "the runner cut an epoch that it may not"});
    }
    watcher_.reset();  // The runner has resumed, and takes no more notice.
    ++epochs_;
    bytes_ += epoch.changes.size();
    untaken_inputs_ -= epoch.inputs_taken;
    if (!std::exchange(fresh_input_, false) && epoch.inputs_taken == 0)
      link_->process().set_slice(kUsualSlice);
    if (epoch.exit) vitals_at_exit_ = link_->vitals();
    if (epoch.exit) own_time_at_exit_ = own_time();
    if (epoch.last) stop();
    const auto callback = start_.on_epoch;  // It may destroy this machine.
    callback(std::move(epoch));
  }

  void give_up(Error error) {
    stop();
    std::exchange(start_.on_failure, {})(std::move(error));
  }

  void stop() {
    lifetime_.renew();
    finish_timer_.cancel();
    watcher_.reset();
    if (!link_) return;
    link_->process().kill();
    doorbell_.reset();
    asio::post(shared_.reaper,
               [link = std::move(link_), images = std::move(images_)] { link->process().reap(); });
  }

  Shared& shared_;
  MachineStart start_;
  std::shared_ptr<RunnerLink> link_;  // Null once the guest runs no more.
  std::shared_ptr<ImageServer> images_;
  std::shared_ptr<const MemoryWatcher> watcher_;
  std::function<void()> on_preloaded_;
  std::optional<Socket> doorbell_;
  Timer finish_timer_;
  uint64_t epochs_ = 0;
  uint64_t bytes_ = 0;
  uint64_t allowed_epochs_ = 0;
  uint64_t allowed_bytes_ = 0;
  uint64_t untaken_inputs_ = 0;
  size_t idle_rings_ = 0;
  std::optional<Vitals> vitals_at_exit_;
  std::optional<Duration> own_time_at_exit_ = Duration{};
  bool fresh_input_ = false;  // Since the last epoch.
  Time input_at_ = kLongAgo;
  size_t gathered_inputs_ = 0;  // For which it has yet to be woken.
  bool is_in_wake_ups_ = false;
  bool started_ = false;
  bool finishing_ = false;
  bool runner_gone_ = false;
  Lifetime lifetime_;
};

Result<std::string> read_bytes(const ReadPages& read, Space space, uint32_t first, uint64_t size) {
  std::string bytes(address_of(pages_for(size)), '\0');
  const auto take = [&](uint32_t page, const char* content) {
    std::copy_n(content, kPageSize, &bytes.at(address_of(page - first)));
  };
  return read(space, first, pages_for(size), take).map([&](uint32_t) {
    bytes.resize(size);
    return std::move(bytes);
  });
}

Result<GuestState> read_state(const ReadPages& read) {
  return read_bytes(read, Space::memory, 0, sizeof(GuestState)).map([](const std::string& bytes) {
    GuestState state;
    bytes.copy(reinterpret_cast<char*>(&state), sizeof state);
    return state;
  });
}

// The copy of its file that a program with a restart policy has in its memory.
Result<std::string> read_spare(const ReadPages& read, const ImageSizes& sizes) {
  const Result<GuestState> first = read_state(read);
  if (!first) return pass_on(first);
  const GuestState& state = *first;
  if (state.spare_size > limits::kProgram || state.spare_address % kPageSize != 0 ||
      state.spare_address > address_of(sizes.memory_pages) ||
      state.spare_size > address_of(sizes.memory_pages) - state.spare_address) {
    return fail(Errc::invalid, "the guest has overwritten its copy of the program");
  }
  return read_bytes(read, Space::memory, page_of(state.spare_address), state.spare_size);
}

Result<Bytes> load_from_images(const ReadPages& read, const ImageSizes& sizes, const Program& program,
                               std::optional<shelf::Place> executable) {
  if (variable_in(program.environment, kRootVariable))
    return load_from_disk(program.name, program.arguments, sizes.memory_pages, program.environment);
  const Result<std::string> file =
      executable ? read_bytes(read, Space::state, executable->first_page(), executable->bytes)
                 : read_spare(read, sizes);
  if (!file) return pass_on(file);
  return load_program(*file, program.arguments, sizes.memory_pages, program.environment);
}

class RunnerMachines final : public Machines {
 public:
  RunnerMachines(asio::any_io_executor core, MachineOptions options)
      : shared_{std::move(core), std::move(options)} {}

  ~RunnerMachines() override {
    owed_readers_.clear();
    shared_.workers.join();
    shared_.readers.join();
    shared_.reaper.join();
    shared_.preloaders.join();
    shared_.urgent_loaders.join();
  }

  Standby prepare(VmId vm, const std::string& name, ImageSizes sizes) override {
    std::erase_if(prepared_, [](const auto& entry) { return entry.second.expired(); });
    auto standby = std::make_shared<Owner>(std::make_unique<RunnerMachine>(shared_, vm, name, sizes));
    prepared_[vm] = standby;
    return standby;
  }

  void preload(VmId vm, const std::function<void()>& done) override {
    const auto prepared = prepared_.find(vm);
    const auto standby = prepared != prepared_.end() ? prepared->second.lock() : nullptr;
    standby ? (*standby)->preload(done) : done();
  }

  std::unique_ptr<Machine> start(MachineStart start) override {
    const auto prepared = prepared_.extract(start.vm);
    const auto standby = prepared ? prepared.mapped().lock() : nullptr;
    Owner machine = standby && (*standby)->can_run(start.sizes) && !start.trial
                        ? std::move(*standby)
                        : std::make_unique<RunnerMachine>(shared_, start.vm, start.name, start.sizes,
                                                          start.trial, start.disk);
    machine->begin(std::move(start));
    return machine;
  }

  void load_again(VmId vm, ImageSizes sizes, const Program& program, std::optional<shelf::Place> executable,
                  Callback<Bytes> done) override {
    asio::post(shared_.readers, [core = shared_.core, images = shared_.options.open_images(vm), sizes,
                                 program, executable, done = std::move(done)]() mutable {
      Result<Bytes> image = images.and_then(
          [&](const ReadPages& read) { return load_from_images(read, sizes, program, executable); });
      asio::post(core, [done = std::move(done), image = std::move(image)] { done(image); });
    });
  }

  void read_clock(VmId vm, Callback<GuestClock> done) override {
    asio::post(shared_.readers, [core = shared_.core, images = shared_.options.open_images(vm),
                                 done = std::move(done)]() mutable {
      Result<GuestClock> clock = images.and_then(read_state).map([](const GuestState& state) {
        // The next program's two clocks begin together, and neither may go back.
        return GuestClock{state.monotonic_ns + state.left_out_ns, state.wall_ns};
      });
      asio::post(core, [done = std::move(done), clock = std::move(clock)] { done(clock); });
    });
  }

  // Only a runner can follow the kernel's pointers. This one gets no lease, and its one epoch is dropped.
  void read_owed(VmId vm, ImageSizes sizes, const Callback<Owing>& done) override {
    const std::string name = "owed";
    const auto reader = owed_readers_.emplace(owed_readers_.end(), shared_, vm, name, sizes);
    const auto answer = [this, reader, done](Result<Owing> owing) {
      owed_readers_.erase(reader);
      done(std::move(owing));
    };
    reader->begin({.vm = vm,
                   .name = name,
                   .sizes = sizes,
                   .on_epoch = [answer](Epoch epoch) { answer(std::move(epoch.owing)); },
                   .on_failure = [answer](Error error) { answer(tl::unexpected(std::move(error))); }});
    reader->finish();
  }

  void is_kernel_old(VmId vm, const Callback<bool>& done) override {
    asio::post(shared_.readers, [core = shared_.core, images = shared_.options.open_images(vm), done] {
      const Result<bool> old = images.and_then(read_state).map(has_old_kernel);
      asio::post(core, [done, old] { done(old); });
    });
  }

 private:
  using Owner = std::unique_ptr<RunnerMachine>;

  Shared shared_;
  std::map<VmId, std::weak_ptr<Owner>> prepared_;
  std::list<RunnerMachine> owed_readers_;
};

}  // namespace

std::unique_ptr<Machines> make_machines(boost::asio::any_io_executor executor, MachineOptions options) {
  return std::make_unique<RunnerMachines>(std::move(executor), std::move(options));
}

Result<Tracker> probe_host() {
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2") || !__builtin_cpu_supports("fma")) {
    return fail(Errc::unavailable, "guests need a processor with x86-64-v3 (AVX2, BMI2 and FMA)");
  }
  if ((getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) == 0) {
    return fail(Errc::unavailable, "guests need FSGSBASE: Linux 5.9 or later, booted without nofsgsbase");
  }
  return keel::Descriptor(open_userfaultfd()) ? Tracker::userfaultfd : Tracker::mprotect;
}

}  // namespace keel
