// Scenarios of sendmmsg.
#include <sys/socket.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "native_files.h"

namespace {

class Batch {
 public:
  Batch(size_t count, size_t size) : parts_(count), messages_(count) {
    std::mt19937_64 random(size);
    std::generate_n(std::back_inserter(bytes), count * size, [&] { return static_cast<char>(random()); });
    for (size_t i = 0; i < count; ++i) {
      parts_[i] = {&bytes[i * size], size};
      messages_[i].msg_hdr = {.msg_iov = &parts_[i], .msg_iovlen = 1};
    }
  }

  void spoil(size_t index) { parts_[index].iov_base = nullptr; }

  void send(int socket, int flags = 0) {
    SHOW(sendmmsg(socket, messages_.data(), messages_.size(), flags));
    for (const mmsghdr& message : messages_) SHOW(message.msg_len);
  }

  std::string bytes;

 private:
  std::vector<iovec> parts_;
  std::vector<mmsghdr> messages_;
};

void batches(uint64_t) {
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  for (const size_t size : {6, 300'000}) {  // The call waits amid the larger ones.
    Batch batch(8, size);
    std::string received(batch.bytes.size() + 1, '\0');
    std::thread reader([&] { recv(ends[1], received.data(), received.size(), MSG_WAITALL); });
    batch.send(ends[0]);
    send(ends[0], "!", 1, 0);
    shutdown(ends[0], SHUT_WR);
    reader.join();
    SHOW(received == batch.bytes + "!");
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  }

  socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends.data());
  for (const size_t spoilt : {2, 0}) {
    Batch batch(4, 6);
    batch.spoil(spoilt);
    batch.send(ends[0]);
    for (std::array<char, 64> text{}; recv(ends[1], text.data(), text.size(), 0) > 0;)
      SHOW(digest({text.data(), text.size()}));
  }
}

const Scenarios kScenarios{{"batches", batches}};

}  // namespace
