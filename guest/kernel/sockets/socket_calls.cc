// The system calls on sockets, but for those of socket_options.cc.
#include <arpa/inet.h>
#include <sys/un.h>

#include "kernel/calls.h"
#include "kernel/sockets/datagrams.h"
#include "kernel/sockets/network/outside.h"
#include "kernel/sockets/passed_files.h"
#include "kernel/threads.h"

namespace keel::kernel {
namespace {

constexpr int kTypeFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr size_t kPathOffset = offsetof(sockaddr_un, sun_path);
constexpr size_t kMappedPrefix = 12;  // The bytes of IPv6 before an IPv4 address.

Socket& socket_at(int descriptor) { return file_at<Socket>(descriptor, ENOTSOCK); }

enum class Side : uint8_t { local, remote };

Address read_address(const Socket& socket, uint64_t pointer, size_t size, Side side) {
  if (size < sizeof(sa_family_t) || size > sizeof(sockaddr_storage)) throw Failure{EINVAL};
  Address address{.family = User<sa_family_t>{pointer}.read()};
  if (address.family != socket.local.family) throw Failure{EAFNOSUPPORT};
  if (address.family == AF_UNIX) {
    address.path = readable(pointer, size).substr(kPathOffset);
    if (!address.path.starts_with('\0')) address.path.resize(std::strlen(address.path.c_str()));
    return address;
  }
  if (size < (address.family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6))) throw Failure{EINVAL};
  const sockaddr_in head = User<sockaddr_in>{pointer}.read();
  in_addr four = head.sin_addr;
  in6_addr six{};
  if (address.family == AF_INET6) {
    six = User<sockaddr_in6>{pointer}.read().sin6_addr;
    std::memcpy(&four, &six.s6_addr[kMappedPrefix], sizeof four);
  }
  address.port = ntohs(head.sin_port);
  address.ipv4 = address.family == AF_INET || IN6_IS_ADDR_V4MAPPED(&six);
  address.any = address.ipv4 ? four.s_addr == INADDR_ANY : IN6_IS_ADDR_UNSPECIFIED(&six);
  if (address.ipv4 && !address.any) address.host = ntohl(four.s_addr);
  if (address.any || (address.ipv4 ? !outside::has(address) : IN6_IS_ADDR_LOOPBACK(&six))) return address;
  if (address.ipv4 && side == Side::remote && outside::is_reachable()) return address;
  std::array<char, INET6_ADDRSTRLEN> text{};
  address.ipv4 ? inet_ntop(AF_INET, &four, text.data(), text.size())
               : inet_ntop(AF_INET6, &six, text.data(), text.size());
  refuse("the address " + std::string(text.data()) + ", port " + std::to_string(address.port));
  throw Failure{side == Side::local ? EADDRNOTAVAIL : ENETUNREACH};
}

std::string encoded(const Address& address) {
  if (address.family == AF_UNIX) {
    const bool named = !address.path.empty() && !address.path.starts_with('\0');
    return bytes_of(sa_family_t{AF_UNIX}) + address.path + std::string(named ? 1 : 0, '\0');
  }
  const in_addr four{htonl(address.any ? INADDR_ANY : address.host)};
  if (address.family == AF_INET) return bytes_of(sockaddr_in{AF_INET, htons(address.port), four});
  in6_addr six = address.any ? in6addr_any : in6addr_loopback;
  if (address.ipv4) six.s6_addr32[2] = htonl(UINT16_MAX);
  if (address.ipv4) six.s6_addr32[3] = four.s_addr;
  return bytes_of(sockaddr_in6{AF_INET6, htons(address.port), 0, six});
}

int64_t write_address(const Address& address, uint64_t out, User<socklen_t> size) {
  const std::string bytes = encoded(address);
  const size_t count = std::min<size_t>(bytes.size(), size.read());
  bytes.copy(writable(out, count).data(), count);
  size.write(bytes.size());
  return 0;
}

SocketPointer new_socket(int family, int type) {
  const bool known = family == AF_INET || family == AF_INET6 || family == AF_UNIX;
  if (known && (type & ~kTypeFlags) == SOCK_DGRAM) return std::make_shared<DatagramSocket>(family, type);
  if (!known || (type & ~kTypeFlags) != SOCK_STREAM) {
    refuse("a socket of family " + std::to_string(family) + " and type " +
           std::to_string(type & ~kTypeFlags));
    throw Failure{known ? ESOCKTNOSUPPORT : EAFNOSUPPORT};
  }
  return std::make_shared<Socket>(family, type);
}

int64_t sys_socket(int family, int type, int protocol) {
  const SocketPointer socket = new_socket(family, type);
  return protocol == 0 || protocol == protocol_of(*socket) ? add_descriptor(socket, type) : -EPROTONOSUPPORT;
}

int64_t sys_socketpair(int family, int type, int, User<std::array<int, 2>> out) {
  if (family != AF_UNIX) return -EOPNOTSUPP;
  const SocketPointer first = new_socket(family, type);
  const SocketPointer second = new_socket(family, type);
  first->join(*second);
  return add_descriptors(out, first, second, type);
}

int64_t sys_bind(int descriptor, uint64_t address, socklen_t size) {
  Socket& socket = socket_at(descriptor);
  const int64_t result = socket.bind(read_address(socket, address, size, Side::local));
  const auto shares = socket.options.find({SOL_SOCKET, SO_REUSEPORT});
  const bool would_share =
      result == -EADDRINUSE && shares != socket.options.end() && shares->second != bytes_of(0);
  return would_share ? refuse("sharing a port by SO_REUSEPORT", EADDRINUSE) : result;
}

int64_t sys_listen(int descriptor, int backlog) {
  Socket& socket = socket_at(descriptor);
  const int64_t result = socket.listen(backlog);
  if (result == 0 && socket.local.port != 0) call_runner(vm::KernelCall::listens, socket.local.port);
  return result;
}

// To another machine. The socket is joined at once, and becomes writable or fails when the handshake ends.
int64_t dial(Socket& socket, const Address& wanted) {
  const bool waits = (socket.flags & O_NONBLOCK) == 0;
  if (socket.listening() || (socket.connected() && !socket.said_in_progress)) return -EISCONN;
  if (!socket.connected()) {
    if (const int64_t error = outside::connect(socket, wanted)) return error;
    socket.said_in_progress = true;
    if (!waits) return -EINPROGRESS;
  }
  if (socket.awaits_handshake && !socket.finished()) {
    const int64_t result = waits ? wait_for(socket, true, {}) : -EALREADY;
    return result == -EAGAIN ? -EINPROGRESS : result;
  }
  socket.said_in_progress = false;
  if (!socket.awaits_handshake) return 0;
  socket.forget_failed_handshake();
  const int error = socket.take_error();
  return error != 0 ? -error : -ECONNABORTED;
}

// Within the VM, a connection is made at once or not at all.
int64_t sys_connect(int descriptor, uint64_t address, socklen_t size) {
  Socket& socket = socket_at(descriptor);
  const Address wanted = read_address(socket, address, size, Side::remote);
  if (socket.awaits_handshake || (protocol_of(socket) == IPPROTO_TCP && outside::has(wanted)))
    return dial(socket, wanted);
  const bool waits = (socket.flags & O_NONBLOCK) == 0;
  if (std::exchange(socket.said_in_progress, false) && socket.connected()) return 0;
  const bool begins = !socket.finished();
  const int64_t result = socket.connect(wanted);
  // Programs expect this of TCP, even on the loopback address.
  if (!waits && begins && protocol_of(socket) == IPPROTO_TCP && (result == 0 || result == -ECONNREFUSED)) {
    if (result != 0) socket.fail_connect(ECONNREFUSED);
    socket.said_in_progress = true;
    return -EINPROGRESS;
  }
  if (result != -EAGAIN || (!waits && wanted.family == AF_UNIX)) return result;
  wake_on(Socket::listeners_changed());
  return block(Restart::if_asked);
}

int64_t sys_accept4(int descriptor, uint64_t address, User<socklen_t> size, int flags) {
  Socket& listener = socket_at(descriptor);
  if (listener.carries_messages()) return -EOPNOTSUPP;
  if ((flags & ~kTypeFlags) != 0 || !listener.listening()) return -EINVAL;
  if (listener.idle()) return wait_for(listener, false, {});
  if (!has_free_descriptor()) return -EMFILE;
  const SocketPointer socket = listener.accept();
  if (!socket) {
    const bool shut_down = !listener.idle();
    return shut_down && (listener.flags & O_NONBLOCK) == 0 ? -EINVAL : wait_for(listener, false, {});
  }
  socket->flags |= flags & O_NONBLOCK;
  if (address != 0) write_address(*socket->remote, address, size);
  return add_descriptor(socket, flags);
}

int64_t sys_accept(int descriptor, uint64_t address, User<socklen_t> size) {
  return sys_accept4(descriptor, address, size, 0);
}

int64_t sys_shutdown(int descriptor, int how) { return socket_at(descriptor).shutdown(how); }

int64_t sys_getsockname(int descriptor, uint64_t address, User<socklen_t> size) {
  return write_address(socket_at(descriptor).local, address, size);
}

int64_t sys_getpeername(int descriptor, uint64_t address, User<socklen_t> size) {
  const Socket& socket = socket_at(descriptor);
  const bool is_open = socket.connected() && !socket.finished() && !socket.awaits_handshake;
  return is_open ? write_address(*socket.remote, address, size) : -ENOTCONN;
}

// Of the other flags, Linux ignores some, and the rest only tune.
int64_t send(int descriptor, std::span<const iovec> buffers, int flags, uint64_t to, socklen_t to_size) {
  if ((flags & MSG_OOB) != 0) return refuse("MSG_OOB", EOPNOTSUPP);
  if ((flags & MSG_FASTOPEN) != 0 && protocol_of(socket_at(descriptor)) == IPPROTO_TCP)
    return refuse("MSG_FASTOPEN", EOPNOTSUPP);
  if ((flags & MSG_MORE) != 0 && protocol_of(socket_at(descriptor)) == IPPROTO_UDP)
    return refuse("MSG_MORE on UDP", EOPNOTSUPP);
  if (auto* socket = dynamic_cast<DatagramSocket*>(&socket_at(descriptor));
      socket != nullptr && to != 0 && to_size != 0) {
    for (const iovec& buffer : buffers) readable(as_word(buffer.iov_base), buffer.iov_len);
    socket->destination = read_address(*socket, to, to_size, Side::remote);
  }
  return write_call(socket_at(descriptor), buffers,
                    {.dont_wait = (flags & MSG_DONTWAIT) != 0, .no_signal = (flags & MSG_NOSIGNAL) != 0});
}

int64_t receive(int descriptor, const std::vector<iovec>& buffers, int flags) {
  if ((flags & MSG_OOB) != 0) return refuse("MSG_OOB", EOPNOTSUPP);
  if ((flags & MSG_ERRQUEUE) != 0) return refuse("MSG_ERRQUEUE", EOPNOTSUPP);
  Socket& socket = socket_at(descriptor);
  const TransferOptions options{.dont_wait = (flags & MSG_DONTWAIT) != 0};
  if (!socket.carries_messages() &&
      std::ranges::all_of(buffers, [](iovec one) { return one.iov_len == 0; })) {
    const int64_t result = socket.probe();
    return result == -EAGAIN ? wait_for(socket, false, options) : result;
  }
  if ((flags & MSG_PEEK) != 0) {
    size_t wanted = 0;
    for (const iovec& buffer : buffers) wanted += writable(as_word(buffer.iov_base), buffer.iov_len).size();
    if ((flags & MSG_WAITALL) != 0 && protocol_of(socket) == IPPROTO_TCP && !socket.unread().empty() &&
        socket.unread().size() < std::min(wanted, Socket::kSurelyHolds) && !socket.peer_has_finished()) {
      if (const int64_t result = wait_for(socket, false, options); result != -EAGAIN) return result;
    }
    socket.peeking = true;
    const int64_t result = read_call(socket, buffers, options);
    socket.peeking = false;
    return result;
  }
  if ((flags & MSG_WAITALL) == 0 || socket.carries_messages()) return read_call(socket, buffers, options);
  size_t& done = current_call().done;
  size_t end = 0;
  for (const iovec& buffer : buffers) {
    for (end += buffer.iov_len; done < end;) {
      const iovec rest{static_cast<char*>(buffer.iov_base) + buffer.iov_len - (end - done), end - done};
      const std::span<char> out = writable(as_word(rest.iov_base), rest.iov_len);
      // Over AF_UNIX, Linux too drops an error that comes after some bytes.
      int64_t result = done == 0 || socket.local.family == AF_UNIX ? socket.read(out) : socket.read_more(out);
      if (result == -EAGAIN) result = wait_for(socket, false, options);
      if (result <= 0) return done == 0 || result == kBlocked ? result : static_cast<int64_t>(done);
      done += result;
      if (socket.receiving != nullptr && !socket.receiving->empty()) return static_cast<int64_t>(done);
    }
  }
  return static_cast<int64_t>(done);
}

int64_t sys_sendto(int descriptor, uint64_t bytes, size_t size, int flags, uint64_t to, socklen_t to_size) {
  return send(descriptor, std::array{buffer_at(bytes, size)}, flags, to, to_size);
}

// After `count` bytes were received: gives their sender, and returns the size that they were sent with.
int64_t describe_received(int descriptor, int64_t count, uint64_t from, User<socklen_t> from_size) {
  const auto* socket = dynamic_cast<DatagramSocket*>(&socket_at(descriptor));
  const bool named = socket != nullptr && (socket->last_from.port != 0 || !socket->last_from.path.empty());
  if (from != 0)
    named ? static_cast<void>(write_address(socket->last_from, from, from_size)) : from_size.write(0);
  return socket != nullptr ? static_cast<int64_t>(socket->last_size) : count;
}

int64_t sys_recvfrom(int descriptor, uint64_t bytes, size_t size, int flags, uint64_t from,
                     User<socklen_t> from_size) {
  const int64_t result = receive(descriptor, {buffer_at(bytes, size)}, flags);
  if (result < 0) return result;
  const int64_t whole = describe_received(descriptor, result, from, from_size);
  return (flags & MSG_TRUNC) != 0 ? whole : result;
}

int64_t sys_sendmsg(int descriptor, User<msghdr> given, int flags) {
  const msghdr message = given.read();
  Socket& socket = socket_at(descriptor);
  // A call that has waited in the middle of its bytes has passed them already.
  PassedFiles files = current_call().done == 0 ? files_to_pass(socket, message) : PassedFiles();
  const Lent lent(socket.sending, files);
  return send(descriptor, read_vectors({as_word(message.msg_iov)}, message.msg_iovlen), flags,
              as_word(message.msg_name), message.msg_namelen);
}

// Sends one message of sendmmsg, notes its length, and counts it. Gives 1 if all of it went, and 0 if a part.
int64_t send_next(int descriptor, User<mmsghdr> messages, int flags) try {
  CallProgress& call = current_call();
  const User<mmsghdr> given = messages[call.messages];
  const msghdr message = given.read().msg_hdr;
  size_t whole = 0;
  for (const iovec& buffer : read_vectors({as_word(message.msg_iov)}, message.msg_iovlen))
    whole += buffer.iov_len;
  const User<unsigned> length{given.address + offsetof(mmsghdr, msg_len)};
  writable(length.address, sizeof(unsigned));  // Nothing may fail once the bytes have gone.
  const int64_t result = sys_sendmsg(descriptor, {given.address}, flags);
  if (result < 0) return result;
  length.write(result);
  ++call.messages;
  call.done = 0;
  call.deadline.reset();
  return std::cmp_equal(result, whole) ? 1 : 0;
} catch (const Failure& failure) {
  return -failure.error;
} catch (const std::bad_alloc&) {
  return -ENOMEM;
}

// As in Linux, an error is reported only if no message was sent, and a message that is cut is the last.
int64_t sys_sendmmsg(int descriptor, User<mmsghdr> messages, unsigned count, int flags) {
  socket_at(descriptor);
  const size_t& sent = current_call().messages;
  int64_t result = 1;
  while (result == 1 && sent < std::min<size_t>(count, UIO_MAXIOV))
    result = send_next(descriptor, messages, flags);
  return result == kBlocked || (result < 0 && sent == 0) ? result : static_cast<int64_t>(sent);
}

int64_t sys_recvmsg(int descriptor, User<msghdr> given, int flags) {
  msghdr message = given.read();
  PassedFiles files;
  const Lent lent(socket_at(descriptor).receiving, files);
  const int64_t result =
      receive(descriptor, read_vectors({as_word(message.msg_iov)}, message.msg_iovlen), flags);
  if (result < 0) return result;
  const User<socklen_t> name_size{given.address + offsetof(msghdr, msg_namelen)};
  const int64_t whole = describe_received(descriptor, result, as_word(message.msg_name), name_size);
  message.msg_namelen = name_size.read();
  message.msg_flags = whole > result ? MSG_TRUNC : 0;
  take_passed_files(files, message, flags);
  given.write(message);
  return (flags & MSG_TRUNC) != 0 ? whole : result;
}

const Calls kCalls{
    {SYS_socket, handler<sys_socket>},
    {SYS_socketpair, handler<sys_socketpair>},
    {SYS_bind, handler<sys_bind>},
    {SYS_listen, handler<sys_listen>},
    {SYS_connect, handler<sys_connect>},
    {SYS_accept, handler<sys_accept>},
    {SYS_accept4, handler<sys_accept4>},
    {SYS_shutdown, handler<sys_shutdown>},
    {SYS_getsockname, handler<sys_getsockname>},
    {SYS_getpeername, handler<sys_getpeername>},
    {SYS_sendto, handler<sys_sendto>},
    {SYS_recvfrom, handler<sys_recvfrom>},
    {SYS_sendmsg, handler<sys_sendmsg>},
    {SYS_sendmmsg, handler<sys_sendmmsg>},
    {SYS_recvmsg, handler<sys_recvmsg>},
};

}  // namespace
}  // namespace keel::kernel
