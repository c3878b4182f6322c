#include "host/daemon.h"

#include <fcntl.h>
#include <openssl/rand.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/asio/signal_set.hpp>
#include <cstring>

#include "base/hash.h"
#include "config/files.h"
#include "host/api/hostname_routes.h"
#include "host/api/overview.h"
#include "host/api/placement_call.h"
#include "host/api/routes.h"
#include "host/backups.h"
#include "host/beat_network.h"
#include "host/configured_outlet.h"
#include "host/console/scribe.h"
#include "host/descriptor_shares.h"
#include "host/evidence_file.h"
#include "host/front_door.h"
#include "host/label_keeper.h"
#include "host/lives.h"
#include "host/oversight.h"
#include "host/packet_edge.h"
#include "host/resolver.h"
#include "host/threaded_store.h"
#include "net/event_loop.h"
#include "net/io_thread.h"
#include "net/tls_dial.h"
#include "outlet/threaded_outlet.h"
#include "protocol/timing.h"
#include "vm/machines.h"

namespace keel::host {
namespace {

namespace fs = std::filesystem;

constexpr const char* kKnownHostsName = "known-hosts";
constexpr size_t kMaxKnownHosts = 16 * MiB;
constexpr size_t kMaxHostnames = 2 * gateway::kMostHostnames * gateway::kLargestClientCa;
constexpr Duration kHandOverWait = 3s;  // A VM with no current backup cannot leave, and fails over instead.
constexpr Duration kRequestWait = 5s;
constexpr Duration kCallWait =
    20s;  // For calls of VMs that have left. One that is cut short may be in doubt.
constexpr Duration kRequestWaitToRestart =
    500ms;  // Those for this host's own VMs would only prolong their pause.
// A signal to the process group comes twice, since the supervisor passes its own on.
constexpr Duration kSameSignal = 1s;
constexpr Duration kProbeEvery = 1s;
constexpr Duration kRivalWait = 1s;
constexpr Duration kEvidenceWait = 1s;
constexpr Duration kFlushWait = 60ms;  // For the last answers and messages to leave their sockets.

class SystemClock : public Clock {
 public:
  explicit SystemClock(const Executor& core) : alarm_(core) {}

  Time now() override { return steady_now(); }
  Duration slept() override {
    const Time awake = steady_now();
    timespec all{};
    ::clock_gettime(CLOCK_BOOTTIME, &all);
    return all.tv_sec * 1s + Duration(all.tv_nsec) - awake.time_since_epoch();
  }
  uint64_t random() override {
    uint64_t value = 0;
    KEEL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof value) == 1);
    return value;
  }
  void set_alarm(Duration delay, std::function<void()> ring) override {
    alarm_.after(delay, std::move(ring));
  }

 private:
  Timer alarm_;
};

HostRecord describe_host(const HostConfig& config) {
  constexpr uint64_t kPercentForVms = 90;
  const uint64_t memory = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  std::error_code vanished;  // Then this life is about to end.
  const uint64_t capacity = fs::space(config.data_dir, vanished).capacity;
  const uint64_t disk = vanished ? 0 : capacity;
  return {.name = config.name,
          .rack = config.rack,
          .peer_address = to_string(config.peer_address),
          .api_address = to_string(config.api_address),
          .memory_bytes = config.memory_mib.value_or(memory / MiB * kPercentForVms / 100) * MiB,
          .disk_bytes = config.disk_mib.value_or(disk / MiB / 2) * MiB,
          .most_replicas = descriptor_shares().replicas,
          .site = config.site,
          .addresses = interface_addresses()};
}

// An upgrade replaces the file while this daemon runs, and the new runner may not work with it. So the old
// one stays open for good.
Result<fs::path> pin_runner() {
  const fs::path file = fs::read_symlink("/proc/self/exe").parent_path() / "keel-runner";
  const int descriptor = ::open(file.c_str(), O_PATH | O_CLOEXEC);
  if (descriptor < 0) return fail(Errc::io, "cannot open {}: {}", file.string(), std::strerror(errno));
  return fs::canonical("/proc/self") / "fd" / std::to_string(descriptor);
}

// It can commit without its own host's disk.
bool has_two_backups(const VmStatus& vm, const HostId& self) {
  return std::ranges::count_if(vm.replicas, [&](const FollowerStatus& replica) {
           return replica.host != self && replica.member && replica.state == ReplicaState::current;
         }) >= 2;
}

// A request's sockets, TLS and HTTP cost about twice what the core spends on it.
IoThread client_thread() { return IoThread("keel-clients", EventLoop::Works::for_outsiders); }

// CLOCK_MONOTONIC runs for as long as the machine's boot lasts.
uint64_t name_of_clock(const HostId& host) {
  const Result<std::string> boot = read_file("/proc/sys/kernel/random/boot_id", KiB);
  return boot ? hash64(*boot + host.value) : 0;
}

// What outlasts a life.
struct Lasting {
  const HostConfig& config;
  const Tls& tls;
  OutletTrust outlet_trust;
  HttpsServices& https;
  fs::path runner;
  Metrics metrics;  // Or no alert would ever see the event that ended a life.
};

// One life of the host.
class Daemon : Observer {
 public:
  Daemon(Lasting& lasting, const storage::PlacedFolder& folder, std::atomic<bool>& awaits_calls)
      : lasting_(lasting),
        folder_(folder),
        awaits_calls_(awaits_calls),
        config_(lasting.config),
        tls_(lasting.tls),
        metrics_(lasting.metrics),
        router_(config_.name, descriptor_shares().clients) {}

  ~Daemon() override {
    backups_.reset();
    labels_.reset();
    reloads_.stop();
    for (IoThread& thread : clients_) thread.stop();
    api_.stop();
    gateway_.stop();
    packets_.stop();
    wire_.stop();
    worker_.stop();
    errands_.stop();
    roots_.stop();
    files_.stop();
  }

  Result<Ending> run() {
    Result<> started =
        open_disk().and_then([this] { return connect(); }).and_then([this] { return serve(); });
    if (!started) return pass_on(started);
    spdlog::info("{} on rack {} serves the API at {}", config_.name, config_.rack, config_.api_address);
    await_signal();
    tick();
    if (config_.poll_us) core_.poll_for(std::chrono::microseconds(*config_.poll_us));
    core_.run();
    return ended_.map([this] { return ending_; });
  }

 private:
  enum class Phase : uint8_t { serving, handing_over, answering, leaving_evidence, flushing };

  Result<> open_disk() {
    auto opened = open_threaded_store(
        folder_.files(), core_.executor(),
        {.settings = {.least = config_.log_mib * MiB},
         .scrub_bytes_per_s = config_.scrub_mib_per_s * MiB,
         .on_failure = [this](const std::string& why) { on_disk_failure(why); },
         .on_corrupt = [this](VmId vm, const std::string& why) { node_->replica_damaged(vm, why); }});
    if (!opened && opened.error().code == Errc::busy) {
      return reword(opened.error(), "{}. Make room on the volume, and delete any copy of the store there",
                    opened.error().message);
    }
    if (!opened) return pass_on(opened);
    store_ = std::move(opened->store);
    recovered_ = std::move(opened->recovered);
    events_ = std::make_unique<EventLog>(config_.log_dir / kEventLogName, config_.name, boot_);
    return {};
  }

  void on_disk_failure(const std::string& why) {
    spdlog::error("the disk is out of service: {}", why);
    ending_ = Ending::disk_failed;
    node_->disk_failed(why);
    restart_when_ready();
  }

  void on_disowned() {
    ending_ = Ending::disowned;
    core_.stop();
  }

  // Until the disk takes writes again the host stays up, to say what is wrong. The Node hands over its VMs
  // meanwhile, and one that cannot leave is not interrupted while it still works.
  void restart_when_ready() {
    prober_.after(kProbeEvery, [this] {
      run_soon(files_.executor(), [this] {
        run_soon(core_.executor(), [this, takes_writes = folder_.files()->probe().has_value()] {
          if (phase_ != Phase::serving) return;
          const auto works = [this](const VmStatus& vm) { return has_two_backups(vm, config_.name); };
          if (!takes_writes || std::ranges::any_of(node_->report().vms, works)) return restart_when_ready();
          router_.close();
          enter(Phase::answering, kRequestWaitToRestart);
        });
      });
    });
  }

  Result<ReadPages> open_images(VmId vm) {
    return store_->open_reader(vm).map([](std::shared_ptr<storage::ImageReader> reader) -> ReadPages {
      return [reader = std::move(reader)](Space space, uint32_t first, uint32_t count, const TakePage& take) {
        const auto give = [&](Space, uint32_t page, std::string_view bytes) {
          take(page, bytes.data());
          return Result<>{};
        };
        return reader->read({space, first, count}, give).map([&] {
          return space == Space::memory ? reader->next_used(space, first + count) : first + count;
        });
      };
    });
  }

  Result<> connect() {
    const Executor core = core_.executor();
    const auto receive = [this](const HostId& from, Message message) {
      if (auto* announcement = std::get_if<network::Announcement>(&message)) {
        addresses_->expect(from);
        return edge_->on(from, std::move(*announcement));
      }
      addresses_->notice(message);
      if (backups_) backups_->notice(from, message);
      if (const HostRecord* host = addresses_->find(from)) beats_->notice(from, host->peer_address, message);
      if (const auto* submit = std::get_if<Submit>(&message)) {
        if (const Result<> valid = check_sender(tls_.revocations(), submit->submission); !valid)
          return addresses_->send(from, Submitted{submit->call, valid.error()});
      }
      node_->receive(from, std::move(message));
    };
    // A peer's packets may come before the edge has been made.
    const PacketExit exit{packets_.executor(), [this](network::Outbound outbound) {
                            if (edge_) edge_->on(std::move(outbound));
                          }};
    Result<std::unique_ptr<PeerNetwork>> peers;
    wire_.call([&] {
      peers = PeerNetwork::start(core, wire_.executor(), tls_,
                                 {.listen = config_.peer_address, .on_message = receive, .exit = exit});
    });
    if (!peers) return pass_on(peers);
    peers_ = std::move(*peers);
    packets_.call([this] { edge_.emplace(packets_.executor(), *peers_, config_.tun_device); });
    const std::string& source = config_.peer_address.host;
    leases_ = EtcdLeaseStore::start(core, tls_, {config_.lease_store, source});
    // One commit releases swaps and replies, and so wakes one thread for both.
    outlets_.emplace(core, api_.executor(), config_, lasting_.https, [&](const std::string& name) {
      return make_threaded_outlet(core, api_.executor(), [&] {
        return make_outlet(api_.executor(), config_, name, tls_, lasting_.outlet_trust);
      });
    });
    const auto watch_memory = [this](VmId vm, const std::weak_ptr<const MemoryWatcher>& watcher) {
      return store_->open_reader(vm).map([&](const auto& reader) { reader->watch_memory(watcher); });
    };
    machines_ = make_machines(core, {.runner = lasting_.runner,
                                     .open_images = [this](VmId vm) { return open_images(vm); },
                                     .load = [this] { return core_.load(); },
                                     .watch_memory = watch_memory});
    const HttpClientOptions to_hosts{.source = source, .spare_connections = 0};
    http_.emplace(worker_.executor(), tls_, to_hosts);
    errand_http_.emplace(errands_.executor(), tls_, to_hosts);

    const HostRecord self = describe_host(config_);
    addresses_.emplace(
        *peers_, *leases_, clock_, self,
        read_file(config_.log_dir / kKnownHostsName, kMaxKnownHosts).value_or(""),
        [this](std::string hosts) {
          remember(kKnownHostsName, std::move(hosts));
          resolver_->note_hosts();
        },
        [this](Callback<> done) { node_->check_lease_store(std::move(done)); });
    resolver_.emplace(core, errands_.executor(), *addresses_, config_.lease_store);
    // Every beat can bring news, and with many VMs a tick takes longer than a beat. So only one may wait.
    const auto on_news = [this, core, waits = std::make_shared<std::atomic<bool>>()] {
      if (waits->exchange(true)) return;
      run_soon(core, [this, waits] {
        *waits = false;
        node_->tick();
      });
    };
    beats_ = BeatNetwork::start(*addresses_, pulse_, {config_.name, peers_->address(), on_news});
    start_protocol(self);
    return {};
  }

  void remember(const char* file, std::string text) {
    remember_later(file, [text = std::move(text)] { return text; });
  }

  void remember_later(const char* file, std::function<std::optional<std::string>()> make_text) {
    run_soon(files_.executor(), [this, file, make_text = std::move(make_text)] {
      const std::optional<std::string> text = make_text();
      const Result<> saved = text ? replace_file(config_.log_dir / file, *text) : Result<>();
      if (!saved) spdlog::warn("{}", saved.error().message);
    });
  }

  void look_for_rival(const std::string& address, const std::function<void(bool)>& done) {
    const auto answer = [this, done](bool found) {
      const auto tell = done;  // This function is destroyed with the dial.
      rival_deadline_.cancel();
      rival_.reset();
      tell(found);
    };
    rival_deadline_.after(kRivalWait, [answer] { answer(false); });
    const Result<Address> parsed = parse_address(address);
    if (!parsed) return;
    rival_ = std::make_unique<TlsDial>(
        core_.executor(), tls_, *parsed, config_.peer_address.host, TlsClient{},
        [this, answer, port = parsed->port](auto stream) {
          // The last address may be another name for this one.
          if (stream && port == config_.peer_address.port && stays_at_its_source((*stream)->socket()))
            return answer(false);
          const auto peer = stream.and_then([](const auto& open) { return open->peer(); });
          answer(peer && peer->role == Role::host && peer->name == config_.name.value);
        });
  }

  void knock(const HostRecord& host, const std::function<void(bool)>& done) {
    const Result<Address> address = parse_address(host.peer_address);
    if (!address) return done(false);
    knock_ = std::make_unique<TlsDial>(
        core_.executor(), tls_, *address, config_.peer_address.host, TlsClient{},
        [this, name = host.name.value, done](auto stream) {
          const auto peer = stream.and_then([](const auto& open) { return open->peer(); });
          const bool answers = peer && peer->role == Role::host && peer->name == name;
          const auto tell = done;  // This function is destroyed with the dial.
          knock_.reset();
          tell(answers);
        });
  }

  void start_protocol(const HostRecord& self) {
    const Ports ports{clock_,    *beats_, *store_,   *leases_, *machines_,
                      *outlets_, *this,   evidence_, pulse_,   *resolver_};
    node_.emplace(NodeConfig{.self = config_.name,
                             .copy_bytes_per_s = config_.copy_mib_per_s * MiB,
                             .most_replicas = self.most_replicas,
                             .memory_bytes = self.memory_bytes,
                             .address = self.peer_address,
                             .probe = std::bind_front(&Daemon::look_for_rival, this),
                             .place = folder_.place(),
                             .on_disowned = std::bind_front(&Daemon::on_disowned, this),
                             .clock = name_of_clock(config_.name)},
                  ports, std::move(recovered_));
    const std::chrono::duration<double> repair_after(config_.repair_after_s);
    control_.emplace(ControlConfig{.self = self,
                                   .repair_after = std::chrono::duration_cast<Duration>(repair_after),
                                   .stand_ins = config_.stand_ins,
                                   .ask_controller =
                                       [this](const HostRecord& controller, const PlacementRequest& request,
                                              Callback<Placement> done) {
                                         ask_controller(*services_, controller, request, std::move(done));
                                       },
                                   .knock = std::bind_front(&Daemon::knock, this)},
                     *node_, ports);
  }

  Result<> serve() {
    hostnames_.emplace(
        *leases_,
        gateway::Hostnames::Ports{[this](const char* file) {
                                    return read_file(config_.log_dir / file, kMaxHostnames).value_or("");
                                  },
                                  std::bind_front(&Daemon::remember_later, this), wall_clock_ns, steady_now});
    services_.emplace(Services{config_,
                               boot_,
                               tls_,
                               *events_,
                               metrics_,
                               pulse_,
                               *edge_,
                               core_.executor(),
                               worker_.executor(),
                               roots_.executor(),
                               files_.executor(),
                               errands_.executor(),
                               *node_,
                               *control_,
                               *addresses_,
                               *resolver_,
                               *peers_,
                               *leases_,
                               *store_,
                               *machines_,
                               gatherings_,
                               *hostnames_,
                               *http_,
                               *errand_http_,
                               lasting_.outlet_trust,
                               lasting_.https});
    labels_.emplace(*services_);
    if (config_.backup) {
      const auto store = backup::open_store(config_.backup->location);
      if (!store) return pass_on(store);
      services_->backups = &backups_.emplace(*services_, *store);
    }
    add_routes(router_, *services_);
    add_hostname_routes(router_, *services_);
    oversight_.emplace(*services_, router_);
    if (config_.console) scribe_.emplace(config_, core_.executor(), *node_, metrics_);
    Result<> listening;
    api_.call([&] {
      HttpServerOptions options{.listen = config_.api_address,
                                .handler = std::bind_front(&Router::handle, &router_),
                                .body_limit = std::bind_front(&Router::body_limit, &router_),
                                .admit = std::bind_front(&Router::admit, &router_),
                                .on_too_large = std::bind_front(&Router::note_refusal, &router_),
                                .max_connections = descriptor_shares().clients,
                                .handled_in_place = is_for_a_guest};
      for (const IoThread& thread : clients_) options.connection_loops.push_back(thread.executor());
      auto server = HttpServer::start(api_.executor(), tls_, options);
      listening = std::move(server).map([this](auto started) { server_ = std::move(started); });
    });
    return listening.and_then([this] { return front_door_.emplace(*services_, gateway_).open(); })
        .map([this] { services_->gateway_tls = front_door_->tls(); });
  }

  void tick() {
    const Time began = steady_now();
    addresses_->tick();
    node_->tick();
    if (!node_->reason_to_exit().empty()) {
      ended_ = fail(Errc::fenced, "{}", node_->reason_to_exit());
      return core_.stop();
    }
    if (phase_ == Phase::serving) control_->tick();
    if (phase_ != Phase::serving) wind_down();
    // Flow control takes a late tick for a shortage of processors, so a tick's own work must not delay the
    // next. But ticks must leave time for all else.
    const Duration took = std::min(steady_now() - began, timing::kTick / 2);
    ticker_.after(timing::kTick - took, [this] { tick(); });
  }

  // On a thread of its own, since parsing the authorities of many outlets takes longer than a lease.
  void reload() {
    front_door_->reload_certificate();
    const Result<> reloaded = tls_.reload();
    spdlog::info("certificates: {}", reloaded ? "read again" : reloaded.error().message);
    for (const auto& [name, tls] : lasting_.outlet_trust) {
      if (const Result<> read = tls.reload(); !read)
        spdlog::warn("outlet {}: {}", name, read.error().message);
    }
    run_soon(core_.executor(), [this, reading = lasting_.https.read_again(config_)]() mutable {
      const Result<> outlets = lasting_.https.take(reading);
      outlets ? spdlog::info("HTTP outlets: read again") : spdlog::warn("{}", outlets.error().message);
      run_soon(reloads_.executor(), [old = std::move(reading)] {});  // Freeing authorities is slow too.
    });
  }

  void await_signal() {
    signals_.async_wait([this](const auto&, int signal) {
      if (signal == SIGHUP) {
        run_soon(reloads_.executor(), [this] { reload(); });
      } else if (phase_ == Phase::serving) {
        spdlog::info("handing over, to shut down");
        asked_to_stop_at_ = clock_.now();
        node_->leave();
        front_door_->leave();
        enter(Phase::handing_over, kHandOverWait);
      } else if (clock_.now() >= asked_to_stop_at_ + kSameSignal) {
        core_.stop();  // Asked twice. It is no worse than a crash.
      }
      await_signal();
    });
  }

  void enter(Phase phase, Duration longest) {
    phase_ = phase;
    if (phase == Phase::answering) front_door_->close();
    phase_ends_ = clock_.now() + longest;
  }

  void wind_down() {
    const bool late = clock_.now() >= phase_ends_;
    if (phase_ == Phase::handing_over && (late || node_->report().vms.empty())) {
      router_.close();
      enter(Phase::answering, kRequestWait);
    } else if (phase_ == Phase::answering &&
               (late || router_.open_requests() + front_door_->open_requests() == 0)) {
      if (clock_.now() < asked_to_stop_at_ + kCallWait && !node_->report().calling_for.empty()) {
        awaits_calls_ = true;
        return;
      }
      node_->stop();
      enter(Phase::leaving_evidence, kEvidenceWait);
    } else if (phase_ == Phase::leaving_evidence && (late || node_->stopped())) {
      enter(Phase::flushing, kFlushWait);
    } else if (phase_ == Phase::flushing && late) {
      core_.stop();
    }
  }

  void event(const Event& event) override {
    events_->record(event);
    metrics_.count(event);
  }
  void committed(size_t bytes, Duration took) override { metrics_.committed(bytes, took); }
  void waited(const WaitStages& stages) override { metrics_.waited(stages); }
  void service_failed(ServiceError error) override { metrics_.service_failed(error); }
  void applying(VmId vm, Position previous, const Checkpoint& checkpoint) override {
    if (backups_) backups_->applying(vm, previous, checkpoint);
  }
  void add_to(HostReport& report) override {
    if (backups_) backups_->add_to(report);
    if (labels_) labels_->add_to(report);
  }

  Lasting& lasting_;
  const storage::PlacedFolder& folder_;
  std::atomic<bool>& awaits_calls_;
  const HostConfig& config_;
  const Tls tls_;
  Metrics& metrics_;
  Router router_;

  // In this order because jobs that never ran hold unanswered requests, which need the API's context.
  std::array<IoThread, 3> clients_{client_thread(), client_thread(), client_thread()};
  IoThread api_{"keel-api", EventLoop::Works::in_team};
  IoThread gateway_{"keel-gateway", EventLoop::Works::for_outsiders};
  IoThread wire_{"keel-wire", EventLoop::Works::in_team};
  IoThread packets_{"keel-packets", EventLoop::Works::in_team};
  IoThread files_{"keel-files"};
  IoThread worker_{"keel-worker"};
  IoThread errands_{"keel-errands"};
  IoThread roots_{"keel-roots"};
  IoThread reloads_{"keel-reload"};
  EventLoop core_{EventLoop::Works::as_leader};
  SystemClock clock_{core_.executor()};
  const BootId boot_{clock_.random()};
  Timer ticker_{core_.executor()};
  Timer rival_deadline_{core_.executor()};
  std::unique_ptr<TlsDial> rival_;
  std::unique_ptr<TlsDial> knock_;
  Timer prober_{core_.executor()};
  boost::asio::signal_set signals_{core_.executor(), SIGTERM, SIGINT, SIGHUP};
  Phase phase_ = Phase::serving;
  Time phase_ends_;
  Time asked_to_stop_at_ = kLongAgo;
  Result<> ended_;
  Ending ending_ = Ending::stopped;

  std::unique_ptr<EventLog> events_;
  std::unique_ptr<storage::DiskStore> store_;
  Recovered recovered_;
  EvidenceFile evidence_{evidence_file(config_)};
  std::unique_ptr<PeerNetwork> peers_;
  std::optional<PacketEdge> edge_;
  std::unique_ptr<EtcdLeaseStore> leases_;
  std::optional<ConfiguredOutlets> outlets_;
  std::unique_ptr<Machines> machines_;
  std::optional<HttpClient> http_;
  std::optional<HttpClient> errand_http_;
  Gatherings gatherings_{core_.executor()};
  std::optional<AddressBook> addresses_;
  std::optional<HostResolver> resolver_;
  Pulse pulse_;
  std::unique_ptr<BeatNetwork> beats_;
  std::optional<Node> node_;
  std::optional<ConsoleScribe> scribe_;
  std::optional<Control> control_;
  std::optional<gateway::Hostnames> hostnames_;
  std::optional<Services> services_;
  std::optional<LabelKeeper> labels_;
  std::optional<Backups> backups_;
  std::optional<Oversight> oversight_;
  std::unique_ptr<HttpServer> server_;
  std::optional<FrontDoor> front_door_;
};

}  // namespace

Result<> run_daemon(const HostConfig& config, const Tls& tls) {
  const Result<fs::path> runner = pin_runner();
  if (!runner) return pass_on(runner);
  const Result<OutletTrust> outlet_trust = load_outlet_trust(config);
  if (!outlet_trust) return pass_on(outlet_trust);
  HttpsServices https;
  if (HttpsServices::Reading first = https.read(config); !https.take(first)) return first.result;
  Lasting lasting{config, tls, *outlet_trust, https, *runner};
  return live(config, [&](const storage::PlacedFolder& folder, std::atomic<bool>& awaits_calls) {
    return Daemon(lasting, folder, awaits_calls).run();
  });
}

}  // namespace keel::host
