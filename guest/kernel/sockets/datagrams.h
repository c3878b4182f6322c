// UDP within the VM, and AF_UNIX datagrams. Only DNS queries go further, and no further than the holder.
#pragma once

#include "kernel/sockets/socket.h"

namespace keel::kernel {

class DatagramSocket final : public Socket {
 public:
  struct Datagram {
    Address from;
    std::string bytes;
    PassedFiles files;
  };

  using Socket::Socket;
  ~DatagramSocket() override;

  int64_t listen(int) override { return -EOPNOTSUPP; }
  int64_t connect(const Address& address) override;
  void join(Socket& other) override;

  int64_t read(std::span<char> out) override;
  int64_t write(std::string_view bytes) override;
  std::optional<uint32_t> events() const override;
  int64_t ioctl(uint32_t request, uint64_t argument) override;
  bool carries_messages() const override { return true; }

  void take_dns_response(std::string_view message);  // It may throw std::bad_alloc.

  std::optional<Address> destination;  // Of the next write alone.
  Address last_from;                   // Of the datagram last read,
  size_t last_size = 0;                // which may have been longer than the buffer.

 private:
  DatagramSocket* receiver(const std::optional<Address>& given) const;
  bool is_full() const;
  void enqueue(Datagram datagram);
  void wake_when_emptier(Socket& sender);

  std::weak_ptr<Socket> partner_;       // With AF_UNIX, a connection is to a socket and not to its name.
  std::optional<Address> name_server_;  // That which the latest query was meant for.
  std::deque<Datagram> queue_;
  size_t queued_bytes_ = 0;
  std::vector<std::weak_ptr<Socket>> held_up_;
};

}  // namespace keel::kernel
