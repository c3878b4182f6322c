#include "kernel/sockets/network/outside.h"

#include <malloc.h>
#include <sys/syscall.h>

#include "kernel/clocks.h"
#include "kernel/sockets/datagrams.h"
#include "kernel/sockets/network/network.h"
#include "kernel/threads.h"
#include "protocol/network/guest_notes.h"

namespace keel::kernel::outside {
namespace {

namespace notes = network::guest_notes;
using vm::KernelCall;

// While the program stays busy, the time between flushes doubles from the first of these to the second.
constexpr int64_t kFirstFlushAfter = 200 * kMicrosecond;
constexpr int64_t kLatestFlushAfter = 1600 * kMicrosecond;
// Then the program has its turn. Bytes that it reads at once use the same few pages again and again, while
// those that wait in its socket must all be in a checkpoint.
constexpr size_t kMostBytesAtOnce = 128 * KiB;
constexpr size_t kShareForBuffers = 8;            // Of the VM's memory.
constexpr uint32_t kFirstOfTunnels = 0xf0000000;  // See protocol/network/ipv4.h.

// How long a drain waits while nothing is acknowledged. These decide only when it gives up: the holder is
// told of all that is lost then.
constexpr int64_t kPatience = 30 * kSecond;
constexpr int64_t kPatienceForEmptyStreams = kSecond;
constexpr int64_t kTimeAfterKill = kSecond;  // In all. The holder waits for two.

Time time_now() { return Time(Duration(now())); }
int64_t deadline_of(Time time) { return time == Time::max() ? kNever : time.time_since_epoch().count(); }

vm::Span span_of(std::string_view bytes) { return {as_word(bytes.data()), bytes.size()}; }

template <class Note>
void tell_holder(const Note& note, std::string_view rest = {}) {
  const std::array spans{span_of(notes::bytes_of(note)), span_of(rest)};
  call_runner(KernelCall::send_packet, spans.data(), rest.empty() ? 1 : 2);
}

tcp::Settings make_settings() {
  tcp::Settings settings{.unrouted_from = kFirstOfTunnels};
  forward(SYS_getrandom, &settings.secret, sizeof settings.secret, 0);
  settings.budget = std::min<size_t>(settings.budget, keel_memory_size() / kShareForBuffers);
  // Buffers come and go with every burst, and a page that has been given back costs a fault and a clearing.
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(std::min(settings.budget / 2, settings.send_buffer)));
  return settings;
}

// A VM with no rules never has one of these.
class Adapter final : Network::Device {
 public:
  Adapter() : network(make_settings(), *this) {}

  int64_t flush() {
    is_flush_due_ = true;  // So that the flush's own work sets no timer.
    const int64_t deadline = deadline_of(network.flush(time_now()));
    is_flush_due_ = false;
    packets_end_turns = true;
    flush_after_ = std::min(2 * flush_after_, kLatestFlushAfter);
    timer_.set(deadline);
    return deadline;
  }
  void prepare_to_idle() {
    if (is_flush_due_) flush();
    flush_after_ = kFirstFlushAfter;
  }

  Network network;
  std::array<char, tcp::kLargestPacket> record;

 private:
  void send(const tcp::Packet& packet) override {
    std::array<vm::Span, 1 + tcp::Pieces::static_capacity> spans{span_of(packet.headers())};
    static_assert(spans.size() <= vm::kMostSpans);
    const auto* end = std::ranges::transform(packet.payload(), spans.begin() + 1, span_of).out;
    call_runner(KernelCall::send_packet, spans.data(), end - spans.begin());
  }
  void flush_soon() override {
    if (std::exchange(is_flush_due_, true)) return;
    timer_.set(std::min(timer_.deadline(), now() + flush_after_));
    packets_end_turns = false;
  }
  void wrote() override { tell_holder(notes::Wrote{}); }
  void ended(const tcp::Ends& ends) override {
    tell_holder(
        notes::Ended{.port = ends.local.port, .peer = ends.remote.address, .peer_port = ends.remote.port});
  }
  void lost(const tcp::Ends& ends, size_t unacknowledged, size_t unread) override {
    tell_holder(notes::Lost{.port = ends.local.port,
                            .peer = ends.remote.address,
                            .peer_port = ends.remote.port,
                            .unacknowledged = static_cast<uint32_t>(unacknowledged),
                            .unread = static_cast<uint32_t>(unread)});
  }

  Timer timer_{[this] { flush(); }};
  bool is_flush_due_ = false;
  int64_t flush_after_ = kFirstFlushAfter;
};

uint32_t told_address = 0;
Adapter* adapter = nullptr;  // It is never destroyed.

// If there is no memory for the adapter, the next use of the network tries again.
void note_resumed(uint32_t address, Time time) {
  told_address = address;
  if (adapter == nullptr && address != 0) adapter = new Adapter;
  if (adapter != nullptr) adapter->network.resume(address, time);
}

void take(std::string_view record, Time time) try {
  if (const auto resumed = notes::read<notes::Resumed>(record)) {
    note_resumed(resumed->address, time);
  } else if (const auto lookup = notes::read<notes::Lookup>(record)) {
    if (auto* socket = static_cast<DatagramSocket*>(find_datagram_socket(lookup->port)))
      socket->take_dns_response(record.substr(sizeof *lookup));
  } else if (notes::read<notes::Delayed>(record)) {
    if (adapter != nullptr) adapter->network.excuse_silence(time);
  } else if (adapter != nullptr) {
    adapter->network.receive(record, time);
  } else {
    note_resumed(told_address, time);
  }
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): any record may be lost.
}

// Gives its size, or 0 if there is none.
size_t take_one(Time time) {
  std::array<char, sizeof(notes::Resumed)> small;
  const std::span<char> room = adapter != nullptr ? std::span<char>(adapter->record) : small;
  const int64_t size = call_runner(KernelCall::take_packet, room.data(), room.size());
  if (size > 0) take({room.data(), static_cast<size_t>(size)}, time);
  return std::max<int64_t>(size, 0);
}

void take_packets() {
  const Time time = time_now();
  for (size_t bytes = 0, size = 1; size > 0 && bytes < kMostBytesAtOnce; bytes += size) size = take_one(time);
}

// No other timer runs, and no thread, so nothing of the program's can happen any more.
void drain(bool was_asked) {
  if (adapter == nullptr) return;
  Network& network = adapter->network;
  const tcp::Totals& totals = network.stack().totals();
  adapter->flush();  // What the program has closed or aborted takes its course.
  network.begin_to_drain();
  size_t left = SIZE_MAX;
  int64_t progress_at = 0;
  int64_t kill_ends = kNever;
  for (int64_t next = adapter->flush(); !network.is_drained(); next = adapter->flush()) {
    const size_t owed = totals.unacknowledged + totals.fins_after_bytes;
    if (std::exchange(left, owed) > owed) progress_at = now();
    if (host_has_sent_kill) kill_ends = std::min(kill_ends, now() + kTimeAfterKill);
    const int64_t gives_up =
        std::min(kill_ends, progress_at + (left > 0 ? kPatience : kPatienceForEmptyStreams));
    if (now() >= gives_up) {
      network.stack().abort_unacknowledged();
      continue;
    }
    call_runner(KernelCall::idle, std::min(next, gives_up), vm::kPackets);
    take_packets();
  }
  if (!was_asked) tell_holder(notes::Unasked{});
  tell_holder(notes::Drained{});
}

// The holder's first note is there before the guest runs, so the program never finds the network missing.
void start() {
  packet_watcher = take_packets;
  before_idling = [] {
    if (adapter != nullptr) adapter->prepare_to_idle();
  };
  drain_connections = drain;
  take_one(time_now());
}

const AtStart kAtStart(start);

}  // namespace

bool is_reachable() { return told_address != 0; }

uint32_t own_address() { return told_address; }

bool has(const Address& address) {
  return address.ipv4 && address.host >> IN_CLASSA_NSHIFT != IN_LOOPBACKNET && address.host != told_address;
}

int64_t connect(Socket& socket, const Address& remote) {
  if (adapter == nullptr) note_resumed(told_address, time_now());
  return adapter != nullptr ? adapter->network.connect(socket, remote, time_now()) : -ENETUNREACH;
}

void ask_for_name(uint16_t port, std::string_view query) { tell_holder(notes::Lookup{.port = port}, query); }

}  // namespace keel::kernel::outside
