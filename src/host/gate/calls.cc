#include "host/gate/calls.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "config/files.h"
#include "net/tcp_health.h"

namespace keel::host {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr Duration kAcceptRetry = 50ms;

// It replaces the socket that an earlier gate left.
Result<std::unique_ptr<Socket>> listen_privately(const Executor& executor, const std::string& name) {
  const auto refused = [&] { return fail(Errc::io, "cannot listen on {}: {}", name, std::strerror(errno)); };
  sockaddr_un address{.sun_family = AF_UNIX};
  if (name.size() >= sizeof address.sun_path || name.find('/') != std::string::npos)
    return fail(Errc::invalid, "{} cannot be the name of a socket", name);
  name.copy(std::data(address.sun_path), name.size());
  const int descriptor = ::socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0);
  if (descriptor < 0) return refused();
  auto socket = std::make_unique<Socket>(executor, descriptor);
  ::unlink(name.c_str());
  if (::bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(descriptor, SOMAXCONN) != 0) {
    return refused();
  }
  return socket;
}

}  // namespace

MemberCalls::MemberCalls(Executor executor, Tls tls, Connected connected)
    : executor_(std::move(executor)), tls_(std::move(tls)), connected_(std::move(connected)) {}

Result<> MemberCalls::serve(const std::vector<Address>& members) {
  for (const Address& member : members) {
    if (doors_.contains(member)) continue;
    Result<std::unique_ptr<Socket>> socket = listen_privately(executor_, to_string(member));
    if (!socket) return pass_on(socket);
    doors_.try_emplace(member, executor_).first->second.socket = std::move(*socket);
    accept(member);
  }
  return {};
}

void MemberCalls::accept(const Address& member) {
  Door& door = doors_.at(member);
  const auto again = [this, member] { accept(member); };
  for (int descriptor = 0; (descriptor = ::accept4(door.socket->descriptor(), {}, {}, kSocketFlags)) >= 0;)
    call(member, std::make_unique<Socket>(executor_, descriptor));
  // Out of descriptors, the socket stays readable, so waiting on it would spin.
  errno == EAGAIN ? door.socket->when_readable(again) : door.retry.after(kAcceptRetry, again);
}

// etcd sees a failure as a closed connection, and calls again.
void MemberCalls::call(const Address& member, std::unique_ptr<Socket> etcd) {
  const uint64_t id = ++last_call_;
  Call& call = calls_[id];
  call.etcd = std::move(etcd);
  call.dial.emplace(executor_, tls_, member, "", TlsClient{.server = member.host},
                    [this, id](Result<std::unique_ptr<TlsStream>> stream) {
                      const auto made = calls_.extract(id);
                      if (!stream) return;
                      // On a private socket etcd waits for ever for a member that has lost power.
                      watch_peer((*stream)->socket().descriptor(), Watch::closely);
                      connected_(std::move(*stream), std::move(made.mapped().etcd));
                    });
}

Result<std::vector<Address>> read_members(const std::filesystem::path& file) {
  const Result<std::string> text = read_file(file, 64 * KiB);
  if (!text) return pass_on(text);
  std::istringstream lines(*text);
  std::vector<Address> members;
  for (std::string line; lines >> line;) {
    const Result<Address> member = parse_address(line);
    if (!member) return fail(Errc::invalid, "{}: {}", file.string(), member.error().message);
    members.push_back(*member);
  }
  return members;
}

}  // namespace keel::host
