// A guest for tests. It drives the TCP stack, and talks to its device, as a guest's kernel must.
#pragma once

#include <list>

#include "base/bytes.h"
#include "tcp/stack.h"

namespace keel::tunnel::test {

// What the guest does at each port, and on a connection that it dials.
enum Service : uint16_t {
  kEcho = 7,          // It ends its side when it has echoed all.
  kSink = 9,          // After the peer's end, it says how many bytes came.
  kClosed = 11,       // The rules allow it, but nothing listens.
  kSpeaksFirst = 13,  // It says "hello" and ends its side at once, and goes on reading.
  kSource = 19,       // It sends zeros until the peer goes.
  kAborts = 21,       // It echoes, but aborts at a '!'.
  kDeaf = 23,         // It reads nothing.
};

class Guest final : tcp::Listener {
 public:
  explicit Guest(size_t mtu);

  void dial(tcp::Endpoint peer, Service service, Time now);
  void receive(const Bytes& batch, Time now);
  Bytes run(Time now);  // Gives its next epoch's batch.
  Time deadline() const { return stack_.deadline(); }

  void abort_all() { stack_.abort_all(); }
  bool has_connection() const { return !sockets_.empty(); }
  void read_first_connection();  // It becomes a sink.
  tcp::Connection& first_connection() { return *sockets_.front().connection; }
  uint64_t acknowledged_bytes() const;  // On its open connections.
  const tcp::Totals& totals() const { return stack_.totals(); }
  // For each socket that is over: its failure, or how many bytes it read.
  std::vector<std::string> endings;
  uint64_t received_before_failure = 0;  // By the latest socket that failed.

 private:
  struct Socket final : tcp::User {
    Socket(Guest& guest, uint16_t service) : guest(guest), service(service) {}
    bool take(std::string_view bytes) override;
    void changed() override;

    Guest& guest;
    uint16_t service;
    tcp::Connection* connection = nullptr;
    std::list<Socket>::iterator place;
    std::string unread;
    uint64_t read = 0;
    bool is_ready = false;
  };

  Answer consider(const tcp::Ends& ends) override;
  tcp::User* accept(tcp::Connection& connection) override;
  void gone(const tcp::Ends& ends) override;
  Socket& add_socket(uint16_t service);
  bool serve(Socket& socket);  // False once it is over.

  tcp::Stack stack_;
  uint32_t address_ = 0;
  std::list<Socket> sockets_;
  std::vector<Socket*> ready_;
  std::string output_;
};

}  // namespace keel::tunnel::test
