// Runs one scenario, in a VM or on Linux: native NAME [NUMBER]
#include "native.h"

#include <keel/guest.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <fstream>
#include <map>

bool in_vm = false;
char** given_arguments = nullptr;

namespace {

keel_event event;

void files(uint64_t) {
  setenv("TZ", "Asia/Tokyo", 1);
  const time_t now = 0;
  std::ofstream("report.txt") << std::localtime(&now)->tm_hour;
  struct stat status {};
  stat("/etc/hosts", &status);
  std::rename("a\n\x1b", "caf\xe9");
}

void blocked_signal(uint64_t) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGUSR1);
  sigprocmask(SIG_BLOCK, &set, nullptr);
  std::raise(SIGUSR1);
  std::raise(SIGWINCH);
  rest();
  sigprocmask(SIG_BLOCK, nullptr, &set);
  std::printf("blocked: %d\n", sigismember(&set, SIGUSR1));
  sigprocmask(SIG_UNBLOCK, &set, nullptr);
}

std::map<std::string, void (*)(uint64_t)>& scenarios() {
  static std::map<std::string, void (*)(uint64_t)> all{{"files", files}, {"blocked-signal", blocked_signal}};
  return all;
}

}  // namespace

Scenarios::Scenarios(std::initializer_list<std::pair<const char*, void (*)(uint64_t)>> added) {
  scenarios().insert(added.begin(), added.end());
}

void show(const char* expression, int64_t value) {
  std::printf("%s = %ld\n", expression, value == -1 ? -errno : value);
}

bool can_read(const char* page) { return error_of(syscall(SYS_rt_sigprocmask, 99, page, 0, 8)) != EFAULT; }
bool can_write(char* page) { return syscall(SYS_rt_sigprocmask, 0, 0, page + 8, 8) == 0; }

void ask_for_move() { std::puts("move me"); }

void wait_for_move() {
  if (in_vm) keel_wait(&event, KEEL_FOREVER);
}

void write_some_blocks() {
  for (uint64_t block = 0; in_vm && block < 1000; ++block) keel_disk_write(block, event.data, 1);
}

int main(int count, char** arguments) {
  in_vm = std::string_view(arguments[0]).ends_with("guest");
  given_arguments = arguments;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  scenarios().at(arguments[1])(count > 2 ? std::stoull(arguments[2]) : 0);
  std::puts("done");
}
