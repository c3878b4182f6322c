// Joins one TCP connection to the kernel's end of an ordinary pair of sockets. So the program's end keeps all
// that it already knows of poll, fork, peeking and errors.
#pragma once

#include "kernel/sockets/socket.h"
#include "tcp/connection.h"

namespace keel::kernel {

inline Address address_of(tcp::Endpoint end) {
  return {.family = AF_INET, .port = end.port, .any = false, .ipv4 = true, .host = end.address};
}

int errno_of(tcp::Failure failure);

class Link final : public tcp::User, public boost::intrusive::list_base_hook<AutoUnlink> {
 public:
  // `on_stir` asks for a call to `work`. It must not throw.
  Link(tcp::Endpoint remote, std::function<void(Link&)> on_stir);

  // The program's socket that listens for this connection, or null.
  static const Socket* listener_for(const tcp::Ends& ends);
  // Puts a new socket in that listener's queue, however long that is. False if there is no listener.
  bool queue_at_listener(tcp::Connection& connection);
  // The socket becomes writable, or fails, when the handshake ends.
  void join(Socket& socket, tcp::Connection& connection);

  // Passes on what either end has done. False once the link has given its connection up, and must be
  // destroyed.
  bool work(Time now);  // After std::bad_alloc it can be called again.
  bool awaits_memory() const {
    return lacks_memory_ && !is_draining_;
  }  // Nothing tells when, so call it again soon.
  // In place of that, once the program has ended. It takes no more, and ends when the peer has all that was
  // written, so that unread bytes cost no written one.
  bool drain();
  void shrink_queues() { end_.shrink_peers_queue(); }

  const tcp::Ends& ends() const { return ends_; }
  size_t unread() const { return in_socket_ + waiting_.size(); }

  bool take(std::string_view bytes) override;
  void changed() override { on_stir_(*this); }

  std::function<void()> on_write;  // If set, it runs within each write that gives the connection bytes.

 private:
  class End final : public Socket, SocketServer {
   public:
    explicit End(Link* link);

    using Socket::find;
    void join(Socket& other) override;

   private:
    int64_t take(std::string_view bytes) override { return link_->take_written(bytes); }
    bool has_room() const override { return link_->has_room(); }
    void note_read(size_t count) override { link_->note_read(count); }
    void note_new_option() override {
      link_->has_new_options_ = true;
      link_->changed();
    }
    bool has_passed_on_all() override { return link_->has_passed_on_all(); }
    std::optional<tcp::Status> connection_status() const override { return link_->connection_->status(); }

    Link* link_;
  };

  static std::optional<Address> address_to_reach(const tcp::Ends& ends);
  int64_t take_written(std::string_view bytes);
  bool has_room();
  void note_read(size_t count);
  bool has_passed_on_all();
  bool can_pass_on() const { return !is_draining_ && !end_.peer_closed() && !end_.finished(); }
  void pass_on_waiting();
  bool follow_program();
  void pass_on_failure();

  std::function<void(Link&)> on_stir_;
  tcp::Connection* connection_ = nullptr;
  tcp::Ends ends_;
  End end_{this};
  Watch watch_;
  std::weak_ptr<Socket> programs_end_;
  bool has_new_options_ = true;

  // A window can be larger than a socket, so what does not fit waits here.
  ByteQueue waiting_;
  size_t in_socket_ = 0;
  bool writer_waits_ = false;
  bool lacks_memory_ = false;  // A write has found room, but no memory.
  std::optional<Time> tries_again_at_;
  bool closer_waits_ = false;
  bool has_passed_end_ = false;
  bool has_passed_failure_ = false;
  bool is_draining_ = false;
};

}  // namespace keel::kernel
