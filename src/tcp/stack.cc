#include "tcp/stack.h"

#include <map>
#include <utility>

#include "base/result.h"
#include "tcp/control_block.h"
#include "tcp/keyed_hash.h"

namespace keel::tcp {
namespace {

constexpr uint16_t kFirstFreePort = 32'768;  // Linux's range.
constexpr uint16_t kFreePorts = 28'232;
constexpr int kPortTries = 256;
constexpr Duration kFloodLasts = 20s;
constexpr Duration kSequenceTick = 4us;  // RFC 6528.

// Keeps the secret's uses apart.
enum class Purpose : uint8_t { numbers, first_port, other_port };

// Nothing may answer a broadcast or a multicast (RFC 9293, 3.9.2.3).
bool is_unicast(Endpoint end) {
  return end.port != 0 && end.address != 0 && end.address >> 28 != 0xe && end.address != UINT32_MAX;
}

}  // namespace

// Finds each packet's connection, takes connections in turn, and keeps them within their limits.
class Stack::Engine {
 public:
  Engine(const Settings& settings, Listener* listener)
      : commons_{settings}, listener_(listener), by_ends_(settings.memory), timetable_(settings.memory) {
    KEEL_ASSERT(settings.mtu >= kLeastMtu && settings.mtu <= kLargestPacket);
    KEEL_ASSERT(settings.send_buffer > 0 && settings.send_buffer <= GiB);
    KEEL_ASSERT(settings.receive_buffer > 0 && settings.most_handshakes > 0);
  }
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;

  ~Engine() {
    stirred_.clear();
    handshakes_.clear();
    time_wait_.clear();
    for (ControlBlock* block : timetable_.blocks())
      if (block != nullptr) allocator().delete_object(block);
  }

  tl::expected<Connection*, Failure> connect(Ends ends, User& user, Time now) {
    const Entry entry(*this);
    if (ends.local.port == 0 ? !choose_port(ends, now) : !is_free(ends, now))
      return tl::unexpected(Failure::ends_in_use);
    if (!is_unicast(ends.remote) || !is_unicast(ends.local)) return tl::unexpected(Failure::unreachable);
    ControlBlock* block = add(ends, now);
    if (block == nullptr) return tl::unexpected(Failure::no_room);
    block->give_to(user);
    follow(*block);
    return block;
  }

  void receive(std::string_view packet, Time now) {
    const Entry entry(*this);
    const Parsed parsed = parse(packet);
    if (const auto* segment = std::get_if<Segment>(&parsed)) return take(*segment, now);
    if (const auto* error = std::get_if<Unreachable>(&parsed)) {
      if (ControlBlock* block = find({error->source, error->destination})) {
        block->take(*error, now);
        follow(*block);
      }
      return;
    }
    ++commons_.totals.unusable_packets;
  }

  std::optional<Packet> next_packet(Time now) {
    const Entry entry(*this);
    if (!resets_.empty()) return take_reset();
    while (timetable_.earliest() <= now) timetable_.take_earliest().stir();
    while (!stirred_.empty()) {
      ControlBlock& block = stirred_.front();
      block.run_timers(now);
      block.tell_user();
      stirred_.pop_front();
      if (std::optional<Packet> packet = block.next_packet(now)) {
        block.stir();
        return packet;
      }
      shelve(block);
      timetable_.set(block.slot, block.deadline());
      if (block.is_silent() && !block.has_user()) destroy(block);
    }
    return std::nullopt;
  }

  Time deadline() const { return resets_.empty() && stirred_.empty() ? timetable_.earliest() : kLongAgo; }
  const Totals& totals() const { return commons_.totals; }
  std::pmr::polymorphic_allocator<> allocator() const { return commons_.settings.memory; }

  template <class Action>
  void for_each(Action action) {
    const Entry entry(*this);
    for (ControlBlock* block : timetable_.blocks()) {
      if (block == nullptr) continue;
      action(*block);
      follow(*block);
    }
  }

  std::vector<Status> table() const {
    std::vector<Status> rows;
    rows.reserve(by_ends_.size());
    for (const auto& [ends, block] : by_ends_)
      if (block->state() != State::closed) rows.push_back(block->status());
    return rows;
  }

 private:
  using Shelf = ControlBlock::Shelf;

  // Checks that no callback calls the stack.
  struct Entry {
    explicit Entry(Engine& engine) : entered(engine.entered_) { KEEL_ASSERT(!std::exchange(entered, true)); }
    ~Entry() { entered = false; }
    bool& entered;
  };

  // The answer to a segment that no connection wants.
  struct Reset {
    Ends ends;
    uint32_t sequence = 0;
    uint32_t acknowledgment = 0;
    uint8_t flags = 0;
  };

  ControlBlock* find(const Ends& ends) const {
    const auto found = by_ends_.find(ends);
    return found == by_ends_.end() ? nullptr : found->second;
  }

  uint64_t hash(const Ends& ends, Purpose purpose, uint16_t count = 0) const {
    const auto word = [](Endpoint end, uint64_t more) {
      return more << 48 | uint64_t{end.port} << 32 | end.address;
    };
    return keyed_hash(commons_.settings.secret, word(ends.local, static_cast<uint64_t>(purpose)),
                      word(ends.remote, count));
  }

  bool is_free(const Ends& ends, Time now) const {
    const ControlBlock* block = find(ends);
    return block == nullptr || block->yields_to_outgoing(now);
  }

  // In turn from a secret start, so that a port comes round as late as it can (RFC 6056, 3.3.3). If that one
  // is taken its neighbours probably are too, so further tries are scattered.
  bool choose_port(Ends& ends, Time now) {
    const Ends asked = ends;
    for (int tries = 0; tries < kPortTries; ++tries) {
      const uint64_t pick = tries == 0 ? (hash(asked, Purpose::first_port) >> 1) + ports_chosen_++
                                       : hash(asked, Purpose::other_port, ports_scattered_++);
      ends.local.port = kFirstFreePort + pick % kFreePorts;
      if (is_free(ends, now)) return true;
    }
    return false;
  }

  void take(const Segment& segment, Time now) {
    const Ends ends{segment.destination, segment.source};
    if (!is_unicast(ends.local) || !is_unicast(ends.remote)) {
      ++commons_.totals.unusable_packets;
      return;
    }
    ControlBlock* block = find(ends);
    if (segment.opens() && (block == nullptr || block->yields_to(segment)))
      return take_syn(ends, segment, now);
    if (block == nullptr) return answer_with_reset(segment);
    if (block->take(segment, listener_, now) == ControlBlock::Verdict::answer_with_reset)
      answer_with_reset(segment);
    follow(*block);
  }

  // An evicted peer may be connected already, while one that is ignored only asks again. But the handshakes
  // of a flood never end. So once one has gone unanswered, each newcomer takes the place of the oldest.
  bool make_room_for_handshake(const Ends& ends, Time now) {
    if (handshakes_.size() < commons_.settings.most_handshakes ||
        handshakes_.size() < listener_->room_for_handshakes(ends))
      return true;
    if (handshakes_.front().is_unanswered()) flood_ends_ = now + kFloodLasts;
    if (now >= flood_ends_) return false;
    evict(handshakes_.front());
    return true;
  }

  // SYN cookies would need no place, but then a replayed ACK could open a finished connection again, and
  // repeat its request.
  void take_syn(const Ends& ends, const Segment& syn, Time now) {
    const auto answer = listener_ == nullptr ? Listener::Answer::refuse : listener_->consider(ends);
    if (answer == Listener::Answer::refuse) answer_with_reset(syn);
    if (answer != Listener::Answer::admit || !make_room_for_handshake(ends, now)) return;
    if (ControlBlock* block = add(ends, now)) {
      block->answer(syn, now);
      follow(*block);
    }
  }

  // When too many wait, the rest are dropped. Their causes will come again.
  void answer_with_reset(const Segment& segment) {
    if (segment.has(kRst) || resets_.size() == resets_.capacity()) return;
    const Segment reset = reset_for(segment);
    resets_.push_back({{reset.source, reset.destination}, reset.sequence, reset.acknowledgment, reset.flags});
  }

  Packet take_reset() {
    const Reset reset = resets_.back();
    resets_.pop_back();
    return Packet(
        Segment{reset.ends.local, reset.ends.remote, reset.sequence, reset.acknowledgment, reset.flags});
  }

  // It takes the place of any connection with the same ends. Null if there is no room or no memory.
  ControlBlock* add(const Ends& ends, Time now) {
    const uint64_t numbers = hash(ends, Purpose::numbers);
    ControlBlock::Origin origin{
        .ends = ends,
        .initial_sequence = static_cast<uint32_t>(numbers + now.time_since_epoch() / kSequenceTick),
        .stamp_offset = static_cast<uint32_t>(numbers >> 32)};
    if (ControlBlock* earlier = find(ends)) {
      origin.initial_sequence = earlier->successors_sequence();
      evict(*earlier);
    }
    if (time_wait_.size() > commons_.settings.most_time_waits) evict(time_wait_.front());
    if (by_ends_.size() >= commons_.settings.most_connections) {
      if (time_wait_.empty() && handshakes_.empty()) return nullptr;
      evict(time_wait_.empty() ? handshakes_.front() : time_wait_.front());
    }
    ControlBlock* block = nullptr;
    try {
      block = allocator().new_object<ControlBlock>(commons_, stirred_, origin, now);
      by_ends_.emplace(ends, block);
      block->slot = timetable_.add(*block);
    } catch (const std::bad_alloc&) {
      by_ends_.erase(ends);
      if (block != nullptr) allocator().delete_object(block);
      ++commons_.totals.dropped_for_memory;
      return nullptr;
    }
    ++commons_.totals.connections;
    return block;
  }

  // Its memory is freed at once, since a flood may come with no `next_packet` between its packets.
  void evict(ControlBlock& block) {
    commons_.totals.evicted_handshakes += block.is_incoming_handshake() ? 1 : 0;
    block.evict();
    follow(block);
  }

  // After anything has happened to a connection. That may be the end of it.
  void follow(ControlBlock& block) {
    shelve(block);
    block.tell_user();
    if (block.is_silent() && !block.has_user()) return destroy(block);
    block.stir();
  }

  static Shelf shelf_for(const ControlBlock& block) {
    if (block.is_silent()) return Shelf::gone;
    if (block.is_incoming_handshake()) return Shelf::handshakes;
    return block.state() == State::time_wait ? Shelf::time_wait : Shelf::in_use;
  }

  BlockList<Expendable>* list_of(Shelf shelf) {
    return shelf == Shelf::handshakes ? &handshakes_ : shelf == Shelf::time_wait ? &time_wait_ : nullptr;
  }

  void shelve(ControlBlock& block) {
    const Shelf shelf = shelf_for(block);
    if (shelf == block.shelf) return;
    if (auto* list = list_of(std::exchange(block.shelf, shelf))) list->erase(list->iterator_to(block));
    if (auto* list = list_of(shelf)) list->push_back(block);
    if (shelf != Shelf::gone) return;
    by_ends_.erase(block.ends());
    --commons_.totals.connections;
    if (listener_ == nullptr) return;
    if (const std::optional<size_t> bytes = block.loss()) listener_->lost(block.ends(), *bytes);
    listener_->gone(block.ends());
  }

  void destroy(ControlBlock& block) {
    KEEL_ASSERT(block.shelf == Shelf::gone);
    if (block.Hook<Stirred>::is_linked()) stirred_.erase(stirred_.iterator_to(block));
    timetable_.remove(block.slot);
    allocator().delete_object(&block);
  }

  Commons commons_;
  Listener* const listener_;
  // A tree, which no peer can make slow, and which never stops to rehash.
  std::pmr::map<Ends, ControlBlock*> by_ends_;
  Timetable timetable_;
  BlockList<Stirred> stirred_;
  BlockList<Expendable> handshakes_;  // Both have the oldest first.
  BlockList<Expendable> time_wait_;
  Time flood_ends_ = kLongAgo;
  uint64_t ports_chosen_ = 0;
  uint16_t ports_scattered_ = 0;
  bool entered_ = false;
  boost::container::static_vector<Reset, 64> resets_;
};

Stack::Stack(const Settings& settings, Listener* listener)
    : engine_(std::pmr::polymorphic_allocator<>(settings.memory).new_object<Engine>(settings, listener)) {}

Stack::~Stack() { engine_->allocator().delete_object(engine_); }

tl::expected<Connection*, Failure> Stack::connect(Ends ends, User& user, Time now) {
  return engine_->connect(ends, user, now);
}

void Stack::receive(std::string_view packet, Time now) { engine_->receive(packet, now); }
std::optional<Packet> Stack::next_packet(Time now) { return engine_->next_packet(now); }
Time Stack::deadline() const { return engine_->deadline(); }
const Totals& Stack::totals() const { return engine_->totals(); }
std::vector<Status> Stack::table() const { return engine_->table(); }

void Stack::resume(Time now) {
  engine_->for_each([now](ControlBlock& block) { block.resume(now); });
}

void Stack::excuse_silence(Time now) {
  engine_->for_each([now](ControlBlock& block) { block.excuse_silence(now); });
}

void Stack::abort_unacknowledged() {
  engine_->for_each([](ControlBlock& block) {
    if (!block.all_acknowledged()) block.fail_with_reset(Failure::aborted);
  });
}

void Stack::abort_all() {
  engine_->for_each([](ControlBlock& block) { block.fail_with_reset(Failure::aborted); });
}

}  // namespace keel::tcp
