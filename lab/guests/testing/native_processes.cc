// Scenarios for starting, ending and waiting for processes, and for what they share.
#include "native_processes.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <semaphore.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <thread>

namespace {

void sleep_for_ever() {
  for (;;) pause();
}

sigset_t block(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  sigprocmask(SIG_BLOCK, &set, nullptr);
  return set;
}

std::string enter_new_folder() {
  std::string folder = "/tmp/keel-processes-XXXXXX";
  std::filesystem::current_path(mkdtemp(folder.data()));
  return folder;
}

void endings(uint64_t) {
  SHOW(wait(nullptr));
  const pid_t parent = getpid();
  show_end_of("ids",
              [&] { _exit(getppid() == parent && getpid() != parent && gettid() == getpid() ? 300 : 1); });
  show_end_of("abort", std::abort);
  show_end_of("fault", [] {
    *static_cast<volatile char*>(mmap(nullptr, 1, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 1;
  });
  show_end_of("from a thread", [] {
    std::thread(sleep_for_ever).detach();
    std::thread([] { _exit(5); }).join();
  });
  show_end_of("first thread first", [] {
    std::thread([] { usleep(1000); }).detach();
    pthread_exit(nullptr);
  });

  const sigset_t news = block(SIGCHLD);
  const pid_t sleeper = start_child(sleep_for_ever);
  SHOW(waitpid(sleeper, nullptr, WNOHANG));
  SHOW(waitpid(parent, nullptr, 0));
  SHOW(waitpid(sleeper, nullptr, 0x10));
  rest();
  SHOW(kill(sleeper, SIGKILL));
  siginfo_t info{};
  SHOW(sigwaitinfo(&news, &info));
  SHOW(info.si_pid == sleeper && info.si_code == CLD_KILLED && info.si_status == SIGKILL);
  SHOW(waitid(P_ALL, 0, &(info = {}), WEXITED | WNOWAIT));
  SHOW(info.si_pid == sleeper);
  SHOW(kill(sleeper, 0));
  SHOW(status_of(sleeper));
  SHOW(kill(sleeper, 0));

  SHOW(prctl(PR_SET_CHILD_SUBREAPER, 1));
  show_end_of("leaves an orphan", [] {
    const Gate ready;
    start_child([&] {
      prctl(PR_SET_PDEATHSIG, SIGUSR2);
      ready.open();
      sleep_for_ever();
    });
    ready.pass();
  });
  int status = 0;
  SHOW(wait(&status) > 0);
  SHOW(status);

  std::signal(SIGCHLD, SIG_IGN);
  show_end_of("not kept", [] {});
}

void groups(uint64_t) {
  const pid_t leader = start_child(sleep_for_ever);
  const pid_t member = start_child(sleep_for_ever);
  const pid_t outsider = start_child(sleep_for_ever);
  SHOW(setpgid(member, leader));
  SHOW(setpgid(leader, 0));
  SHOW(setpgid(member, leader));
  SHOW(getpgid(member) == leader && getsid(member) == getsid(0) && getpgid(outsider) == getpgrp());
  rest();
  SHOW(kill(-leader, SIGTERM));
  for (int i = 0; i < 3; ++i) SHOW(error_of(waitpid(-leader, nullptr, 0)));
  SHOW(kill(-leader, SIGTERM));
  SHOW(kill(outsider, SIGUSR1));
  SHOW(status_of(outsider));
  show_end_of("session", [] {
    SHOW(setsid() == getpid());
    SHOW(setsid());
    SHOW(setpgid(0, getpgid(getppid())));
    SHOW(setpgid(getppid(), 0));
  });
}

void heritage(uint64_t) {
  const std::string folder = enter_new_folder();
  const int file = open("file", O_RDWR | O_CREAT, 0600);
  umask(027);
  alarm(1000);
  block(SIGUSR1);
  std::raise(SIGUSR1);
  std::signal(SIGUSR2, [](int) { write(STDOUT_FILENO, "handled\n", 8); });
  show_end_of("child", [&] {
    SHOW(write(file, "12345", 5));
    SHOW(close(file));
    SHOW(umask(0));
    SHOW(alarm(0));
    sigset_t pending;
    sigpending(&pending);
    SHOW(sigismember(&pending, SIGUSR1));
    std::raise(SIGUSR1);
    std::raise(SIGUSR2);
    std::signal(SIGUSR2, SIG_DFL);
    SHOW(chdir("/"));
    const rlimit few{20, 20};
    SHOW(setrlimit(RLIMIT_NOFILE, &few));
    rest();
    ualarm(1000, 0);
    sleep_for_ever();
  });
  SHOW(lseek(file, 0, SEEK_CUR));
  SHOW(access("file", F_OK));
  SHOW(umask(0));
  SHOW(alarm(0) > 0);
  SHOW(dup2(file, 50));
  std::raise(SIGUSR2);
  std::filesystem::remove_all(folder);
}

void write_script(const char* name, const std::string& text, mode_t mode = 0700) {
  std::ofstream(name) << text;
  chmod(name, mode);
}

void after_exec(uint64_t process) {
  SHOW(static_cast<uint64_t>(getpid()) == process && gettid() == getpid());
  SHOW(fcntl(40, F_GETFD));
  SHOW(fcntl(41, F_GETFD));
  SHOW(std::signal(SIGUSR1, SIG_DFL) == SIG_IGN);
  SHOW(std::signal(SIGUSR2, SIG_DFL) == SIG_DFL);
  sigset_t pending;
  sigpending(&pending);
  SHOW(sigismember(&pending, SIGVTALRM));
  SHOW(alarm(0) > 0);
  rest();
  pthread_attr_t stack;
  SHOW(pthread_getattr_np(pthread_self(), &stack));
}

void exec_in_place(uint64_t) {
  dup3(STDOUT_FILENO, 40, O_CLOEXEC);
  dup3(STDOUT_FILENO, 41, 0);
  std::signal(SIGUSR1, SIG_IGN);
  std::signal(SIGUSR2, [](int) {});
  block(SIGVTALRM);
  kill(getpid(), SIGVTALRM);
  alarm(1000);
  std::thread(sleep_for_ever).detach();
  std::thread([] { SHOW(exec_scenario("after-exec", getpid())); }).join();
}

void show_arguments(uint64_t) {
  for (char** argument = given_arguments + 1; *argument != nullptr; ++argument) std::puts(*argument);
  std::puts(secure_getenv("GREETING") != nullptr ? secure_getenv("GREETING") : "no greeting");
}

void spawn(const char* path, const std::string& argument = "two words") {
  const std::array<const char*, 3> arguments{"name", argument.c_str(), nullptr};
  const std::array<const char*, 2> variables{"GREETING=hello", nullptr};
  pid_t child = 0;
  const int error = posix_spawn(&child, path, nullptr, nullptr, const_cast<char**>(arguments.data()),
                                const_cast<char**>(variables.data()));
  show(path, error != 0 ? -1000 - error : status_of(child));
}

// A script's name is the number that follows the scenario's.
void scripts(uint64_t) {
  const std::string folder = enter_new_folder();
  std::filesystem::create_symlink(std::filesystem::read_symlink(kSelf), "self");
  write_script("1", "#! \tself  show-arguments \t\nthe rest");
  write_script("2", "#!1 one argument");
  write_script("loop", "#!loop\n");
  write_script("empty", "#!\n");
  write_script("crlf", "#!self\r\n");
  write_script("long", "#!" + std::string(300, 'a'));
  write_script("plain", "echo\n");
  write_script("forbidden", "#!self\n", 0600);
  for (const char* path :
       {"1", "2", "loop", "empty", "crlf", "long", "plain", "forbidden", ".", "missing", "1/", ""})
    spawn(path);
  rest();
  spawn("1", std::string(200'000, 'a'));
  SHOW(syscall(SYS_execve, "1", 8, nullptr));

  volatile int shared = 0;
  const pid_t child = vfork();  // NOLINT(clang-analyzer-security.insecureAPI.vfork)
  if (child == 0) {
    shared = 1;  // NOLINT(clang-analyzer-unix.Vfork)
    _exit(4);
  }
  SHOW(shared);
  SHOW(status_of(child));
  std::filesystem::remove_all(folder);
}

void many_processes(uint64_t count) {
  uint64_t right = 0;
  for (uint64_t i = 0; i < count; ++i) {
    if (i == count / 2) rest();
    right += status_of(start_child([i] { exec_scenario("exit-with", i); })) ==
                     W_EXITCODE(static_cast<int>(i % 256), 0)
                 ? 1
                 : 0;
  }
  SHOW(right);
}

int lock(int file, int command, off_t byte) {
  struct flock range {
    .l_type = F_WRLCK, .l_start = byte, .l_len = 1
  };
  const int result = fcntl(file, command, &range);
  return command == F_GETLK ? range.l_pid : result;
}

void process_locks(uint64_t) {
  const std::string folder = enter_new_folder();
  const int file = open("file", O_RDWR | O_CREAT, 0600);
  SHOW(lock(file, F_SETLK, 0));
  SHOW(flock(file, LOCK_EX));
  show_end_of("child", [&] {
    SHOW(lock(file, F_SETLK, 0));
    SHOW(lock(file, F_GETLK, 0) == getppid());
    SHOW(lock(file, F_SETLK, 5));
    SHOW(flock(file, LOCK_EX | LOCK_NB));
    SHOW(flock(open("file", O_RDONLY), LOCK_EX | LOCK_NB));
  });
  SHOW(lock(file, F_SETLK, 5));
  // Whichever waits second is told, and lets go.
  const Gate has_one;
  const pid_t child = start_child([&] {
    lock(file, F_SETLK, 1);
    has_one.open();
    _exit(error_of(lock(file, F_SETLKW, 0)));
  });
  has_one.pass();
  rest();
  const int error = error_of(lock(file, F_SETLKW, 1));
  close(file);
  SHOW(error + WEXITSTATUS(status_of(child)));
  std::filesystem::remove_all(folder);
}

void shared_memory(uint64_t) {
  struct Shared {
    sem_t done;
    pthread_mutex_t mutex;
    int count;
  };
  const std::string folder = enter_new_folder();
  const int file = open("file", O_RDWR | O_CREAT, 0600);
  SHOW(ftruncate(file, sizeof(Shared)));
  for (const int flags : {MAP_SHARED | MAP_ANONYMOUS, MAP_SHARED}) {
    const auto map = [&] {
      return static_cast<Shared*>(mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, flags, file, 0));
    };
    Shared* shared = map();
    sem_init(&shared->done, 1, 0);
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust);
    pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&shared->mutex, &robust);
    const pid_t child = start_child([&] {
      if (flags == MAP_SHARED && munmap(shared, sizeof(Shared)) == 0) shared = map();
      pthread_mutex_lock(&shared->mutex);
      shared->count = 7;
      rest();
      sem_post(&shared->done);
      sleep_for_ever();
    });
    SHOW(sem_wait(&shared->done));
    kill(child, SIGKILL);
    SHOW(pthread_mutex_lock(&shared->mutex));
    SHOW(status_of(child));
    SHOW(shared->count);
  }
  Shared stored{};
  SHOW(read(file, &stored, sizeof stored));
  SHOW(stored.count);

  static int own_word = 0;
  const pid_t waiter = start_child([] { syscall(SYS_futex, &own_word, FUTEX_WAIT, 0, nullptr); });
  usleep(20'000);
  SHOW(syscall(SYS_futex, &own_word, FUTEX_WAKE, 1));
  kill(waiter, SIGKILL);
  SHOW(status_of(waiter));
  std::filesystem::remove_all(folder);
}

struct Message {
  explicit Message(size_t descriptors) {
    header.msg_controllen = descriptors == 0 ? 0 : CMSG_LEN(descriptors * sizeof(int));
    control.cmsg_len = header.msg_controllen;
  }

  std::array<char, 8> bytes{};
  iovec buffer{bytes.data(), bytes.size()};
  struct {
    size_t cmsg_len;
    int level = SOL_SOCKET;
    int type = SCM_RIGHTS;
    std::array<int, 2> descriptors{};
  } control{};
  msghdr header{.msg_iov = &buffer, .msg_iovlen = 1, .msg_control = &control};
};

void passed_descriptors(uint64_t) {
  for (const int type : {SOCK_STREAM, SOCK_DGRAM}) {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, type, 0, ends.data());
    const sigset_t ready = block(SIGIO);
    const int on = 1;
    SHOW(ioctl(ends[0], FIOASYNC, &on));
    SHOW(fcntl(ends[0], F_SETOWN, getpid()));
    show_end_of("sender", [&] {
      std::array<int, 2> own{};
      SHOW(pipe(own.data()));
      SHOW(write(own[1], "abc", 3));
      Message message(2);
      message.buffer.iov_len = 3;
      message.control.descriptors = {own[0], 999};
      SHOW(sendmsg(ends[1], &message.header, 0));
      message.control.descriptors[1] = own[1];
      SHOW(write(ends[1], "x", 1));
      for (int i = 0; i < 3; ++i) SHOW(sendmsg(ends[1], &message.header, 0));
    });
    SHOW(sigwaitinfo(&ready, nullptr));
    rest();
    for (const size_t room : {2, 1, 0, 2}) {
      Message message(room);
      SHOW(recvmsg(ends[0], &message.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC));
      SHOW(message.header.msg_flags & MSG_CTRUNC);
      SHOW(message.header.msg_controllen);
      if (message.control.descriptors[0] == 0) continue;
      SHOW(message.control.cmsg_len);
      SHOW(fcntl(message.control.descriptors[0], F_GETFD));
      SHOW(read(message.control.descriptors[0], message.bytes.data(), 1));
      SHOW(message.bytes[0]);
    }
  }
}

void users(uint64_t) {
  const std::string folder = enter_new_folder();
  umask(0);
  chmod(".", 01777);
  mkdir("closed", 0700);
  mkdir("readable", 0755);
  for (const char* name : {"secret", "ours", "closed/file"}) close(creat(name, 0660));
  SHOW(chown("ours", 0, 30));
  show_end_of("user", [] {
    const std::array<gid_t, 2> more{40, 30};
    SHOW(syscall(SYS_setgroups, more.size(), more.data()));
    SHOW(setgid(20));
    SHOW(setresuid(10, 11, 0));
    SHOW(seteuid(0));
    SHOW(access("secret", R_OK));
    SHOW(setuid(10));
    rest();
    SHOW(getuid() + geteuid() + getgid() + getegid() + getgroups(0, nullptr));
    SHOW(setuid(0));
    SHOW(setreuid(-1, 11));
    SHOW(setgid(30));
    SHOW(syscall(SYS_setgroups, 0, nullptr));
    SHOW(kill(getppid(), 0));
    for (const char* name : {"secret", "ours", "closed/file", "readable/new", "own"}) {
      show(name, error_of(open(name, O_RDWR | O_CREAT, 0400)));
      SHOW(access(name, W_OK));
      SHOW(truncate(name, 0));
      SHOW(utimensat(AT_FDCWD, name, nullptr, 0));
      SHOW(chmod(name, 0600));
      SHOW(chown(name, -1, 40));
      SHOW(chown(name, 0, -1));
      SHOW(rename(name, "readable/moved"));
      struct stat status {};
      SHOW(stat(name, &status) + status.st_uid * 100L + status.st_gid);
      SHOW(unlink(name));
    }
    SHOW(chdir("closed"));
    SHOW(mkdir("readable/new", 0700));
  });
  SHOW(getuid());
  std::filesystem::remove_all(folder);
}

// Only in a VM.
void refused_processes(uint64_t) {
  SHOW(syscall(SYS_clone, CLONE_NEWPID | SIGCHLD, 0, 0, 0, 0));
  const pid_t child = start_child(sleep_for_ever);
  if (child > 0) SHOW(kill(child, SIGSTOP));
}

const Scenarios kScenarios{{"endings", endings},
                           {"groups", groups},
                           {"heritage", heritage},
                           {"exec-in-place", exec_in_place},
                           {"after-exec", after_exec},
                           {"scripts", scripts},
                           {"show-arguments", show_arguments},
                           {"many-processes", many_processes},
                           {"exit-with", [](uint64_t code) { _exit(static_cast<int>(code)); }},
                           {"process-locks", process_locks},
                           {"shared-memory", shared_memory},
                           {"passed-descriptors", passed_descriptors},
                           {"users", users},
                           {"refused-processes", refused_processes}};

}  // namespace
