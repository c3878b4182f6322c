// Sockets within the VM. A connection is two queues of bytes, with no TCP under it. It ends as Linux's would:
// the end of data and resets arrive at once. network/ joins such a pair to a connection that leaves the VM.
#pragma once

#include <netinet/in.h>

#include <deque>
#include <list>
#include <map>

#include "kernel/byte_queue.h"
#include "kernel/file.h"
#include "tcp/connection.h"

namespace keel::kernel {

struct Address {
  int family = AF_UNSPEC;
  uint16_t port = 0;
  bool any = true;                  // The wildcard, not the loopback address.
  bool ipv4 = false;                // Also for an IPv4 address in the form of IPv6.
  uint32_t host = INADDR_LOOPBACK;  // An IPv4 address. The wildcard, and those of IPv6, have the default.
  std::string path;                 // For AF_UNIX.
};

class Socket;
using SocketPointer = std::shared_ptr<Socket>;

using PassedFiles = std::vector<FilePointer>;  // With SCM_RIGHTS.

// Where an AF_UNIX path leads: a key that no other path has while `hold` is kept. With files it is a socket
// file, which `create` makes. Throws Failure.
struct UnixName {
  std::string key;
  std::shared_ptr<void> hold;
};
extern UnixName (*find_unix_name)(const std::string& path, bool create);

// Takes what the program writes to one of the kernel's own sockets, within that write.
class SocketServer {
 public:
  // How many of the bytes it has taken, or -EAGAIN. If it throws std::bad_alloc, it has taken none.
  virtual int64_t take(std::string_view bytes) = 0;
  virtual bool has_room() const = 0;         // When this becomes true, call `wake_writer`.
  virtual void note_read(size_t count) = 0;  // The program has read so many more bytes. It must not throw.
  virtual void note_new_option() {}
  virtual std::optional<tcp::Status> connection_status() const { return std::nullopt; }
  virtual bool has_passed_on_all() { return true; }  // When this becomes true, call `wake_writer`.

 protected:
  ~SocketServer() = default;
};

class Socket : public File, public std::enable_shared_from_this<Socket> {
 public:
  Socket(int family, int flags);
  ~Socket() override;

  // These return 0 or -errno.
  int64_t bind(Address address);
  virtual int64_t listen(int backlog);
  // -EAGAIN while the listener's queue is full. TCP that does not block may overfill that.
  virtual int64_t connect(const Address& address);
  int64_t shutdown(int how);
  virtual void join(Socket& other);
  // Whether `accept` has neither a connection nor an error to give. Unlike `events`, it promises nothing.
  bool idle() const { return waiting_.empty() && !read_shut_ && error_ == 0; }
  // Null if no connection is waiting.
  SocketPointer accept();

  std::string_view unread() const { return received_.view(); }
  int64_t read(std::span<char> out) override;
  int64_t write(std::string_view bytes) override;
  int64_t read_more(std::span<char> out) override;
  int64_t write_more(std::string_view bytes) override;
  std::optional<uint32_t> events() const override;
  int64_t timeout(bool writing) const override;
  struct stat status() const override;
  int64_t ioctl(uint32_t request, uint64_t argument) override;
  void descriptor_closed() override;
  std::optional<int64_t> linger_at_close() override;

  bool aborts_at_close() const;
  bool listening() const { return backlog_ > 0; }
  size_t backlog() const { return backlog_; }
  size_t queued() const { return waiting_.size(); }
  bool connected() const { return remote.has_value(); }
  int take_error() { return std::exchange(error_, 0); }
  // What a receive of no bytes gives: 0, or why there are none.
  int64_t probe();
  // For a connect that does not block, which learns of its failure later.
  void fail_connect(int error);
  void forget_failed_handshake();  // So that it can connect again.
  // As a reset from the peer's machine does, it leaves the bytes that have come to be read.
  void receive_reset();
  void note_new_option();

  // TCP has finished: both ends have sent their last, or one has reset the connection.
  bool finished() const { return finished_; }
  bool has_sent_end() const { return sent_end_; }
  bool has_got_end() const { return got_end_; }
  // Of its connection to another machine, while it has one.
  std::optional<tcp::Status> outside_status() const {
    return peer_ != nullptr && peer_->server != nullptr ? peer_->server->connection_status() : std::nullopt;
  }
  // These tell the kernel's own sockets more than TCP would.
  bool peer_closed() const { return connected() && peer_ == nullptr; }
  bool peer_has_finished() const { return read_shut_; }
  bool peer_aborted() const { return peer_aborted_; }  // By SO_LINGER or a failure, before its data's end.
  bool peer_is_among(const DescriptorTable& table) const { return peer_ != nullptr && table.has(peer_); }
  bool peer_waits() const { return peer_waits_; }  // It blocked in a read, and has got nothing since.
  // If the other end has read all so far, its next read gets one byte, as if the rest came a moment later.
  void shorten_next_read() {
    if (peer_ != nullptr && peer_->received_.empty()) peer_->reads_one_ = true;
  }
  bool peer_has_read_all() const { return peer_ != nullptr && peer_->received_.empty(); }
  // Only while that is so. The other end gets the bytes all at once, however many, and with no copy. It keeps
  // their buffer and the `charge` until it closes, or has no more than kFewBytes left to read.
  void send_whole(ByteQueue bytes, std::shared_ptr<void> charge);
  static constexpr size_t kFewBytes = 1024;
  static constexpr size_t kSurelyHolds = 128 * KiB;  // More comes while fewer bytes than this are unread.
  // Once the other end has read all, gives back the memory that a burst has left it with.
  void shrink_peers_queue() {
    if (peer_has_read_all() && peer_->received_.capacity() > 4 * kFewBytes) peer_->received_.shrink();
  }
  void wake_writer() {
    if (peer_ != nullptr) peer_->changed.wake(POLLOUT);
  }

  // Woken when a socket begins to listen, or has room for another connection.
  static WaitQueue& listeners_changed();

  Address local;
  std::optional<Address> remote;
  ucred maker;  // The process that made it, and then that of the other end.
  ucred peers_maker;
  std::map<std::pair<int, int>, std::string> options;  // By level and name.
  // Called as the other end is accepted. If it gives false, that end is closed and nobody sees it, unless
  // poll has shown it on a listener that blocks. As on Linux, `accept` must not wait after that.
  bool (*on_accept)() = nullptr;
  // A listener with this has no queue. It is given the new end of each connection, which is not joined yet.
  void (*on_connection)(SocketPointer) = nullptr;
  SocketServer* server = nullptr;
  bool said_in_progress = false;
  bool awaits_handshake = false;  // With another machine. It stays set if that fails.
  bool peeking = false;           // Reads leave the bytes where they are.
  // For the current call alone. A write empties the first, and a read fills the second.
  PassedFiles* sending = nullptr;
  PassedFiles* receiving = nullptr;

 protected:
  // The socket of this one's type that has the address, or null.
  Socket* find(const Address& address) const;

  int error_ = 0;
  bool read_shut_ = false;
  bool write_shut_ = false;

 private:
  // Files that came with some of the received bytes.
  struct Parcel {
    uint64_t first;
    uint64_t end;
    PassedFiles files;
  };

  bool is_tcp() const { return local.family != AF_UNIX && !carries_messages(); }
  linger lingering() const;
  void stop_listening();
  void send_end();
  void reset_connection();
  int64_t take(std::span<char> out, size_t skipped);
  size_t room() const;

  std::vector<std::string> names_;  // That it is bound to.
  std::shared_ptr<void> name_hold_;
  size_t backlog_ = 0;
  std::deque<SocketPointer> waiting_;
  Socket* peer_ = nullptr;  // Null once it is closed.
  ByteQueue received_;
  std::shared_ptr<void> charge_;  // See `send_whole`.
  uint64_t bytes_read_ = 0;
  std::list<Parcel> parcels_;
  bool met_parcel_ = false;  // That ends the current call.
  size_t peeked_ = 0;        // By the current call.
  bool got_end_ = false;     // TCP's FIN has come. It hides any later error from reads.
  bool sent_end_ = false;
  bool finished_ = false;
  bool discarding_ = false;  // The latest write met a reset, of which only the next one learns.
  bool peer_aborted_ = false;
  bool peer_waits_ = false;
  bool reads_one_ = false;
  bool polled_ = false;                  // While it waited to be accepted.
  std::optional<uint64_t> last_writer_;  // Its process's serial.
  bool writer_failed_ = false;           // That process was cut short while it had this open.
  bool closer_failed_ = false;           // So was the last to close it.
};

inline int protocol_of(const Socket& socket) {
  return socket.local.family == AF_UNIX ? 0 : socket.carries_messages() ? IPPROTO_UDP : IPPROTO_TCP;
}

template <class T>
std::string bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

Socket* find_datagram_socket(uint16_t port);  // For IPv4, at any address.

// An address at which TCP listens on the port. It prefers 127.0.0.1, and then ::1.
std::optional<Address> find_listener(uint16_t port);

inline Address loopback(uint16_t port) {
  return {.family = AF_INET, .port = port, .any = false, .ipv4 = true};
}

}  // namespace keel::kernel
