#include "host/gate/gate.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "client/revocation_time.h"
#include "etcd/etcd_lease_store.h"
#include "etcd/grpc_channel.h"
#include "host/api/deadline.h"
#include "host/gate/calls.h"
#include "host/gate/census.h"
#include "host/gate/relay.h"
#include "host/revocation_file.h"
#include "net/certificates.h"
#include "net/event_loop.h"
#include "net/io_thread.h"
#include "net/tcp.h"
#include "net/tls_dial.h"

namespace keel::host {
namespace {

constexpr Duration kPoll = 250ms;
constexpr Duration kReload = 1s;
constexpr Duration kLongestRead = 2s;  // The lease store's client gives up then.
constexpr Duration kPortWait = 2s;     // The last gate ends just after its etcd.
constexpr Duration kPortRetry = 5ms;
constexpr size_t kMostStrangers = 1024;

bool may_use_etcd(const Identity& caller) {
  return caller.role == Role::host || caller.role == Role::etcd ||
         (caller.role == Role::operator_ && caller.name == kFirstOperator);
}

bool is_member(const Identity& caller) { return caller.role == Role::etcd; }

using Admits = bool (*)(const Identity&);

// A caller that is still in its handshake.
struct Stranger {
  explicit Stranger(const Executor& executor) : deadline(executor) {}

  std::unique_ptr<TlsStream> caller;
  std::unique_ptr<Socket> etcd;
  Timer deadline;
};

class Gate {
 public:
  Gate(const Executor& executor, const GateOptions& options, const Tls& tls)
      : executor_(executor),
        options_(options),
        tls_(tls),
        file_(options.state_dir, tls.revocations()),
        poller_(executor),
        calls_(executor, tls, std::bind_front(&Gate::called, this)) {}
  Gate(const Gate&) = delete;
  ~Gate() { disk_.stop(); }

  Result<> listen() {
    listeners_.clear();
    Result<> listening = open_port(options_.listen, options_.etcd_socket, may_use_etcd);
    for (const Address& address : options_.peer_listen)
      listening = listening.and_then([&] { return open_port(address, options_.peer_socket, is_member); });
    if (!listening) return listening;
    // Only the owner of the ports may replace the sockets.
    remove_old_sockets();
    if (Result<> served = members().and_then(std::bind_front(&MemberCalls::serve, &calls_)); !served)
      return served;
    store_ = EtcdLeaseStore::start(executor_, tls_, {{private_socket(options_.etcd_socket)}});
    poll();
    keep_files_fresh();
    return {};
  }

 private:
  Result<> open_port(const Address& address, const std::filesystem::path& inner, Admits admits) {
    return Listener::start(executor_, address, std::bind_front(&Gate::accept, this, inner, admits))
        .map([this](std::unique_ptr<Listener> listener) { listeners_.push_back(std::move(listener)); });
  }

  // etcd leaves its socket when it is killed. Each has its own name, or a second start would take the
  // first's.
  void remove_old_sockets() const {
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator(options_.state_dir, ignored)) {
      const std::filesystem::path name = entry.path().filename();
      if (entry.is_socket(ignored) && name.native().starts_with("etcd-") &&
          name != options_.etcd_socket.filename() && name != options_.peer_socket.filename())
        std::filesystem::remove(entry, ignored);
    }
  }

  // etcd comes first, so that a caller who is turned away for its absence knows that it has sent nothing.
  void accept(const std::filesystem::path& inner, Admits admits, std::unique_ptr<Socket> socket) {
    std::unique_ptr<Socket> etcd = connect_to_socket(executor_, inner);
    if (!etcd) return;
    if (strangers_.size() >= kMostStrangers) strangers_.erase(strangers_.begin());
    const uint64_t id = ++last_id_;
    Stranger& stranger = strangers_.try_emplace(id, executor_).first->second;
    stranger.caller = std::make_unique<TlsStream>(tls_, std::move(socket));
    stranger.etcd = std::move(etcd);
    stranger.deadline.after(TlsDial::kDeadline, [this, id] { strangers_.erase(id); });
    stranger.caller->accept(false, [this, id, admits](const Result<>& greeted) {
      const auto known = strangers_.extract(id);
      Stranger& met = known.mapped();
      const Result<Identity> identity = greeted.and_then([&] { return met.caller->peer(); });
      if (identity && admits(*identity))
        relay(std::move(met.caller), *identity, std::move(met.etcd),
              {.intercept = std::bind_front(&Gate::show_gate, this)});
    });
  }

  std::optional<std::string> show_gate(std::string_view request) const {
    if (!request.starts_with(fmt::format("GET {} ", kGateTarget))) return std::nullopt;
    const std::string_view body = gate_answer(options_.members.empty()   ? Gating::inward
                                              : options_.etcd_has_no_key ? Gating::both_ways
                                                                         : Gating::ready);
    return fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}", body.size(),
                       body);
  }

  Result<std::vector<Address>> members() const {
    return options_.members.empty() ? std::vector<Address>() : read_members(options_.members);
  }

  // A host on the member's machine has a certificate for the same address.
  void called(std::unique_ptr<TlsStream> member, std::unique_ptr<Socket> etcd) {
    if (const Result<Identity> identity = member->peer(); identity && is_member(*identity))
      relay(std::move(member), *identity, std::move(etcd), {});
  }

  void relay(std::unique_ptr<TlsStream> party, const Identity& identity, std::unique_ptr<Socket> etcd,
             GateRelay::Hooks hooks) {
    const uint64_t id = ++last_id_;
    hooks.may_pass = std::bind_front(&Gate::may_pass, this, identity);
    hooks.ended = [this, id] { relays_.erase(id); };
    relays_.try_emplace(id, std::move(party), std::move(etcd), std::move(hooks));
  }

  // A member that was down or frozen reads the list before it hears a host. The others may be here to mend
  // it, or to read that list.
  Result<bool> may_pass(const Identity& caller) const {
    return tls_.revocations().check(caller).map(
        [&] { return caller.role != Role::host || steady_now() < open_until_; });
  }

  void poll() {
    read_list([this, asked_at = steady_now()](const Result<>& read) {
      // A member that has lost its quorum takes no writes, and hosts must be able to hear that from it.
      if (read || open_until_ != kLongAgo)
        open_until_ = asked_at + kRevocationsTrusted + (read ? Duration() : kLongestRead);
      if (steady_now() < open_until_) {
        for (auto& [id, relay] : relays_) relay.release();
      }
      poller_.at(asked_at + kPoll, [this] { poll(); });
    });
  }

  // Nobody restarts a member that fails its health check, as one with an expired certificate does, nor while
  // another is being replaced. Files that are half installed change nothing.
  void keep_files_fresh() {
    run_after(disk_.executor(), kReload, [this] {
      if (const Result<> read = tls_.reload(); !read) spdlog::debug("certificates: {}", read.error().message);
      run_soon(executor_, [this, listed = members()] {
        if (const Result<> served = listed.and_then(std::bind_front(&MemberCalls::serve, &calls_)); !served)
          spdlog::warn("members: {}", served.error().message);
      });
      keep_files_fresh();
    });
  }

  void read_list(const Callback<>& done) {
    store_->get(kRevokedDigestKey, [this, done](const Result<Entry>& digest) {
      if (!digest) return done(pass_on(digest));
      if (digest->value == digest_) return done({});
      store_->list(std::string(kRevokedKeyPrefix),
                   [this, done, digest = digest->value](const Result<std::vector<Entry>>& entries) {
                     done(entries.map([&](const std::vector<Entry>& all) {
                       take(all);
                       digest_ = digest;
                     }));
                   });
    });
  }

  void take(const std::vector<Entry>& entries) {
    std::set<Revocation> all;
    for (const Entry& entry : entries) all.merge(revocations_in(entry.value));
    tls_.revocations().add(all);
    run_soon(disk_.executor(), [this] {
      if (const Result<> saved = file_.save(); !saved)
        spdlog::warn("revocations are not on this member's disk: {}", saved.error().message);
    });
  }

  const Executor executor_;
  const GateOptions& options_;
  const Tls tls_;
  IoThread disk_{"keel-disk"};
  RevocationFile file_;  // The disk thread's.
  Timer poller_;
  MemberCalls calls_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::unique_ptr<EtcdLeaseStore>
      store_;  // Not through this gate, which may refuse the member's own certificate.
  std::map<uint64_t, Stranger> strangers_;  // The oldest first.
  std::map<uint64_t, GateRelay> relays_;
  uint64_t last_id_ = 0;
  std::string digest_;
  Time open_until_ = kLongAgo;
};

}  // namespace

Result<> run_etcd_gate(const GateOptions& options, const Tls& tls) {
  const int process = static_cast<int>(::syscall(SYS_pidfd_open, options.etcd, 0));
  if (process < 0 && errno == ESRCH) return {};
  if (process < 0) return fail(Errc::io, "cannot watch etcd: {}", std::strerror(errno));
  EventLoop loop;
  Socket etcd(loop.executor(), process);
  etcd.when_readable([&] { loop.stop(); });
  Gate gate(loop.executor(), options, tls);
  const Time give_up_at = steady_now() + kPortWait;
  for (Result<> listening; !(listening = gate.listen()); std::this_thread::sleep_for(kPortRetry)) {
    if (steady_now() > give_up_at) return listening;
  }
  loop.run();
  return {};
}

}  // namespace keel::host
