#include "host/supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <system_error>
#include <thread>

#include "base/codec.h"
#include "host/last_words.h"
#include "os/scheduling.h"
#include "protocol/timing.h"

namespace keel::host {
namespace {

constexpr int kCopies = 3;  // Of each datagram, in case one is lost.
constexpr Duration kBetweenCopies = 5ms;

int must(int result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

class Supervisor {
 public:
  explicit Supervisor(char** command) {
    sigset_t handled;
    sigset_t before;
    sigemptyset(&handled);
    for (const int signal : {SIGCHLD, SIGTERM, SIGINT, SIGHUP}) sigaddset(&handled, signal);
    std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, no child could be waited for.
    sigprocmask(SIG_BLOCK, &handled, &before);
    signals_ = must(signalfd(-1, &handled, SFD_CLOEXEC), "cannot take signals");
    // Runners become its children when keeld ends.
    must(prctl(PR_SET_CHILD_SUBREAPER, 1), "cannot adopt orphans");
    std::array<int, 2> ends{};
    must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "cannot make a socket");
    words_ = ends[0];
    must(fcntl(ends[1], F_SETFD, 0), "cannot pass a socket on");
    must(setenv(kSupervisorVariable, std::to_string(ends[1]).c_str(), 1), "cannot name a socket");
    const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
    prctl(PR_SET_NAME, "keel-supervisor");
    const pid_t self = getpid();
    daemon_ = must(fork(), "cannot fork");
    if (daemon_ == 0) become(program.c_str(), command, before, self);
    ask_for_slice(0, kShortSlice);
  }

  // Returns the daemon's status, as from waitpid.
  int run() {
    while (!status_) take_event(-1ms);
    // By then its leases have run out in any case.
    const Time give_up_at = Time::clock::now() + timing::kLongestLease;
    while (!childless_ && Time::clock::now() < give_up_at) {
      kill_children();
      take_event(timing::kTick);
    }
    if (childless_) send_last_words();
    return *status_;
  }

 private:
  [[noreturn]] static void become(const char* program, char** command, const sigset_t& mask, pid_t parent) {
    sigprocmask(SIG_SETMASK, &mask, nullptr);
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent) execv(program, command);
    std::perror("keeld: cannot start the daemon");
    _exit(EXIT_FAILURE);
  }

  void take_event(Duration patience) {
    std::array<pollfd, 2> ready{{{signals_, POLLIN}, {words_, POLLIN}}};
    poll(ready.data(), ready.size(), static_cast<int>(patience / 1ms));
    for (ssize_t size = 0; (size = recv(words_, nullptr, 0, MSG_PEEK | MSG_TRUNC | MSG_DONTWAIT)) > 0;) {
      last_words_.resize(size);
      recv(words_, last_words_.data(), last_words_.size(), 0);
    }
    signalfd_siginfo signal{};
    if (ready[0].revents == 0 || read(signals_, &signal, sizeof signal) < 0) return;
    if (signal.ssi_signo == SIGCHLD) return reap();
    // A terminal signals the daemon as well, which would take a second request to stop for impatience.
    if (!status_ && signal.ssi_code != SI_KERNEL) kill(daemon_, static_cast<int>(signal.ssi_signo));
  }

  void reap() {
    int status = 0;
    pid_t ended = 0;
    while ((ended = waitpid(-1, &status, WNOHANG | __WALL)) > 0) {
      if (ended == daemon_) status_ = status;
    }
    childless_ = ended < 0 && errno == ECHILD;
  }

  // A runner dies with the daemon, unless it was only just starting.
  static void kill_children() {
    std::ifstream children("/proc/thread-self/children");
    for (pid_t child = 0; children >> child;) kill(child, SIGKILL);
  }

  void send_last_words() {
    const Result<LastWords> words = decode<LastWords>(Bytes(std::move(last_words_)));
    if (!words || words->datagrams.empty()) return;
    const auto address = [](const std::string& bytes) {
      return reinterpret_cast<const sockaddr*>(bytes.data());
    };
    const int out = socket(address(words->from)->sa_family, SOCK_DGRAM, 0);
    if (bind(out, address(words->from), words->from.size()) != 0) return;
    for (int copy = 0; copy < kCopies; ++copy) {
      if (copy > 0) std::this_thread::sleep_for(kBetweenCopies);
      for (const auto& [to, bytes] : words->datagrams)
        sendto(out, bytes.data(), bytes.size(), MSG_DONTWAIT, address(to), to.size());
    }
  }

  int signals_ = -1;
  int words_ = -1;  // The other end stays open here too, so this is never at its end.
  pid_t daemon_ = 0;
  std::optional<int> status_;
  bool childless_ = false;
  std::string last_words_;
};

// A service manager tells a crash from an exit by this.
int end_as(int status) {
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  prctl(PR_SET_DUMPABLE, 0);
  std::signal(WTERMSIG(status), SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  raise(WTERMSIG(status));
  return EXIT_FAILURE;
}

}  // namespace

Result<int> supervise(char** command) {
  try {
    return end_as(Supervisor(command).run());
  } catch (const std::system_error& error) {
    return fail(Errc::io, "{}", error.what());
  }
}

}  // namespace keel::host
