#include "cluster/local_server.h"

#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <thread>

#include "base/bytes.h"
#include "client/json.h"
#include "cluster/host_disk.h"
#include "cluster/mirror.h"
#include "cluster/usage.h"
#include "protocol/timing.h"
#include "setup/files.h"
#include "setup/init.h"
#include "storage/placed_folder.h"

namespace keel::cluster {
namespace {

namespace fs = std::filesystem;

constexpr double kEtcdSyncBytes = 4096;  // One of its syncs covers about a page of its log.
constexpr double kLongestSyncS = 3600;   // Stands for a stall.
constexpr Duration kAttachTimeout = 10s;
constexpr char kNextDisk[] = "next-data";
constexpr char kLostDisk[] = "lost-disk";  // Marks an etcd member that may have to rejoin.

// NAME=`first`, followed by what this process was given.
std::string prepend(const char* name, const std::string& first) {
  const char* inherited = std::getenv(name);
  bool alone = inherited == nullptr || *inherited == '\0';
  return fmt::format("{}={}{}{}", name, first, alone ? "" : ":", alone ? "" : inherited);
}

}  // namespace

Result<std::unique_ptr<LocalServer>> LocalServer::create(const Server& server, const LocalOptions& options,
                                                         bool isolated) {
  std::unique_ptr<LocalServer> made(new LocalServer(server));
  Command& command = made->command_;
  command.arguments = {made->file("run")};
  command.environment = {prepend("PATH", options.programs)};
  if (server.kind == ServerKind::lease_member) {
    // Lets a member be replaced at once, where etcd would want five quiet seconds first.
    command.arguments.emplace_back("--strict-reconfig-check=false");
    command.environment.emplace_back("NO_PROXY=*");
    if (isolated) command.hosts_file = made->file("hosts");
    return made;
  }
  if (server.kind == ServerKind::bank) {
    std::ranges::copy(options.bank_arguments, std::back_inserter(command.arguments));
  }
  const fs::path queue = made->file("disk-queue");
  made->disk_queue_.reset(DiskQueue::map(queue.c_str()));
  if (!made->disk_queue_) return os_error("map " + queue.string());
  made->disk_queue_->slow = false;
  command.environment.insert(command.environment.end(),
                             {fmt::format("{}={}", kDiskQueueVariable, queue.string()),
                              // By name, since LD_PRELOAD cannot hold a path with a space.
                              prepend("LD_PRELOAD", kSlowDiskLibrary),
                              prepend("LD_LIBRARY_PATH", options.programs / kSlowDiskFolder),
                              prepend("ASAN_OPTIONS", "verify_asan_link_order=0")});
  return made;
}

fs::path evidence_of(const fs::path& folder) {
  return load_host_config(folder / kHostConfigFile).map(evidence_file).value_or("");
}

void drop_memory(const fs::path& folder) {
  const fs::path evidence = evidence_of(folder);
  std::error_code ignored;
  // A daemon that was killed as it wrote the file leaves a draft, with a longer name.
  for (const fs::path& file : fs::directory_iterator(evidence.parent_path(), ignored)) {
    if (file.native().starts_with(evidence.native())) fs::remove(file, ignored);
  }
}

LocalServer::~LocalServer() {
  hobble_.reset();
  process_.reset();
  drop_memory(server_.data.parent_path());
}

bool LocalServer::off_under(const ServerEffects& effects) const {
  return effects.crashed || (off_ && effects.freeze != Freeze::none);
}

void LocalServer::halt(const ServerEffects& effects) {
  Freeze wanted = effects.crashed ? Freeze::all : effects.freeze;
  if (effects.killed) wanted = std::max(wanted, Freeze::daemon);
  if (down_ || wanted <= freeze_) return;
  hobble_.reset();
  if (wanted == Freeze::all) {
    process_->signal_group(SIGSTOP);
  } else {
    process_->signal_daemon(SIGSTOP);
  }
  freeze_ = wanted;
}

Result<> LocalServer::settle(const ServerEffects& effects) {
  if (off_under(effects)) return stop(true, effects.lingers);
  if (effects.killed || (down_ && effects.freeze != Freeze::none)) return stop(false);
  if (down_) KEEL_TRY(start());
  thaw(effects.freeze);
  KEEL_TRY(hinder(freeze_ == Freeze::none ? effects.hindrance : std::nullopt));
  return set_disk_rate(effects.disk_mib_per_s);
}

Result<> LocalServer::stop(bool machine, bool lingers) {
  hobble_.reset();
  if (lingers && !down_) down_ = off_ = lingering_ = true;
  if (!lingers) clear_away();
  if (!down_) {
    add_work(*process_, spent_);
    process_->signal_daemon(SIGKILL);
    down_ = true;
  }
  if (machine && !std::exchange(off_, true)) {
    process_->signal_group(SIGKILL);
    drop_memory(server_.data.parent_path());
  }
  return set_disk_rate(std::nullopt);
}

void LocalServer::clear_away() {
  if (!std::exchange(lingering_, false)) return;
  add_work(*process_, spent_);
  process_->signal_group(SIGKILL);
  drop_memory(server_.data.parent_path());
}

Result<> LocalServer::start() {
  clear_away();
  // As a service manager does, let the supervisor say that the daemon has ended.
  if (process_ && !off_ && freeze_ != Freeze::all) process_->wait_until_exited(timing::kLongestLease);
  process_.reset();                                   // Its ports and locks are free only once it has gone.
  if (off_) drop_memory(server_.data.parent_path());  // Its last system call may have made the file anew.
  if (exists(file(kNextDisk))) KEEL_TRY(move_file(file(kNextDisk), server_.data));
  if (runs_keeld(server_.kind)) KEEL_TRY(prepare_disk(server_.data, std::exchange(to_adopt_, false)));
  Command command = command_;
  if (must_rejoin()) {
    fs::remove_all(server_.data);
    command.arguments.front() = file("rejoin");
  }
  logged_before_ = exists(server_.log) ? file_size(server_.log) : 0;
  auto started = Process::start(command, server_.log);
  if (!started) return pass_on(started);
  process_ = std::move(*started);
  down_ = off_ = false;
  freeze_ = Freeze::none;
  return {};
}

void LocalServer::thaw(Freeze wanted) {
  if (wanted >= freeze_) return;
  if (wanted == Freeze::none) {
    process_->signal_group(SIGCONT);
  } else {
    for (pid_t runner : process_->children()) kill(runner, SIGCONT);
  }
  freeze_ = wanted;
}

Result<> LocalServer::hinder(std::optional<Hindrance> hindrance) {
  if (hobble_ && hobble_->hindrance != hindrance) hobble_.reset();
  if (hobble_ || !hindrance || process_->exited()) return {};
  return Hobble::start(*process_, *hindrance).map([this](auto started) { hobble_ = std::move(started); });
}

Result<> LocalServer::set_disk_rate(std::optional<double> mib_per_s) {
  if (mib_per_s == disk_mib_per_s_) return {};
  tracer_.reset();
  if (disk_queue_) {
    disk_queue_->busy_until_ns = 0;
    disk_queue_->bytes_per_s = static_cast<int64_t>(std::min(mib_per_s.value_or(0) * MiB, 1e15));
    disk_queue_->slow = mib_per_s.has_value();
  } else if (mib_per_s) {
    KEEL_TRY(delay_syncs(*mib_per_s));
  }
  disk_mib_per_s_ = mib_per_s;
  return {};
}

// etcd is written in Go and calls no C library, so a tracer has to hold its system calls.
Result<> LocalServer::delay_syncs(double mib_per_s) {
  double delay_s =
      mib_per_s > 0 ? std::min(kEtcdSyncBytes / (mib_per_s * MiB), kLongestSyncS) : kLongestSyncS;
  const fs::path log = file("strace.log");
  fs::remove(log);
  auto tracer = Process::start(
      {.arguments = {"strace", "-f", "-o", "/dev/null", "-p", std::to_string(process_->pid()),
                     "--trace=fsync,fdatasync",
                     fmt::format("--inject=fsync,fdatasync:delay_enter={:.0f}", delay_s * 1e6 + 1)}},
      log);
  if (!tracer) return pass_on(tracer);
  for (Time limit = Time::clock::now() + kAttachTimeout;
       read_text(log).find(" attached") == std::string::npos;) {
    if (process_->exited()) return {};
    if ((*tracer)->exited() || Time::clock::now() > limit) {
      return fail(Errc::io, "cannot trace {}: {}", server_.name, read_text(log));
    }
    std::this_thread::sleep_for(1ms);
  }
  tracer_ = std::move(*tracer);
  return {};
}

Result<> LocalServer::replace_disk(const fs::path& copy, Trash& trash) {
  KEEL_TRY(trash.throw_away(server_.data));
  KEEL_TRY(trash.throw_away(file(kNextDisk)));
  if (copy.empty() || fs::is_empty(copy)) {
    wiped_ = true;
    to_adopt_ = false;
    return {};
  }
  if (runs_keeld(server_.kind)) KEEL_TRY(pass_for_block_copy(copy, copy));
  to_adopt_ = wiped_;  // The copy may be of a place that the host has disowned since.
  // It goes into place at the next start, since the killed process may still be finishing a system call.
  return move_file(copy, file(kNextDisk));
}

Result<> LocalServer::clone_disk(const LocalServer& host, const fs::path& copy, Trash& trash) {
  KEEL_TRY(trash.throw_away(server_.data));
  KEEL_TRY(copy.empty() ? make_directory(server_.data) : move_file(copy, server_.data));
  KEEL_TRY(pass_for_block_copy(server_.data, server_.data));
  KEEL_TRY(pass_for_block_copy(server_.data,
                               exists(host.file(kNextDisk)) ? host.file(kNextDisk) : host.server_.data));
  if (fs::is_empty(server_.data)) fs::remove(server_.data);
  return {};
}

Result<> LocalServer::set_rejoining(bool rejoining) {
  if (rejoining) return replace_file(file(kLostDisk), "");
  fs::remove(file(kLostDisk));
  return {};
}

bool LocalServer::must_rejoin() const {
  return exists(file(kLostDisk)) && !exists(server_.data / "member" / "wal");
}

bool LocalServer::repeat_failed_rejoin() {
  return status().state == ServerState::exited && must_rejoin() && start();
}

Result<> LocalServer::restore_by_etcd(const fs::path& saved, const std::string& label, Trash& trash) {
  process_.reset();
  KEEL_TRY(replace_disk({}, trash));
  KEEL_TRY(run({.arguments = {file("restore"), saved, label}, .hosts_file = command_.hosts_file}));
  return trash.throw_away(file("data.before-" + label));
}

Result<> LocalServer::copy_disk(const fs::path& copy) const {
  if (exists(file(kNextDisk))) return mirror(file(kNextDisk), copy);
  if (!exists(server_.data)) return make_directory(copy);
  if (process_) process_->wait_until_stopped();
  return mirror(server_.data, copy);
}

ServerStatus LocalServer::status() const {
  if (down_) return {ServerState::crashed};
  if (process_->exited()) {
    const bool yielded = runs_keeld(server_.kind) && process_->exited_with(kYielded);
    return {yielded ? ServerState::yielded : ServerState::exited};
  }
  return {freeze_ == Freeze::none ? ServerState::up : ServerState::paused, process_->pid()};
}

std::string LocalServer::awaited_store() const {
  if (!runs_keeld(server_.kind) || status().state != ServerState::up) return "";
  const std::string log = boost::trim_right_copy(read_text(server_.log));
  const size_t last_line = log.rfind('\n') + 1;
  const Json line = parse_json(std::string_view(log).substr(last_line)).value_or(Json());
  const std::string message =
      line.is_object() && last_line >= logged_before_ ? line.value("message", "") : "";
  return message.starts_with(storage::kAwaitsStore) ? message : "";
}

Usage LocalServer::usage() const {
  Usage usage = spent_;
  if (!down_ || lingering_) add_work(*process_, usage);
  if (!down_) usage.overhead_bytes = overhead_bytes(*process_);
  return usage;
}

}  // namespace keel::cluster
