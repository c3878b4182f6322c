#include "cluster/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "setup/files.h"

namespace keel::cluster {
namespace {

namespace fs = std::filesystem;

std::vector<char*> pointers(const std::vector<std::string>& strings) {
  std::vector<char*> result;
  result.reserve(strings.size() + 1);
  for (const std::string& text : strings) result.push_back(const_cast<char*>(text.c_str()));
  result.push_back(nullptr);
  return result;
}

std::vector<std::string> environment_with(std::vector<std::string> settings) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    std::string_view inherited = *entry;
    std::string_view name = inherited.substr(0, inherited.find('=') + 1);
    if (std::ranges::none_of(settings, [&](const std::string& set) { return set.starts_with(name); })) {
      settings.emplace_back(inherited);
    }
  }
  return settings;
}

struct Launch {
  const char* program;
  char** arguments;
  char** environment;
  const char* hosts_file;
  int input;
  int output;
  pid_t parent;
};

// Runs between vfork and exec, in the parent's memory, so it makes only system calls.
[[noreturn]] void become(const Launch& launch) {
  sigset_t none;
  sigemptyset(&none);
  // Not a session: Linux's autogroup would give the bench, the bank and each etcd member, which serve all the
  // hosts, no more of a busy machine than one host gets.
  bool ready = setpgid(0, 0) == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == launch.parent &&
               dup2(launch.input, 0) == 0 && dup2(launch.output, 1) == 1 && dup2(launch.output, 2) == 2 &&
               close_range(3, ~0U, 0) == 0 && sigprocmask(SIG_SETMASK, &none, nullptr) == 0;
  if (ready && *launch.hosts_file != '\0') {
    ready = unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
            mount(launch.hosts_file, "/etc/hosts", nullptr, MS_BIND, nullptr) == 0;
  }
  if (ready) execve(launch.program, launch.arguments, launch.environment);
  const char* reason = strerrordesc_np(errno);
  _exit(write(2, reason, strlen(reason)) < 0 ? 126 : 127);
}

// fork would copy the page tables of a load generator that is in the middle of timing requests.
pid_t fork_and_become(const Launch& launch) {
  pid_t pid = vfork();
  if (pid == 0) become(launch);
  return pid < 0 ? -errno : pid;
}

Result<pid_t> spawn(const Command& command, int input, int output) {
  auto program = find_program(command.arguments.front());
  if (!program) return pass_on(program);
  std::vector<std::string> settings = environment_with(command.environment);
  std::vector<char*> arguments = pointers(command.arguments);
  std::vector<char*> environment = pointers(settings);
  Launch launch{program->c_str(), arguments.data(), environment.data(), command.hosts_file.c_str(), input,
                output,           getpid()};
  // The kernel kills a child when the thread that started it ends, so one lasting thread starts them all.
  static boost::asio::thread_pool parent(1);
  pid_t pid = post(parent, boost::asio::use_future([&] { return fork_and_become(launch); })).get();
  if (pid < 0) return fail(Errc::io, "cannot start {}: {}", program->string(), std::strerror(-pid));
  return pid;
}

siginfo_t wait_for(pid_t pid, int options) {
  siginfo_t info{};
  while (waitid(P_PID, pid, &info, options) != 0 && errno == EINTR) continue;
  return info;
}

std::vector<fs::path> threads_of(pid_t pid) {
  std::vector<fs::path> threads;
  std::error_code gone;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", pid), gone), end; thread != end;
       thread.increment(gone)) {
    threads.push_back(thread->path());
  }
  return threads;
}

std::vector<pid_t> children_of(pid_t pid) {
  std::vector<pid_t> result;
  for (const fs::path& thread : threads_of(pid)) {
    std::ifstream list(thread / "children");
    for (pid_t child = 0; list >> child;) result.push_back(child);
  }
  return result;
}

bool runs(const fs::path& thread) {
  const std::string stat = read_text(thread / "stat");
  return !stat.empty() && std::string_view("TtZX").find(stat[stat.rfind(')') + 2]) == std::string_view::npos;
}

Descriptor handle_of(pid_t pid) { return Descriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))); }

void await_end(const Descriptor& handle, Duration most) {
  pollfd ended{*handle, POLLIN};
  if (handle) TEMP_FAILURE_RETRY(poll(&ended, 1, static_cast<int>(most / 1ms)));
}

}  // namespace

Result<std::unique_ptr<Process>> Process::start(const Command& command, const fs::path& log) {
  Descriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  Descriptor output(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!input || !output) return os_error("open " + log.string());
  return spawn(command, *input, *output).map([](pid_t pid) { return std::make_unique<Process>(pid); });
}

Process::~Process() {
  signal_daemon(SIGKILL);
  signal_group(SIGKILL);
  wait_for(pid_, WEXITED);
  await_end(supervised_handle_, -1ms);
}

pid_t Process::pid() const {
  if (supervised_ == 0 && read_text(fmt::format("/proc/{}/comm", pid_)) == "keel-supervisor\n") {
    const std::vector<pid_t> children = children_of(pid_);
    if (!children.empty()) supervised_handle_ = handle_of(children.front());
    if (supervised_handle_) supervised_ = children.front();
  }
  return supervised_ != 0 ? supervised_ : pid_;
}

std::vector<pid_t> Process::children() const { return children_of(pid()); }

bool Process::exited() const { return wait_for(pid_, WEXITED | WNOHANG | WNOWAIT).si_pid != 0; }

bool Process::exited_with(int code) const {
  const siginfo_t end = wait_for(pid_, WEXITED | WNOHANG | WNOWAIT);
  return end.si_code == CLD_EXITED && end.si_status == code;
}

void Process::signal_daemon(int signal) const {
  if (pid() == pid_) return void(kill(pid_, signal));
  syscall(SYS_pidfd_send_signal, *supervised_handle_, signal, nullptr, 0);
}

void Process::signal_group(int signal) const { kill(-pid_, signal); }

void Process::wait_until_stopped() const {
  while (std::ranges::any_of(threads_of(pid()), runs)) std::this_thread::sleep_for(1ms);
}

void Process::wait_until_exited(Duration most) const { await_end(handle_of(pid_), most); }

Result<std::string> run(const Command& command, std::string_view input) {
  Descriptor in(memfd_create("input", MFD_CLOEXEC));
  Descriptor out(memfd_create("output", MFD_CLOEXEC));
  if (!in || !out || pwrite(*in, input.data(), input.size(), 0) != std::ssize(input)) {
    return os_error("hold a command's input");
  }
  auto pid = spawn(command, *in, *out);
  if (!pid) return pass_on(pid);
  siginfo_t end = wait_for(*pid, WEXITED);
  std::string output = read_text(fmt::format("/proc/self/fd/{}", *out));
  if (end.si_code == CLD_EXITED && end.si_status == 0) return output;
  return fail(Errc::io, "{} failed: {}", command.arguments.front(), boost::trim_copy(output));
}

Result<fs::path> find_program(const std::string& name) {
  std::vector<std::string> directories{""};
  if (name.find('/') == std::string::npos) {
    const char* path = std::getenv("PATH");
    boost::split(directories, fmt::format("{}:/usr/sbin:/sbin", path != nullptr ? path : "/usr/bin"),
                 boost::is_any_of(":"));
  }
  for (const std::string& directory : directories) {
    fs::path candidate = fs::path(directory) / name;
    if (access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  return fail(Errc::not_found, "cannot find the program {}", name);
}

fs::path own_directory() { return fs::read_symlink("/proc/self/exe").parent_path(); }

}  // namespace keel::cluster
