#include "etcd/test_etcd.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <thread>

#include "etcd/etcd_lease_store.h"
#include "net/timer.h"

namespace keel::test {

Etcd::Etcd(const Authority& authority, size_t members)
    : tls_(authority.tls({"operator", Role::operator_})),
      log_(authority.folder() / "etcd.log"),
      processes_(members) {
  // An address of its own, so that tests can run side by side on fixed ports.
  std::random_device random;
  const std::string host =
      fmt::format("127.{}.{}.{}", 200 + random() % 50, random() % 256, 1 + random() % 250);
  const auto url = [&](size_t port) { return fmt::format("https://{}:{}", host, port); };
  constexpr size_t kClientPort = 23790;
  constexpr size_t kPeerPort = 23800;
  std::vector<std::string> cluster(members);
  for (size_t i = 0; i < members; ++i) cluster[i] = fmt::format("m{}={}", i, url(kPeerPort + i));
  const TlsFiles files = authority.files({"etcd", Role::etcd}, {host, "127.0.0.1"});

  for (size_t i = 0; i < members; ++i) {
    options_.members.push_back({host, static_cast<uint16_t>(kClientPort + i)});
    auto& command = commands_.emplace_back(std::vector<std::string>{
        "etcd", fmt::format("--name=m{}", i),
        fmt::format("--data-dir={}/m{}", authority.folder().string(), i),
        fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
        "--listen-peer-urls=" + url(kPeerPort + i), "--initial-advertise-peer-urls=" + url(kPeerPort + i),
        "--listen-client-urls=" + url(kClientPort + i), "--advertise-client-urls=" + url(kClientPort + i),
        "--heartbeat-interval=15", "--election-timeout=150", "--pre-vote", "--enable-grpc-gateway=false",
        fmt::format("--client-cert-allowed-hostname={}", kEtcdUserName),
        fmt::format("--peer-cert-allowed-hostname={}", kEtcdPeerName)});
    for (const std::string side : {"--", "--peer-"}) {
      command.insert(command.end(), {side + "client-cert-auth", side + "trusted-ca-file=" + files.ca.string(),
                                     side + "cert-file=" + files.certificate.string(),
                                     side + "key-file=" + files.key.string()});
    }
    // Tests beside this one can hold a sync up for longer than a call waits, and a lone member has no
    // failover.
    if (members == 1) command.emplace_back("--unsafe-no-fsync");
    start(i);
  }
  leader();
}

Etcd::~Etcd() {
  for (size_t i = 0; i < processes_.size(); ++i) kill(i);
}

size_t Etcd::leader() const {
  for (const Time deadline = steady_now() + 60s;; std::this_thread::sleep_for(50ms)) {
    KEEL_ASSERT(steady_now() < deadline);
    const auto members = ask_etcd_members(tls_, options_);
    const auto found = std::ranges::find_if(members, &EtcdMember::leader);
    if (found != members.end()) return found - members.begin();
  }
}

void Etcd::signal(size_t member, int signal) const {
  if (processes_[member] == 0) return;
  ::kill(processes_[member], signal);
  // On a busy machine a process goes on answering for a while after SIGSTOP is sent.
  if (signal == SIGSTOP) ::waitpid(processes_[member], nullptr, WUNTRACED);
}

void Etcd::kill(size_t member) {
  signal(member, SIGKILL);
  if (const pid_t process = std::exchange(processes_[member], 0)) ::waitpid(process, nullptr, 0);
}

void Etcd::start(size_t member) {
  std::vector<char*> arguments;
  for (std::string& argument : commands_[member]) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  const pid_t process = ::fork();
  KEEL_ASSERT(process >= 0);
  if (process == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::dup2(::open(log_.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600), STDERR_FILENO);
    ::execvp(arguments[0], arguments.data());
    ::_exit(127);
  }
  processes_[member] = process;
}

}  // namespace keel::test
