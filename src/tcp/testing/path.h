// One direction of a bad network.
#pragma once

#include <map>
#include <random>

#include "base/time.h"
#include "tcp/packet.h"

namespace keel::tcp {

class Chance {
 public:
  explicit Chance(uint64_t seed) : engine_(seed) {}

  // These use no distribution of the library's, so that a seed means the same everywhere.
  uint64_t below(uint64_t limit) { return engine_() % limit; }
  bool percent(double share) { return static_cast<double>(below(1'000'000)) < share * 10'000; }
  Duration up_to(Duration longest) { return Duration(below(longest.count() + 1)); }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  std::string bytes(size_t count) {
    std::string all(count, '\0');
    for (char& byte : all) byte = static_cast<char>(engine_());
    return all;
  }

 private:
  std::mt19937_64 engine_;
};

struct Troubles {
  Duration delay{};
  double loss = 0;  // These four are in percent.
  double repeats = 0;
  double reordering = 0;
  double damage = 0;
  Duration detour = 3ms;  // The most by which a reordered or repeated packet is late.
  // As if the sender lacked these options.
  bool hides_sack = false;
  bool hides_timestamps = false;
  bool hides_scale = false;
};

// What a router answers, if the segment does not fit.
inline std::optional<std::string> too_large(std::string_view packet, uint16_t mtu) {
  if (packet.size() <= mtu) return std::nullopt;
  const auto segment = std::get<Segment>(parse(packet));
  return build({segment.destination.address, Unreachable::kTooLarge, mtu, segment.source, segment.destination,
                segment.sequence});
}

class Path {
 public:
  Path(const Troubles& troubles, Chance& chance) : troubles_(troubles), chance_(chance) {}

  void send(std::string packet, Time now) {
    if (chance_.percent(troubles_.loss)) return;
    if (Parsed parsed = parse(packet, Verify::headers); auto* syn = std::get_if<Segment>(&parsed)) {
      if (syn->has(kSyn)) packet = without_hidden_options(*syn);
    }
    if (chance_.percent(troubles_.damage)) packet[chance_.below(packet.size())] ^= 0x10;
    const Time due = now + troubles_.delay;
    if (chance_.percent(troubles_.repeats)) packets_.emplace(due + chance_.up_to(troubles_.detour), packet);
    const bool is_late = chance_.percent(troubles_.reordering);
    packets_.emplace(is_late ? due + chance_.up_to(troubles_.detour) : due, std::move(packet));
  }

  Time next_arrival() const { return packets_.empty() ? Time::max() : packets_.begin()->first; }
  std::string take() { return std::move(packets_.extract(packets_.begin()).mapped()); }

 private:
  std::string without_hidden_options(Segment syn) const {
    if (troubles_.hides_sack) syn.sack_permitted = false;
    if (troubles_.hides_timestamps) syn.timestamps.reset();
    if (troubles_.hides_scale) syn.window_scale.reset();
    return Packet(syn).bytes();
  }

  Troubles troubles_;
  Chance& chance_;
  std::multimap<Time, std::string> packets_;
};

}  // namespace keel::tcp
