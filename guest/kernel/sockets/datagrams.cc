#include "kernel/sockets/datagrams.h"

#include <sys/ioctl.h>

#include "kernel/calls.h"
#include "kernel/sockets/network/outside.h"

namespace keel::kernel {
namespace {

constexpr size_t kCapacity = 256 * KiB;
constexpr uint16_t kDnsPort = 53;

void wake_all(std::vector<std::weak_ptr<Socket>>& sockets) {
  for (const auto& weak : std::exchange(sockets, {})) {
    if (const SocketPointer socket = weak.lock()) socket->changed.wake(POLLOUT);
  }
}

}  // namespace

DatagramSocket::~DatagramSocket() { wake_all(held_up_); }

bool DatagramSocket::is_full() const { return queued_bytes_ + queue_.size() * sizeof(Datagram) >= kCapacity; }

DatagramSocket* DatagramSocket::receiver(const std::optional<Address>& given) const {
  Socket* found = given ? find(*given) : local.family == AF_UNIX ? partner_.lock().get() : find(*remote);
  return static_cast<DatagramSocket*>(found);
}

int64_t DatagramSocket::connect(const Address& address) {
  if (local.family == AF_UNIX) {
    Socket* found = find(address);
    if (found == nullptr) return -ECONNREFUSED;
    partner_ = found->weak_from_this();
  } else {
    if (const int64_t error = local.port == 0 ? bind(local) : 0) return error;
    // Programs learn their own address this way. It stays bound to the wildcard.
    if (local.any && address.ipv4 && address.host >> IN_CLASSA_NSHIFT != IN_LOOPBACKNET)
      local.host = outside::own_address();
    local.any = false;
    local.ipv4 = address.ipv4;
  }
  remote = address;
  remote->any = false;
  return 0;
}

void DatagramSocket::join(Socket& other) {
  partner_ = other.weak_from_this();
  static_cast<DatagramSocket&>(other).partner_ = weak_from_this();
  remote = other.remote = local;
}

int64_t DatagramSocket::read(std::span<char> out) {
  if (error_ != 0) return -take_error();
  last_size = 0;
  if (queue_.empty()) return read_shut_ && (flags & O_NONBLOCK) == 0 ? 0 : -EAGAIN;
  const Datagram& next = queue_.front();
  last_from = next.from;
  if (receiving != nullptr) *receiving = next.files;
  last_size = next.bytes.size();
  const size_t count = next.bytes.copy(out.data(), out.size());
  if (!peeking) {
    queued_bytes_ -= last_size;
    queue_.pop_front();
    wake_all(held_up_);
  }
  return static_cast<int64_t>(count);
}

// UDP drops what finds no room, where AF_UNIX makes the sender wait.
int64_t DatagramSocket::write(std::string_view bytes) {
  const bool udp = local.family != AF_UNIX;
  const std::optional<Address> given = std::exchange(destination, std::nullopt);
  if (!given && !connected()) return udp ? -EDESTADDRREQ : -ENOTCONN;
  if (bytes.size() > kLargestMessage) return -EMSGSIZE;
  if (error_ != 0) return -take_error();
  if (write_shut_) return -EPIPE;
  if (const int64_t error = udp && local.port == 0 ? bind(local) : 0) return error;
  const Address& target = given ? *given : *remote;
  const bool leaves = udp && outside::has(target);
  DatagramSocket* to = leaves ? nullptr : receiver(given);
  // The holder answers for whichever name server the program's files name, or for the default of loopback.
  if (udp && to == nullptr && target.port == kDnsPort && target.ipv4 && outside::is_reachable()) {
    name_server_ = target;
    name_server_->any = false;
    outside::ask_for_name(local.port, bytes);
    return std::ssize(bytes);
  }
  if (leaves) return refuse("UDP to another machine", ENETUNREACH);
  if (udp && to != nullptr && to->connected()) {
    const bool is_its_peer = to->remote->port == local.port && to->remote->host == local.host;
    if (!is_its_peer || to->local.host != (given ? given->host : remote->host)) to = nullptr;
  }
  if (!udp && to == nullptr) {
    if (!given) remote.reset();
    return -ECONNREFUSED;
  }
  if (!udp && to->is_full()) {
    to->wake_when_emptier(*this);
    return -EAGAIN;
  }
  if (to == nullptr && connected()) {
    error_ = ECONNREFUSED;
    changed.wake();
  } else if (to != nullptr && !to->is_full()) {
    Address from = local;
    from.family = to->local.family;
    from.any = false;
    from.ipv4 = given ? given->ipv4 : remote->ipv4;
    to->enqueue({std::move(from), std::string(bytes), sending != nullptr ? *sending : PassedFiles()});
    if (!udp && to->is_full()) to->wake_when_emptier(*this);
  }
  return std::ssize(bytes);
}

void DatagramSocket::enqueue(Datagram datagram) {
  queued_bytes_ += queue_.emplace_back(std::move(datagram)).bytes.size();
  changed.wake(POLLIN);
}

void DatagramSocket::take_dns_response(std::string_view message) {
  if (name_server_ && !is_full()) enqueue({*name_server_, std::string(message), {}});
}

void DatagramSocket::wake_when_emptier(Socket& sender) {
  std::erase_if(held_up_, [&](const auto& weak) { return weak.lock().get() == &sender; });
  held_up_.push_back(sender.weak_from_this());
}

std::optional<uint32_t> DatagramSocket::events() const {
  const auto partner = std::static_pointer_cast<DatagramSocket>(partner_.lock());
  return (queue_.empty() ? 0 : POLLIN) | (read_shut_ ? POLLIN | POLLRDHUP : 0) |
         (partner && partner->is_full() ? 0 : POLLOUT) | (read_shut_ && write_shut_ ? POLLHUP : 0) |
         (error_ != 0 ? POLLERR : 0);
}

int64_t DatagramSocket::ioctl(uint32_t request, uint64_t argument) {
  if (request != FIONREAD) return -ENOTTY;
  User<int>{argument}.write(queue_.empty() ? 0 : static_cast<int>(queue_.front().bytes.size()));
  return 0;
}

}  // namespace keel::kernel
