// An ordinary program that uses TCP, for the tests of connections that leave a VM.
//
//   talker serve PORT
//     Each client's first byte chooses: `e` echoes, `s` sinks and gives the count, and `r` sends noise.
//   talker pay HOST PORT
//     Sends numbered lines, each once the last is answered. It never reconnects.
//   talker end HOST PORT BYTES STEP...
//     Connects, and then takes the steps in order:
//     term    waits for SIGTERM           write   writes so many bytes, each its position modulo 251
//     peek    waits for a byte to read    close   closes the socket
//     read    reads until the end         linger  closes it, and waits for the peer
//     crash   dies of SIGSEGV             grow    takes memory until it is killed
//     hang    sleeps for ever             reset   waits for the peer's reset
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr size_t kPiece = 256 << 10;

template <class Result>
Result must(Result result, const char* what) {
  if (result >= 0) return result;
  std::printf("%s failed: %s\n", what, strerrorname_np(errno));
  _exit(1);
}

bool write_all(int socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0) return false;
    bytes.remove_prefix(count);
  }
  return true;
}

void send_at_once(int socket) {
  const int on = 1;
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

int dial(const char* host, const char* port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host, port, &hints, &found)) {
    std::printf("%s: %s\n", host, gai_strerror(error));
    _exit(1);
  }
  const int made = must(socket(found->ai_family, SOCK_STREAM, 0), "socket");
  must(connect(made, found->ai_addr, found->ai_addrlen), "connect");
  freeaddrinfo(found);
  send_at_once(made);
  std::puts("connected");
  return made;
}

// No two pieces are alike, so that no checkpoint can leave any out.
void send_noise(int client) {
  std::vector<uint64_t> words(kPiece / sizeof(uint64_t));
  uint64_t count = 0;
  do {
    for (uint64_t& word : words) word = ++count * 0x9e3779b97f4a7c15;
  } while (write_all(client, {reinterpret_cast<const char*>(words.data()), kPiece}));
}

void serve_one(int client) {
  send_at_once(client);
  char service = 0;
  std::string bytes(kPiece, '\0');
  size_t total = 0;
  ssize_t count = read(client, &service, 1);
  if (service == 'r') send_noise(client);
  while (count > 0 && (count = read(client, bytes.data(), bytes.size())) > 0) {
    total += count;
    if (service == 'e' && !write_all(client, std::string_view(bytes).substr(0, count))) break;
  }
  if (service == 's') write_all(client, std::to_string(total));
  close(client);
}

void serve(uint16_t port) {
  const int listener = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  must(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  must(listen(listener, SOMAXCONN), "listen");
  std::puts("listening");
  for (;;) std::thread(serve_one, must(accept(listener, nullptr, nullptr), "accept")).detach();
}

void pay(int bank) {
  for (uint64_t number = 1;; ++number) {
    char answer = 0;
    must(write_all(bank, std::to_string(number) + '\n') ? 0 : -1, "write");
    if (must(read(bank, &answer, 1), "read") == 0) return;
  }
}

void await(int socket, int16_t events) {
  pollfd watched{socket, events, 0};
  must(poll(&watched, 1, -1), "poll");
}

void take_step(std::string_view step, int socket, size_t size, const sigset_t& term) {
  std::string bytes(step == "write" ? size : kPiece, '\0');
  if (step == "term") {
    sigwaitinfo(&term, nullptr);
  } else if (step == "write") {
    for (size_t place = 0; place < size; ++place) bytes[place] = static_cast<char>(place % 251);
    must(write_all(socket, bytes) ? 0 : -1, "write");
  } else if (step == "read") {
    while (must(read(socket, bytes.data(), bytes.size()), "read") > 0) continue;
  } else if (step == "peek" || step == "reset") {
    await(socket, step == "peek" ? POLLIN : 0);
  } else if (step == "close" || step == "linger") {
    const linger option{.l_onoff = step == "linger" ? 1 : 0, .l_linger = 600};
    setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof option);
    close(socket);
  } else if (step == "crash") {
    std::raise(SIGSEGV);
  } else if (step == "grow") {
    constexpr size_t kTooMuch = size_t{64} << 30;
    void* memory = mmap(nullptr, kTooMuch, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    must(mprotect(memory, kTooMuch, PROT_READ | PROT_WRITE), "mprotect");
    for (size_t place = 0; place < kTooMuch; place += 4096) static_cast<volatile char*>(memory)[place] = 1;
  } else {
    for (;;) pause();
  }
  std::printf("did %s\n", std::string(step).c_str());
}

}  // namespace

int main(int count, char** given) {
  const std::span arguments(given, count);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string_view mode = arguments[1];
  if (mode == "serve") serve(std::stoi(arguments[2]));
  if (mode == "pay") pay(dial(arguments[2], arguments[3]));
  if (mode != "end") return 0;
  sigset_t term;
  sigemptyset(&term);
  sigaddset(&term, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &term, nullptr);
  const int socket = dial(arguments[2], arguments[3]);
  for (const char* step : arguments.subspan(5)) take_step(step, socket, std::stoul(arguments[4]), term);
}
