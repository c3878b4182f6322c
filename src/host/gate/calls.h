// etcd's calls to the other members. A member takes raft's messages from the answers to its own calls, so
// those must pass the gate too. Each member's peer URL is therefore `unix://ADDRESS`: a socket of that name
// in the working folder, whose connections this takes to that address over TLS.
#pragma once

#include <map>
#include <optional>

#include "net/tls_dial.h"

namespace keel::host {

class MemberCalls {
 public:
  // Gets the member that has answered, and etcd's side of the call.
  using Connected = std::function<void(std::unique_ptr<TlsStream>, std::unique_ptr<Socket>)>;

  MemberCalls(Executor executor, Tls tls, Connected connected);
  MemberCalls(const MemberCalls&) = delete;

  // Opens the sockets that are not open yet, in this order. None is closed, since etcd may still list it.
  Result<> serve(const std::vector<Address>& members);

 private:
  struct Door {
    explicit Door(const Executor& executor) : retry(executor) {}

    std::unique_ptr<Socket> socket;
    Timer retry;
  };
  struct Call {
    std::unique_ptr<Socket> etcd;
    std::optional<TlsDial> dial;
  };

  void accept(const Address& member);
  void call(const Address& member, std::unique_ptr<Socket> etcd);

  const Executor executor_;
  const Tls tls_;
  const Connected connected_;
  std::map<Address, Door> doors_;
  std::map<uint64_t, Call> calls_;  // Until they are connected.
  uint64_t last_call_ = 0;
};

// The file has one peer address on each line.
Result<std::vector<Address>> read_members(const std::filesystem::path& file);

}  // namespace keel::host
