#include "sim/counters.h"

#include <algorithm>
#include <functional>

#include "sim/describe.h"

namespace keel::sim {
namespace {

template <size_t N>
void add_each(std::array<uint64_t, N>& sums, const std::array<uint64_t, N>& more) {
  std::ranges::transform(sums, more, sums.begin(), std::plus());
}

template <size_t N, class Name>
std::string section(std::string_view title, const std::array<uint64_t, N>& counts, Name name) {
  constexpr size_t kColumns = 3;
  std::string text(title);
  for (size_t i = 0; i < N; ++i) {
    text += fmt::format("{}  {:<30}{:>12}", i % kColumns == 0 ? "\n" : "  ", name(i), counts[i]);
  }
  return text + "\n";
}

template <class Enum>
const char* enumerator(size_t index) {
  return boost::describe::enum_to_string(static_cast<Enum>(index), "?");
}

}  // namespace

void Counters::add(const Counters& other) {
  add_each(faults, other.faults);
  add_each(sights, other.sights);
  add_each(events, other.events);
  add_each(messages, other.messages);
  simulated += other.simulated;
  worst_outage = std::max(worst_outage, other.worst_outage);
}

std::string Counters::table() const {
  return section("Faults and operations", faults, enumerator<Fault>) +
         section("Seen by the world", sights, enumerator<Sight>) +
         section("Protocol events", events, enumerator<EventKind>) +
         section("Messages", messages, message_name);
}

}  // namespace keel::sim
