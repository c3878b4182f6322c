// A service that calls its outlet in the steps that its arguments name, and then sleeps. It prints what each
// step gives. `thread` runs the steps up to `end` in a thread of their own.
#include <fcntl.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Steps = std::span<const std::string>;

int connect_to_outlet() {
  const sockaddr_in address{AF_INET, htons(4), {htonl(INADDR_LOOPBACK)}};
  const int outlet = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(outlet, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) std::abort();
  return outlet;
}

std::string post_text(const std::string& number, const std::string& headers = "") {
  const std::string form = "number=" + number + "&key=k" + number + "&value=" + std::string(300, 'v');
  return "POST /swaps HTTP/1.1\r\n" + headers + "Content-Length: " + std::to_string(form.size()) +
         "\r\n\r\n" + form;
}

void say(const std::string& text) {
  std::ignore = write(STDOUT_FILENO, (text + '\n').data(), text.size() + 1);
}

void send_text(int outlet, const std::string& text) {
  const ssize_t count = write(outlet, text.data(), text.size());
  say(count == std::ssize(text) ? "wrote"
      : count > 0               ? "wrote part"
      : errno == EAGAIN         ? "must wait"
                                : "failed");
}

std::string receive(int outlet, size_t most = 100'000) {
  std::string text(most, '\0');
  text.resize(std::max<ssize_t>(read(outlet, text.data(), most), 0));
  return text;
}

void post_many(int count, bool reads) {
  for (int number = 1; number <= count; ++number) {
    const int outlet = connect_to_outlet();
    const std::string text = post_text(std::to_string(number));
    if (write(outlet, text.data(), text.size()) != std::ssize(text)) std::abort();
    for (pollfd wanted{outlet, POLLIN}; reads && poll(&wanted, 1, 0) == 0;) continue;
    if (reads) receive(outlet, 100);
    close(outlet);
  }
}

void run(Steps steps, const sigset_t& term) {  // NOLINT(misc-no-recursion)
  int outlet = -1;
  for (auto step = steps.begin(); step != steps.end(); ++step) {
    const std::string name = step->substr(0, step->find('='));
    const std::string value = step->substr(std::min(name.size() + 1, step->size()));
    if (name == "open") outlet = connect_to_outlet();
    if (name == "close") close(outlet);
    if (name == "nonblocking") fcntl(outlet, F_SETFL, O_NONBLOCK);
    if (name == "post") send_text(outlet, post_text(value));
    if (name == "post-as-library") send_text(outlet, post_text(value, "Accept-Encoding: gzip\r\n"));
    if (name == "post-two") send_text(outlet, post_text("1") + post_text(value));
    if (name == "request") send_text(outlet, value + " HTTP/1.1\r\n\r\n");
    if (name == "post-many" || name == "call-many") post_many(std::stoi(value), name == "call-many");
    if (name == "read") say("read " + (value.empty() ? receive(outlet) : receive(outlet, std::stoul(value))));
    if (pollfd wanted{outlet, name == "await-room" ? short{POLLOUT} : short{POLLIN}};
        name == "await-room" || name == "await-input")
      poll(&wanted, 1, -1);
    if (name == "await-term") sigwaitinfo(&term, nullptr);
    if (name == "sleep") usleep(1000 * std::stoi(value));
    if (int word = 0; name == "park") syscall(SYS_futex, &word, FUTEX_WAIT, 0, nullptr);
    if (name == "say") say(value);
    for (const auto began = Clock::now(); name == "compute" && Clock::now() - began < std::stoi(value) * 1ms;)
      continue;
    while (name == "spin") sched_yield();
    if (name == "exit") _exit(std::stoi(value));
    if (name == "abort") std::abort();
    if (name == "thread") {
      const auto end = std::find(step, steps.end(), "end");
      std::thread(run, Steps(step + 1, end), term).detach();
      step = end;
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  sigset_t term;
  sigemptyset(&term);
  sigaddset(&term, SIGTERM);
  sigprocmask(SIG_BLOCK, &term, nullptr);
  const std::vector<std::string> steps(argv + 1, argv + argc);
  run(steps, term);
  for (;;) pause();
}
