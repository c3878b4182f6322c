// The input drives a hostile peer, a fickle user, the clock and the heap. The stack must keep its invariants,
// give each end only the right bytes, and free everything. Few random packets would pass the checksum or hit
// the window, so most are built from the numbers that the stack last sent.
#include "tcp/stack.h"
#include "tcp/testing/image.h"

namespace keel::tcp {
namespace {

constexpr size_t kPorts = 2;
constexpr size_t kPeriod = 256;  // Each byte is the low byte of its sequence number, wherever a stream began.

class Input {
 public:
  explicit Input(std::string_view bytes) : bytes_(bytes) {}

  bool empty() const { return bytes_.empty(); }
  std::string_view take(size_t count) {
    const std::string_view front = bytes_.substr(0, count);
    bytes_.remove_prefix(front.size());
    return front;
  }
  uint8_t byte() { return empty() ? 0 : take(1)[0]; }
  bool flag() { return byte() % 2 == 1; }
  // Most often small, but of any magnitude and either sign.
  uint32_t number() {
    const uint8_t kind = byte();
    return kind < 128 ? kind % 4 * (kind / 32 * 166 + 1)
                      : static_cast<uint32_t>(static_cast<int8_t>(byte())) << kind % 25;
  }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[byte() % choices.size()];
  }

 private:
  std::string_view bytes_;
};

std::string_view stream(uint32_t sequence, size_t size) {
  static const std::string kBytes = [] {
    std::string bytes(kLargestPacket + kPeriod, '\0');
    for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = static_cast<char>(at);
    return bytes;
  }();
  return std::string_view(kBytes).substr(sequence % kPeriod, size);
}

// All that is known of one pair of ends.
struct Line final : User {
  bool take(std::string_view bytes) override {
    const uint8_t choice = input->byte();
    if (choice == 1) return false;
    if (choice == 2) throw std::bad_alloc();
    KEEL_ASSERT(!bytes.empty() && bytes == stream(next_byte.value_or(bytes[0]), bytes.size()));
    next_byte = static_cast<uint8_t>(bytes.back() + 1);
    unread += bytes.size();
    if (choice > 200) act();
    return true;
  }
  void changed() override {
    if (input->byte() > 200) act();
  }

  void begin(Connection& opened) {
    connection = &opened;
    next_byte.reset();
    unread = 0;
    written_to = opened.status().next_sequence;
  }

  void act() {
    if (connection == nullptr) return;
    switch (input->byte() % 8) {
      case 0:
        return connection->note_read(std::exchange(unread, 0));
      case 1:
        return connection->shut_down();
      case 2:
        return connection->set_options(
            {input->flag(), input->flag() ? std::optional(KeepAlive{1s, 1s, 2}) : std::nullopt});
      case 3:
        return input->flag() ? std::exchange(connection, nullptr)->close()
                             : std::exchange(connection, nullptr)->abort();
      default:
        written_to += connection->write(stream(written_to, input->number() % kLargestPacket));
    }
  }

  Input* input = nullptr;
  Ends ends;
  Connection* connection = nullptr;
  std::optional<uint8_t> next_byte;
  size_t unread = 0;
  uint32_t written_to = 0;
  Segment latest;         // That the stack sent.
  uint32_t acked_to = 0;  // The peer's latest, or else the stack's first number.
};

class Trial final : Listener {
 public:
  explicit Trial(std::string_view bytes) : input_(bytes) {
    for (uint16_t index = 0; index < kPorts; ++index) {
      lines_.at(index).input = &input_;
      lines_.at(index).ends = {{1, static_cast<uint16_t>(1 + index)}, {2, 2}};
    }
  }

  void run() {
    const Settings settings{.mtu = input_.one_of<size_t>({576, 1500, kLargestPacket}),
                            .send_buffer = input_.one_of<size_t>({MiB, 2000}),
                            .receive_buffer = input_.one_of<size_t>({MiB, 2000, 1}),
                            .budget = input_.one_of<size_t>({MiB, 5000, 0}),
                            .most_connections = input_.one_of<size_t>({9, 1}),
                            .most_handshakes = 1,
                            .most_time_waits = input_.one_of<size_t>({9, 0}),
                            .tries = input_.one_of({15, 2}),
                            .memory = &memory_};
    const bool winds_up = !input_.flag();  // Or else the stack is destroyed as it stands.
    {
      Stack stack(settings, this);
      memory_.refuses = [this] { return is_scarce_ && input_.flag(); };
      while (!input_.empty()) step(stack, settings);
      if (winds_up) wind_up(stack, settings);
    }
    KEEL_ASSERT(memory_.in_use == 0);
  }

 private:
  Answer consider(const Ends&) override {
    return input_.one_of({Answer::admit, Answer::admit, Answer::refuse});
  }
  User* accept(Connection& connection) override {
    Line& line = lines_.at((connection.status().ends.local.port - 1) % kPorts);
    if (input_.byte() == 1) throw std::bad_alloc();
    if (line.connection != nullptr) std::exchange(line.connection, nullptr)->abort();
    line.begin(connection);
    line.changed();
    return line.connection == nullptr ? nullptr : &line;
  }

  void step(Stack& stack, const Settings& settings) {
    const uint8_t choice = input_.byte();
    Line& line = lines_.at(choice / 128);
    switch (choice % 16) {
      case 0:
        if (line.connection != nullptr) return;
        if (const auto connection = stack.connect(line.ends, line, now_)) line.begin(**connection);
        return;
      case 1:
        return stack.receive(input_.take(input_.byte()), now_);
      case 2:
        return stack.receive(
            build({3, input_.one_of<uint8_t>({4, 3, 1}), static_cast<uint16_t>(input_.number()),
                   line.ends.local, line.ends.remote, line.acked_to + input_.number()}),
            now_);
      case 3:
        now_ += input_.one_of<Duration>({1us, 1ms, 30ms, 1s, 11min, 25 * 24h});
        return;
      case 4:
        if (stack.deadline() != Time::max()) now_ = std::max(now_, stack.deadline());
        return drain(stack, settings);
      case 5:
        if (const uint8_t which = input_.byte(); which < 200) {
          is_scarce_ = which % 2 == 1;
        } else {
          which < 250 ? stack.resume(now_) : stack.abort_all();
        }
        return;
      case 6:
        stack.next_packet(now_);  // A link that takes only one.
        return;
      case 7:
      case 8:
        return drain(stack, settings);
      case 9:
      case 10:
        return line.act();
      default:
        return stack.receive(forge(line), now_);
    }
  }

  std::string forge(Line& line) {
    const uint8_t options = input_.byte();
    Segment segment{.source = line.ends.remote,
                    .destination = line.ends.local,
                    .sequence = line.latest.acknowledgment + input_.number(),
                    .acknowledgment = (options & 1) != 0 ? line.acked_to += input_.number()
                                                         : line.latest.sequence + line.latest.length(),
                    .flags = input_.one_of<uint8_t>(
                        {kAck, kAck, kAck, kAck, kAck | kFin, kSyn, kSyn | kAck, kRst, kRst | kAck, kFin}),
                    .window = static_cast<uint16_t>(~input_.number())};
    if ((options & 2) == 0) {
      const Timestamps seen = line.latest.timestamps.value_or(Timestamps{});
      segment.timestamps = {seen.echo + input_.number(), seen.value - input_.number()};
    }
    if (segment.has(kSyn)) {
      if ((options & 4) != 0) segment.mss = ~input_.number();
      if ((options & 8) != 0) segment.window_scale = input_.byte() % 20;
      segment.sack_permitted = (options & 16) == 0;
    }
    for (int count = segment.has(kSyn) ? 0 : options / 64; count > 0; --count) {
      const uint32_t begin = segment.acknowledgment + input_.number();
      segment.sacks.push_back({begin, begin + input_.number()});
    }
    segment.payload = stream(segment.sequence + (segment.has(kSyn) ? 1 : 0), input_.number() % 65'000);
    std::string packet = Packet(segment).bytes();
    // The options' parser is behind the checksum.
    std::string damaged = packet.substr(0, 32) + std::string(input_.take((options & 32) != 0 ? 48 : 0));
    parse(damaged + packet.substr(std::min(damaged.size(), packet.size())), Verify::headers);
    return packet;
  }

  void drain(Stack& stack, const Settings& settings) {
    for (int count = 0; const auto packet = stack.next_packet(now_); ++count) {
      KEEL_ASSERT(count < 100'000 && packet->size() <= settings.mtu);
      const std::string bytes = packet->bytes();
      Segment segment = std::get<Segment>(parse(bytes));
      KEEL_ASSERT(segment.payload == stream(segment.sequence, segment.payload.size()));
      if (segment.has(kRst)) continue;
      Line& line = lines_.at((segment.source.port - 1) % kPorts);
      if (segment.has(kSyn)) line.acked_to = segment.sequence + 1;
      segment.payload = stream(segment.sequence, segment.payload.size());
      line.latest = segment;
    }
    KEEL_ASSERT(stack.deadline() > now_);
    size_t unacknowledged = 0;
    for (const Status& row : stack.table()) unacknowledged += row.unacknowledged;
    KEEL_ASSERT(unacknowledged == stack.totals().unacknowledged);
  }

  // With no user and a silent peer, every connection must end by itself.
  void wind_up(Stack& stack, const Settings& settings) {
    for (Line& line : lines_)
      if (line.connection != nullptr) std::exchange(line.connection, nullptr)->close();
    for (int count = 0; stack.deadline() != Time::max(); ++count) {
      KEEL_ASSERT(count < 1000);
      now_ = std::max(now_, stack.deadline());
      drain(stack, settings);
    }
    const Totals& totals = stack.totals();
    KEEL_ASSERT(totals.connections + totals.unacknowledged_fins + totals.unread + totals.buffered == 0);
  }

  Input input_;
  ScarceMemory memory_;
  std::array<Line, kPorts> lines_;
  Time now_{1h};
  bool is_scarce_ = false;
};

}  // namespace
}  // namespace keel::tcp

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  keel::tcp::Trial({reinterpret_cast<const char*>(data), size}).run();
  return 0;
}
