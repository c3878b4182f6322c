#include "kernel/sockets/network/network.h"

namespace keel::kernel {
namespace {

// Up to so many sockets keep the memory that their largest burst needed, which is outside the stack's budget.
constexpr size_t kFewLinks = 16;
// Commits and failovers make bursts out of steady traffic, so a small backlog counts as this.
constexpr size_t kLeastBacklog = 256;

// The library's own resource asks for aligned memory, and so would bypass the kernel's `operator new`, which
// keeps large buffers from taking the last of the heap.
class Heap final : public std::pmr::memory_resource {
  void* do_allocate(size_t size, size_t) override { return ::operator new(size); }
  void do_deallocate(void* memory, size_t, size_t) override { ::operator delete(memory); }
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
};

tcp::Settings on_kernels_heap(tcp::Settings settings) {
  static Heap heap;
  settings.memory = &heap;
  return settings;
}

}  // namespace

Network::Network(tcp::Settings settings, Device& device)
    : device_(device), stack_(on_kernels_heap(settings), this) {}

void Network::resume(uint32_t address, Time now) {
  address_ = address;
  stack_.resume(now);
  device_.flush_soon();
}

void Network::excuse_silence(Time now) {
  stack_.excuse_silence(now);
  device_.flush_soon();
}

// All that can run out of memory comes first. To add the node later cannot fail.
Network::Links::node_type Network::make_link(tcp::Endpoint remote) {
  auto link = std::make_unique<Link>(remote, [this](Link& stirred) {
    if (!stirred.is_linked()) stirred_.push_back(stirred);
    device_.flush_soon();
  });
  Links one;
  const Link* key = link.get();
  return one.extract(one.emplace(key, std::move(link)).first);
}

int64_t Network::connect(Socket& socket, const Address& remote, Time now) {
  const tcp::Ends ends{{address_, socket.local.port}, {remote.host, remote.port}};
  auto node = make_link(ends.remote);
  const auto connection = stack_.connect(ends, *node.mapped(), now);
  if (!connection) return -errno_of(connection.error());
  node.mapped()->on_write = [this] { device_.wrote(); };
  node.mapped()->join(socket, **connection);
  links_.insert(std::move(node));
  device_.flush_soon();
  return 0;
}

Network::Answer Network::consider(const tcp::Ends& ends) {
  // A program trusts a peer that seems to be within its VM.
  const bool seems_local =
      ends.remote.address == address_ || ends.remote.address >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  if (ends.local.address != address_ || seems_local) return Answer::ignore;
  if (is_draining_) return Answer::ignore;  // The next program may be there when the peer asks again.
  try {
    const Socket* listener = Link::listener_for(ends);
    if (listener == nullptr) return Answer::refuse;
    // Only here does the backlog count. A peer that has been answered is connected, and may wait in silence.
    return listener->queued() < std::max(listener->backlog(), kLeastBacklog) ? Answer::admit : Answer::ignore;
  } catch (const std::bad_alloc&) {
    return Answer::ignore;
  }
}

size_t Network::room_for_handshakes(const tcp::Ends& ends) noexcept try {
  const Socket* listener = Link::listener_for(ends);
  return listener != nullptr ? listener->backlog() : 0;
} catch (const std::bad_alloc&) {
  return 0;
}

tcp::User* Network::accept(tcp::Connection& connection) {
  if (is_draining_) {
    connection.abort();
    return nullptr;
  }
  auto node = make_link(connection.status().ends.remote);
  if (node.mapped()->queue_at_listener(connection))
    return links_.insert(std::move(node)).position->second.get();
  connection.abort();
  return nullptr;
}

void Network::receive(std::string_view packet, Time now) {
  stack_.receive(packet, now);
  device_.flush_soon();
}

// A link stays in the list while it works, since its own work stirs it.
void Network::work(LinkList& starved, Time now) {
  while (!stirred_.empty()) {
    Link& link = stirred_.front();
    try {
      if (is_draining_ ? link.drain() : link.work(now)) {
        if (links_.size() > kFewLinks) link.shrink_queues();
        link.unlink();
        if (link.awaits_memory()) starved.push_back(link);
      } else {
        if (link.unread() > 0) device_.lost(link.ends(), 0, link.unread());
        links_.erase(&link);
      }
    } catch (const std::bad_alloc&) {
      link.unlink();
      starved.push_back(link);
    }
  }
}

Time Network::flush(Time now) {
  LinkList starved;
  // The stack's timers can stir links, and links can give the stack more to send.
  do {
    work(starved, now);
    while (const auto packet = stack_.next_packet(now)) device_.send(*packet);
  } while (!stirred_.empty());
  stirred_.swap(starved);
  return std::min(stack_.deadline(), stirred_.empty() ? Time::max() : now + Duration(Timer::kRetryAfter));
}

void Network::begin_to_drain() {
  is_draining_ = true;
  for (const auto& [key, link] : links_) link->changed();
}

bool Network::is_drained() const {
  const tcp::Totals& totals = stack_.totals();
  return is_draining_ && links_.empty() && totals.unacknowledged + totals.unacknowledged_fins == 0;
}

}  // namespace keel::kernel
