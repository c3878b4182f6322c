#include "load/service.h"

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <utility>

#include "load/load_guest.h"
#include "load/vm_devices.h"
#include "protocol/program/http_guest.h"

namespace keel::load {
namespace {

constexpr std::string_view kEndOfHead = "\r\n\r\n";

int system_call(int64_t result, const char* call) {
  return static_cast<int>(must(result < 0 ? -errno : result, call));
}

sockaddr_in loopback(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

struct Message {
  std::string_view head;
  std::string_view body;
};

// Keel gives every body a Content-Length, and spells it so.
std::optional<Message> whole_message(std::string_view text) {
  constexpr std::string_view kLength = "\r\nContent-Length: ";
  const size_t end = text.find(kEndOfHead);
  if (end == std::string_view::npos) return std::nullopt;
  const Message message{text.substr(0, end), text.substr(end + kEndOfHead.size())};
  size_t length = 0;
  if (const size_t at = message.head.find(kLength); at != std::string_view::npos)
    std::from_chars(&text[at + kLength.size()], &text[end], length);
  return message.body.size() >= length ? std::optional(message) : std::nullopt;
}

void add_form_field(std::string& form, std::string_view name, std::string_view value) {
  constexpr std::string_view kDigits = "0123456789ABCDEF";
  form.append("&").append(name).append("=");
  for (const unsigned char byte : value) {
    if (std::isalnum(byte) != 0) {
      form += static_cast<char>(byte);
    } else {
      form += {'%', kDigits[byte >> 4], kDigits[byte & 15]};
    }
  }
}

class Service final : public VmDevices {
 public:
  explicit Service(uint16_t port) {
    rlimit descriptors{};
    system_call(getrlimit(RLIMIT_NOFILE, &descriptors), "getrlimit");
    descriptors.rlim_cur = descriptors.rlim_max;
    system_call(setrlimit(RLIMIT_NOFILE, &descriptors), "setrlimit");
    const sockaddr_in address = loopback(port);
    system_call(bind(listener_, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
    system_call(listen(listener_, SOMAXCONN), "listen");
    watch(listener_, EPOLLIN);
  }

  [[noreturn]] void run() {
    constexpr int64_t kMillisecond = 1'000'000;
    for (std::array<epoll_event, 64> events{};;) {
      const int64_t wake_at = guest_.wake_at();
      const int64_t wait =
          wake_at == INT64_MAX ? -1 : std::max<int64_t>(wake_at - now() + kMillisecond - 1, 0) / kMillisecond;
      const int count = system_call(epoll_wait(poller_, events.data(), events.size(), static_cast<int>(wait)),
                                    "epoll_wait");
      if (count == 0) guest_.work();
      for (const epoll_event& event : std::span(events).first(count)) {
        const int socket = event.data.fd;
        if (socket == listener_) {
          accept_all();
        } else {
          peer(socket).unsent.empty() ? receive(socket) : send_rest(socket);
        }
      }
    }
  }

  uint64_t swap(std::string_view key, std::optional<std::string_view> expected,
                std::string_view value) override {
    std::string form = "number=" + std::to_string(asked_ + 1);
    add_form_field(form, "key", key);
    add_form_field(form, "value", value);
    if (expected) add_form_field(form, "expected", *expected);
    return ask(std::string("POST ") + http_guest::kOutletPath + " HTTP/1.1\r\n", form, "");
  }

  uint64_t pay(std::string_view account, std::string_view key, std::string_view body) override {
    std::string head = std::string("POST ") + http_guest::kOutletPath + '/' + kPaymentsOutlet + '/';
    head.append(account).append(" HTTP/1.1\r\nIdempotency-Key: ").append(key).append("\r\n");
    return ask(std::move(head), body, key);
  }

  void reply(uint64_t ticket, std::string_view body) override {
    send(static_cast<int>(ticket), "HTTP/1.1 200 OK\r\n", body);
  }

 private:
  struct Peer {
    bool is_outlet = false;
    uint32_t watched = 0;
    std::string received;
    std::string unsent;
    uint64_t number = 0;  // Of the swap or call that it carries.
    std::string key;      // Of a call.
  };

  Peer& peer(int socket) {
    if (std::cmp_greater_equal(socket, peers_.size())) peers_.resize(socket + 1);
    return peers_[socket];
  }

  void watch(int socket, uint32_t events) {
    const uint32_t before = std::exchange(peer(socket).watched, events);
    if (before == events) return;
    epoll_event event{.events = events, .data = {.fd = socket}};
    const int change = before == 0 ? EPOLL_CTL_ADD : events == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
    system_call(epoll_ctl(poller_, change, socket, &event), "epoll_ctl");
  }

  void drop(int socket) {
    close(socket);
    peer(socket) = {};
  }

  void accept_all() {
    for (int socket = 0; (socket = accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK)) >= 0;)
      receive(socket);
  }

  void receive(int socket) {
    Peer& from = peer(socket);
    std::string_view text;
    std::optional<Message> message;
    while (!message) {
      const ssize_t got = recv(socket, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
      if (got < 0 && errno == EAGAIN) {
        return watch(socket, EPOLLIN);
      }
      if (got <= 0) return from.is_outlet ? void(must(-ECONNRESET, "the outlet")) : drop(socket);
      text = {buffer_.data(), static_cast<size_t>(got)};
      if (!from.received.empty()) text = from.received += text;
      message = whole_message(text);
      if (!message && from.received.empty()) from.received = text;
    }
    const std::string kept = std::move(from.received);
    from.received.clear();
    if (!kept.empty()) message = whole_message(kept);
    if (from.is_outlet) return take_outcome(socket, *message);
    watch(socket, 0);
    guest_.on_request(socket, message->body);
  }

  void take_outcome(int socket, const Message& response) {
    const Peer& outlet = peer(socket);
    const int status = http_guest::status_of(response.head);
    SwapOutcome outcome{outlet.number, status / 100 == 2};
    if (!outlet.key.empty())
      outcome.swapped &= response.body.find('"' + outlet.key + '"') != std::string_view::npos;
    if (response.head.find("\r\nKeel-Found: value") != std::string_view::npos) outcome.found = response.body;
    idle_outlets_.push_back(socket);
    guest_.on_outcome(outcome);
  }

  uint64_t ask(std::string head, std::string_view body, std::string_view key) {
    if (idle_outlets_.empty()) {
      const int fresh = system_call(::socket(AF_INET, SOCK_STREAM, 0), "socket");
      const sockaddr_in address = loopback(http_guest::kOutletPort);
      system_call(connect(fresh, reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
      peer(fresh).is_outlet = true;
      idle_outlets_.push_back(fresh);
    }
    const int socket = idle_outlets_.back();
    idle_outlets_.pop_back();
    peer(socket).number = ++asked_;
    peer(socket).key = key;
    send(socket, std::move(head), body);
    return asked_;
  }

  void send(int socket, std::string head, std::string_view body) {
    head.append("Content-Length: ").append(std::to_string(body.size())).append(kEndOfHead).append(body);
    peer(socket).unsent = std::move(head);
    send_rest(socket);
  }

  void send_rest(int socket) {
    Peer& to = peer(socket);
    const ssize_t sent = ::send(socket, to.unsent.data(), to.unsent.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) return to.is_outlet ? void(must(-errno, "the outlet")) : drop(socket);
    if (std::cmp_less(sent, to.unsent.size())) {
      to.unsent.erase(0, std::max<ssize_t>(sent, 0));
      return watch(socket, EPOLLOUT);
    }
    std::string().swap(to.unsent);
    to.is_outlet ? watch(socket, EPOLLIN) : drop(socket);
  }

  const int listener_ = system_call(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket");
  const int poller_ = system_call(epoll_create1(0), "epoll_create1");
  std::deque<Peer> peers_;  // By descriptor.
  std::vector<int> idle_outlets_;
  std::vector<char> buffer_ = std::vector<char>(128 * 1024);
  uint64_t asked_ = 0;
  LoadGuest guest_{*this};
};

}  // namespace

void serve(uint16_t port) { Service(port).run(); }

}  // namespace keel::load
