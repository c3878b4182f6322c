#include "kernel/sockets/socket.h"

#include <sys/ioctl.h>

#include <set>

#include "kernel/clocks.h"
#include "kernel/processes.h"

namespace keel::kernel {
namespace {

constexpr size_t kCapacity = 256 * KiB;  // Each way.
constexpr uint16_t kFirstFreePort = 32'768;
constexpr uint16_t kFreePorts = 28'232;

using Bound = std::map<std::string, Socket*>;
Bound bound;

// TCP and UDP each have their own ports. This is the wildcard's name, with which each address's begins.
std::string port_name(uint16_t port, bool ipv4, bool datagrams) {
  return (datagrams ? "udp" : "tcp") + std::string(ipv4 ? "4:" : "6:") + std::to_string(port) + ':';
}

std::string address_name(const Address& address, bool datagrams) {
  return port_name(address.port, address.ipv4, datagrams)
      .append(reinterpret_cast<const char*>(&address.host), sizeof address.host);
}

Socket* bound_to(const std::string& name) {
  const auto found = bound.find(name);
  return found == bound.end() ? nullptr : found->second;
}

Socket* reached_at(const Address& address, bool datagrams) {
  Socket* any = bound_to(port_name(address.port, address.ipv4, datagrams));
  return any != nullptr ? any : bound_to(address_name(address, datagrams));
}

// A wildcard takes its port on all addresses.
bool is_taken(const Address& address, bool datagrams) {
  if (!address.any) return reached_at(address, datagrams) != nullptr;
  const std::string name = port_name(address.port, address.ipv4, datagrams);
  const auto next = bound.lower_bound(name);
  return next != bound.end() && next->first.starts_with(name);
}

UnixName unix_name(const std::string& path, bool create) {
  return path.starts_with('\0') ? UnixName{path} : find_unix_name(path, create);
}

uint16_t next_free_port() {
  static uint16_t turn = 0;
  turn = (turn + 1) % kFreePorts;
  return kFirstFreePort + turn;
}

// Servers tell their clients apart by address and port, so no other connection gets these ends while either
// socket keeps the result. If `may_choose`, the client gets a port that is free. Null if there is none.
std::shared_ptr<void> hold_ends(Address& client, const Address& server, bool may_choose) {
  using Key = std::tuple<uint16_t, uint16_t, uint32_t, uint32_t, bool>;
  static std::set<Key> held;
  for (int tries = kFreePorts; tries > 0; --tries) {
    if (client.port == 0) client.port = next_free_port();
    const auto [place, is_new] =
        held.emplace(client.port, server.port, client.host, server.host, server.ipv4);
    if (is_new) return {&held, [place = place](void*) { held.erase(place); }};
    if (!may_choose) break;
    client.port = 0;
  }
  return nullptr;
}

}  // namespace

UnixName (*find_unix_name)(const std::string&, bool) = [](const std::string& path, bool create) {
  if (!create && !bound.contains('/' + path)) throw Failure{ENOENT};
  return UnixName{'/' + path};
};

Socket* Socket::find(const Address& address) const {
  if (address.family != AF_UNIX) return reached_at(address, carries_messages());
  Socket* found = bound_to(unix_name(address.path, false).key);
  if (found != nullptr && found->carries_messages() != carries_messages()) throw Failure{EPROTOTYPE};
  return found;
}

Socket* find_datagram_socket(uint16_t port) {
  const std::string name = port_name(port, true, true);
  const auto next = bound.lower_bound(name);
  return next != bound.end() && next->first.starts_with(name) ? next->second : nullptr;
}

std::optional<Address> find_listener(uint16_t port) {
  for (const Address& usual : {loopback(port), Address{.family = AF_INET6, .port = port, .any = false}}) {
    if (const Socket* found = reached_at(usual, false); found != nullptr && found->listening()) return usual;
  }
  const std::string name = port_name(port, true, false);
  for (auto next = bound.lower_bound(name); next != bound.end() && next->first.starts_with(name); ++next) {
    if (next->second->listening()) return next->second->local;
  }
  return std::nullopt;
}

Socket::Socket(int family, int flags)
    : File(O_RDWR | (flags & O_NONBLOCK)),
      local{.family = family, .ipv4 = family == AF_INET},
      maker{current_process().id, current_process().identity.user.effective,
            current_process().identity.group.effective},
      peers_maker(maker) {}

Socket::~Socket() {
  for (const std::string& name : names_) bound.erase(name);
  stop_listening();
  if (peer_ == nullptr) return;
  if (!is_tcp()) {
    if (!received_.empty()) peer_->error_ = ECONNRESET;
    peer_->read_shut_ = peer_->write_shut_ = true;
  } else if (aborts_at_close() || !received_.empty()) {
    peer_->peer_aborted_ = aborts_at_close() && !sent_end_;
    reset_connection();
  } else {
    send_end();
  }
  peer_->peer_ = nullptr;
  peer_->changed.wake();
}

void Socket::descriptor_closed() {
  const Process& process = current_process();
  closer_failed_ = process.is_cut_short;
  writer_failed_ |= closer_failed_ && last_writer_ == process.serial;
}

bool Socket::aborts_at_close() const {
  // Programs see a plain end, as on Linux. The inbox would take that for the end of a response.
  if ((writer_failed_ || closer_failed_) && peer_->on_accept != nullptr) return true;
  const linger option = lingering();
  return option.l_onoff != 0 && option.l_linger == 0;
}

linger Socket::lingering() const {
  const auto option = options.find({SOL_SOCKET, SO_LINGER});
  linger value{};
  if (option != options.end()) option->second.copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

std::optional<int64_t> Socket::linger_at_close() {
  const linger option = lingering();
  if (option.l_onoff == 0 || option.l_linger == 0 || finished_ || awaits_handshake) return std::nullopt;
  if (!received_.empty() || peer_ == nullptr || peer_->server == nullptr ||
      peer_->server->has_passed_on_all())
    return std::nullopt;
  send_end();
  return option.l_linger * kSecond;
}

void Socket::note_new_option() {
  if (peer_ != nullptr && peer_->server != nullptr) peer_->server->note_new_option();
}

void Socket::stop_listening() {
  if (!listening()) return;
  backlog_ = 0;
  while (!waiting_.empty()) {  // A new, empty queue would need memory, and this runs in the destructor.
    const SocketPointer never_accepted = std::move(waiting_.front());
    waiting_.pop_front();
    if (is_tcp()) {
      never_accepted->reset_connection();
    } else if (never_accepted->peer_ != nullptr) {
      never_accepted->peer_->error_ = ECONNRESET;
    }
  }
  listeners_changed().wake();
}

void Socket::send_end() {
  write_shut_ = true;
  if (finished_ || std::exchange(sent_end_, true)) return;
  finished_ = got_end_;
  if (peer_ == nullptr) return;
  peer_->got_end_ = peer_->read_shut_ = true;
  peer_->finished_ = finished_;
  peer_->changed.wake();
}

void Socket::receive_reset() {
  if (std::exchange(finished_, true)) return;
  if (is_tcp()) name_hold_.reset();  // Its ends are free again.
  error_ = got_end_ ? EPIPE : ECONNRESET;
  read_shut_ = write_shut_ = true;
  changed.wake();
}

void Socket::reset_connection() {
  receive_reset();
  if (peer_ != nullptr) peer_->receive_reset();
}

void Socket::fail_connect(int error) {
  receive_reset();
  error_ = error;
}

void Socket::forget_failed_handshake() {
  if (peer_ != nullptr) std::exchange(peer_, nullptr)->peer_ = nullptr;
  remote.reset();
  awaits_handshake = finished_ = read_shut_ = write_shut_ = sent_end_ = false;
}

WaitQueue& Socket::listeners_changed() {
  static WaitQueue queue;
  return queue;
}

int64_t Socket::bind(Address address) {
  if (!names_.empty() || (connected() && !carries_messages())) return -EINVAL;
  const auto only_ipv6 = options.find({IPPROTO_IPV6, IPV6_V6ONLY});
  const bool both =
      address.family == AF_INET6 && address.any && (only_ipv6 == options.end() || only_ipv6->second[0] == 0);
  const bool chooses = address.family != AF_UNIX && address.port == 0;
  // Nothing may fail once the file is made.
  std::vector<std::string> names(both ? 2 : 1);
  std::array entries{Bound{{"", this}}.extract(""), Bound{{"", this}}.extract("")};
  const UnixName file = address.family == AF_UNIX ? unix_name(address.path, true) : UnixName{};
  for (int tries = chooses ? kFreePorts : 1; tries > 0; --tries) {
    if (chooses) address.port = next_free_port();
    const bool datagrams = carries_messages();
    if (address.family == AF_UNIX ? bound.contains(file.key) : is_taken(address, datagrams)) continue;
    if (both && is_taken({.port = address.port, .ipv4 = true}, datagrams)) continue;
    names[0] = address.family == AF_UNIX ? file.key
               : address.any             ? port_name(address.port, address.ipv4, datagrams)
                                         : address_name(address, datagrams);
    if (both) names[1] = port_name(address.port, true, datagrams);
    for (size_t i = 0; i < names.size(); ++i) {
      entries.at(i).key() = names[i];
      bound.insert(std::move(entries.at(i)));
    }
    names_ = std::move(names);
    name_hold_ = file.hold;
    local = std::move(address);
    return 0;
  }
  return -EADDRINUSE;
}

int64_t Socket::listen(int backlog) {
  if (connected() || finished_ || (names_.empty() && local.family == AF_UNIX)) return -EINVAL;
  if (const int64_t error = names_.empty() ? bind(local) : 0) return error;
  if (is_tcp()) read_shut_ = write_shut_ = false;
  backlog_ = std::min<unsigned>(backlog, SOMAXCONN) + 1;
  listeners_changed().wake();
  return 0;
}

int64_t Socket::connect(const Address& address) {
  if (connected() || listening()) return -EISCONN;
  if (std::exchange(finished_, false)) {  // The try before this one failed.
    read_shut_ = write_shut_ = false;
    return error_ != 0 ? -take_error() : -ECONNABORTED;
  }
  Socket* found = find(address);
  if (found == nullptr || !found->listening()) return -ECONNREFUSED;
  Socket& listener = *found;
  if (listener.read_shut_) return -ECONNREFUSED;
  // Linux would go on trying in the background. To wait could stop the very thread that is to accept.
  const bool passes_backlog = is_tcp() && (flags & O_NONBLOCK) != 0;
  if (!passes_backlog && listener.waiting_.size() >= listener.backlog_) return -EAGAIN;

  const auto other = std::make_shared<Socket>(listener.local.family, 0);
  other->local = listener.local;
  other->local.host = address.host;
  other->options = listener.options;
  other->maker = listener.maker;
  for (Address* end : {&local, &other->local}) {
    end->any = false;
    end->ipv4 = address.ipv4;
  }
  if (is_tcp() && local.host >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET) {
    name_hold_ = other->name_hold_ = hold_ends(local, other->local, names_.empty());
    if (!name_hold_) return -EADDRNOTAVAIL;
  } else if (local.port == 0) {
    local.port = next_free_port();
  }
  if (listener.on_connection != nullptr) listener.on_connection(other);
  join(*other);
  if (listener.on_connection != nullptr) return 0;
  listener.waiting_.push_back(other);
  listener.changed.wake(POLLIN);
  return 0;
}

void Socket::join(Socket& other) {
  for (const auto& [one, two] : {std::pair{this, &other}, std::pair{&other, this}}) {
    one->peer_ = two;
    one->peers_maker = two->maker;
    one->remote = two->local;
    one->remote->family = one->local.family;
  }
  changed.wake(POLLOUT);
}

SocketPointer Socket::accept() {
  while (!waiting_.empty()) {
    if (waiting_.size() >= backlog_) listeners_changed().wake();
    SocketPointer next = std::move(waiting_.front());
    waiting_.pop_front();
    if (next->peer_ == nullptr || next->peer_->on_accept == nullptr || next->peer_->on_accept()) return next;
    if (next->polled_ && (flags & O_NONBLOCK) == 0) return next;
  }
  return nullptr;
}

int64_t Socket::shutdown(int how) {
  if (how < SHUT_RD || how > SHUT_RDWR) return -EINVAL;
  const bool reads = how != SHUT_WR;
  const bool writes = how != SHUT_RD;
  if (is_tcp() && listening()) {
    if (reads) stop_listening();
    changed.wake();
    return 0;
  }
  // Linux notes the shutdown even when it reports this.
  const bool unconnected = local.family != AF_UNIX && (!connected() || finished_);
  read_shut_ |= reads;
  write_shut_ |= writes;
  // A process that has been killed closes its descriptors only at its next turn.
  const auto is_dying_writer = [this](const auto& entry) {
    const Process& process = *entry.second;
    return process.fatal_signal != 0 && process.serial == last_writer_ && process.descriptors.has(this);
  };
  if (writes && !sent_end_ && peer_ != nullptr && peer_->on_accept != nullptr &&
      (writer_failed_ || std::ranges::any_of(all_processes(), is_dying_writer))) {
    peer_->peer_aborted_ = true;  // As at a close.
    reset_connection();
  } else if (is_tcp()) {
    if (writes && connected()) send_end();
  } else if (peer_ != nullptr) {
    peer_->read_shut_ |= writes;
    peer_->write_shut_ |= reads;
    peer_->changed.wake();
  }
  changed.wake();
  return unconnected ? -ENOTCONN : 0;
}

size_t Socket::room() const {
  if (peer_ == nullptr) return kCapacity;
  return peer_->server != nullptr && !peer_->server->has_room()
             ? 0
             : kCapacity - std::min(kCapacity, peer_->received_.size());
}

void Socket::send_whole(ByteQueue bytes, std::shared_ptr<void> charge) {
  peer_->received_ = std::move(bytes);
  peer_->charge_ = std::move(charge);
  peer_->changed.wake(POLLIN);
}

int64_t Socket::probe() {
  if (listening() || (!is_tcp() && !connected())) return is_tcp() ? -ENOTCONN : -EINVAL;
  if (!received_.empty() || got_end_) return 0;
  if (error_ != 0) return -take_error();
  if (read_shut_) return 0;
  if (!connected()) return -ENOTCONN;
  if (peer_ != nullptr && (flags & O_NONBLOCK) == 0 && !std::exchange(peer_->peer_waits_, true))
    peer_->changed.wake(0);
  return -EAGAIN;
}

int64_t Socket::take(std::span<char> out, size_t skipped) {
  const bool shortened = !peeking && std::exchange(reads_one_, false);
  if (!parcels_.empty()) out = out.first(std::min(out.size(), parcels_.front().end - bytes_read_ - skipped));
  const size_t count = received_.view().substr(skipped).copy(out.data(), shortened ? 1 : out.size());
  peeked_ = peeking ? skipped + count : 0;
  met_parcel_ = !parcels_.empty() && bytes_read_ + skipped + count > parcels_.front().first;
  if (met_parcel_ && receiving != nullptr) *receiving = parcels_.front().files;
  if (peeking) return static_cast<int64_t>(count);
  if (met_parcel_) parcels_.pop_front();
  bytes_read_ += count;
  const bool was_full = received_.size() == kCapacity;
  received_.drop(count);
  if (charge_ && received_.size() <= kFewBytes) {
    received_.shrink();
    charge_.reset();
  }
  if (peer_ != nullptr && peer_->server != nullptr) peer_->server->note_read(count);
  if (shortened) changed.wake(POLLIN);  // An edge-triggered reader may take a short read for the end.
  if (was_full && peer_ != nullptr) peer_->changed.wake(POLLOUT);  // An epoll looks at once.
  return static_cast<int64_t>(count);
}

int64_t Socket::read(std::span<char> out) {
  if (out.empty()) return 0;
  return received_.empty() ? probe() : take(out, 0);
}

int64_t Socket::read_more(std::span<char> out) {
  if (met_parcel_) return 0;
  if (received_.size() > peeked_) return take(out, peeked_);
  return read_shut_ ? 0 : -EAGAIN;
}

int64_t Socket::write(std::string_view bytes) {
  discarding_ = false;
  if (is_tcp() && error_ != 0) return -take_error();
  if (!connected()) return is_tcp() ? -EPIPE : -ENOTCONN;
  if (write_shut_) return -EPIPE;
  if (bytes.empty()) return 0;
  return !is_tcp() && peer_->read_shut_ ? -EPIPE : write_more(bytes);
}

int64_t Socket::write_more(std::string_view bytes) {
  if (discarding_) return std::ssize(bytes);
  if (write_shut_) return 0;
  // TCP cannot tell a close from the end of data, until it sends more and is answered with a reset.
  if (is_tcp() && (peer_ == nullptr || (peer_->sent_end_ && peer_->read_shut_))) {
    reset_connection();
    discarding_ = true;
    return std::ssize(bytes);
  }
  if (room() == 0) return -EAGAIN;
  bytes = bytes.substr(0, room());
  if (peer_->server != nullptr) return peer_->server->take(bytes);
  peer_waits_ = false;
  std::list<Parcel> parcel;
  const uint64_t first = peer_->bytes_read_ + peer_->received_.size();
  if (sending != nullptr && !sending->empty())
    parcel.push_back({first, first + bytes.size(), std::exchange(*sending, {})});
  peer_->received_.push(bytes);
  last_writer_ = current_process().serial;
  writer_failed_ = false;
  peer_->parcels_.splice(peer_->parcels_.end(), parcel);
  peer_->changed.wake(POLLIN);
  return std::ssize(bytes);
}

std::optional<uint32_t> Socket::events() const {
  const uint32_t ends = (read_shut_ ? POLLIN | POLLRDHUP : 0) | (error_ != 0 ? POLLERR : 0) |
                        ((read_shut_ && write_shut_) || (!connected() && !listening()) ? POLLHUP : 0);
  if (!waiting_.empty()) waiting_.front()->polled_ = true;
  if (listening()) return ends | (waiting_.empty() ? 0 : POLLIN);
  return ends | (received_.empty() ? 0 : POLLIN) | (write_shut_ || room() > 0 ? POLLOUT : 0);
}

int64_t Socket::timeout(bool writing) const {
  const auto option = options.find({SOL_SOCKET, writing ? SO_SNDTIMEO : SO_RCVTIMEO});
  timeval time{};
  if (option != options.end()) option->second.copy(reinterpret_cast<char*>(&time), sizeof time);
  const int64_t duration = nanoseconds_in(time);
  return duration == 0 ? -1 : duration;
}

struct stat Socket::status() const {
  struct stat status = File::status();
  status.st_mode = S_IFSOCK | ACCESSPERMS;
  return status;
}

int64_t Socket::ioctl(uint32_t request, uint64_t argument) {
  if (request != FIONREAD) return -ENOTTY;
  User<int>{argument}.write(static_cast<int>(received_.size()));
  return 0;
}

}  // namespace keel::kernel
