// The VM's TCP connections to other machines. It has no clock, timer or ring of its own: see `Device`.
#pragma once

#include <map>

#include "kernel/sockets/network/link.h"
#include "tcp/stack.h"

namespace keel::kernel {

class Network final : tcp::Listener {
 public:
  class Device {
   public:
    virtual void send(const tcp::Packet& packet) = 0;
    // Call `flush` before the VM next idles, or after some 200 µs, so that a reply can carry its request's
    // ACK. It must not throw.
    virtual void flush_soon() = 0;
    // None of these may throw. They stand for the notes of protocol/network/guest_notes.h.
    virtual void wrote() = 0;
    virtual void ended(const tcp::Ends& ends) = 0;
    virtual void lost(const tcp::Ends& ends, size_t unacknowledged, size_t unread) = 0;

   protected:
    ~Device() = default;
  };

  // Of the settings, it chooses the memory itself.
  Network(tcp::Settings settings, Device& device);

  // On each runner, before any packet. Connections keep the address with which they began.
  void resume(uint32_t address, Time now);
  void excuse_silence(Time now);

  // Begins a handshake for a TCP socket that is not connected. It gives 0 or -errno.
  int64_t connect(Socket& socket, const Address& remote, Time now);
  void receive(std::string_view packet, Time now);  // Whatever its destination.
  // Call it between system calls. It gives the time by which to call it again, and does not throw.
  Time flush(Time now);

  // The program has ended. From now on `flush` only delivers what it wrote, and ends its connections.
  void begin_to_drain();
  bool is_drained() const;  // As of the last `flush`.

  // For aborts, the table and the totals. Call `flush` after the first, and before the others.
  tcp::Stack& stack() { return stack_; }

 private:
  using LinkList = boost::intrusive::list<Link, SizeNotKept>;
  using Links = std::map<const Link*, std::unique_ptr<Link>>;

  Answer consider(const tcp::Ends& ends) override;
  size_t room_for_handshakes(const tcp::Ends& ends) noexcept override;
  tcp::User* accept(tcp::Connection& connection) override;
  void lost(const tcp::Ends& ends, size_t unacknowledged) override { device_.lost(ends, unacknowledged, 0); }
  void gone(const tcp::Ends& ends) override { device_.ended(ends); }

  Links::node_type make_link(tcp::Endpoint remote);
  void work(LinkList& starved, Time now);

  uint32_t address_ = 0;
  bool is_draining_ = false;
  Device& device_;
  tcp::Stack stack_;
  LinkList stirred_;
  Links links_;
};

}  // namespace keel::kernel
