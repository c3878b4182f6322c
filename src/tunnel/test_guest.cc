#include "tunnel/test_guest.h"

#include <utility>

#include "protocol/network/batch.h"
#include "protocol/network/guest_notes.h"

namespace keel::tunnel::test {
namespace {

namespace notes = network::guest_notes;

constexpr size_t kLargestEpoch = 1 * MiB;

}  // namespace

Guest::Guest(size_t mtu) : stack_({.secret = {1, 2}, .mtu = mtu}, this) {}

bool Guest::Socket::take(std::string_view bytes) {
  unread += bytes;
  changed();
  return true;
}

void Guest::Socket::changed() {
  if (!std::exchange(is_ready, true)) guest.ready_.push_back(this);
}

Guest::Socket& Guest::add_socket(uint16_t service) {
  const auto place = sockets_.emplace(sockets_.end(), *this, service);
  place->place = place;
  place->changed();
  return *place;
}

void Guest::dial(tcp::Endpoint peer, Service service, Time now) {
  Socket& socket = add_socket(service);
  socket.connection = stack_.connect({{address_, 0}, peer}, socket, now).value();
  socket.connection->set_options({.no_delay = true});
}

tcp::Listener::Answer Guest::consider(const tcp::Ends& ends) {
  return ends.local.port == kClosed ? Answer::refuse : Answer::admit;
}

tcp::User* Guest::accept(tcp::Connection& connection) {
  Socket& socket = add_socket(connection.status().ends.local.port);
  socket.connection = &connection;
  connection.set_options({.no_delay = true});
  return &socket;
}

void Guest::gone(const tcp::Ends& ends) {
  const notes::Ended note{
      .port = ends.local.port, .peer = ends.remote.address, .peer_port = ends.remote.port};
  network::add_record(output_, notes::bytes_of(note));
}

void Guest::receive(const Bytes& batch, Time now) {
  for (std::string_view rest = batch.view(); const auto record = network::take_record(rest);) {
    if (const auto resumed = notes::read<notes::Resumed>(*record)) {
      address_ = resumed->address;
      stack_.resume(now);
    } else {
      stack_.receive(*record, now);
    }
  }
}

Bytes Guest::run(Time now) {
  while (output_.size() < kLargestEpoch) {
    for (Socket* socket : std::exchange(ready_, {})) {
      socket->is_ready = false;
      if (!serve(*socket)) sockets_.erase(socket->place);
    }
    const std::optional<tcp::Packet> packet = stack_.next_packet(now);
    if (!packet && ready_.empty()) break;
    if (!packet) continue;
    const size_t start = output_.size();
    output_.resize(start + network::kRecordHead + packet->size());
    network::write_record_head(&output_[start], packet->size());
    packet->copy_to(&output_[start + network::kRecordHead]);
  }
  Bytes batch{std::string(output_)};
  output_.clear();
  return batch;
}

void Guest::read_first_connection() {
  sockets_.front().service = kSink;
  sockets_.front().changed();
}

uint64_t Guest::acknowledged_bytes() const {
  uint64_t bytes = 0;
  for (const tcp::Status& each : stack_.table()) bytes += each.acknowledged;
  return bytes;
}

bool Guest::serve(Socket& socket) {
  static const std::string kZeros(256 * KiB, '\0');
  tcp::Connection& connection = *socket.connection;
  const bool aborts = socket.service == kAborts && socket.unread.find('!') != std::string::npos;
  if (aborts || connection.failure()) {
    endings.emplace_back(to_string(connection.failure().value_or(tcp::Failure::aborted)));
    received_before_failure = socket.read + socket.unread.size();
    connection.abort();
    return false;
  }
  if (!connection.opened() || socket.service == kDeaf) return true;
  const bool echoes = socket.service == kEcho || socket.service == kAborts;
  const size_t used = echoes ? connection.write(socket.unread) : socket.unread.size();
  connection.note_read(used);
  socket.unread.erase(0, used);
  socket.read += used;
  while (socket.service == kSource && connection.write(kZeros) > 0) continue;
  if (socket.service == kSpeaksFirst && connection.can_write()) {
    connection.write("hello");
    connection.shut_down();
  }
  if (!connection.peer_finished() || !socket.unread.empty()) return true;
  if (socket.service == kSink) connection.write(std::to_string(socket.read));
  endings.push_back(fmt::format("read {}", socket.read));
  connection.close();
  return false;
}

}  // namespace keel::tunnel::test
