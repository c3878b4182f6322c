#include "tcp/connection.h"

namespace keel::tcp {

std::string_view to_string(State state) {
  static constexpr std::array kNames{"syn-sent",   "syn-received", "established", "fin-wait-1", "fin-wait-2",
                                     "close-wait", "closing",      "last-ack",    "time-wait",  "closed"};
  static_assert(kNames.size() == static_cast<size_t>(State::closed) + 1);
  return kNames[static_cast<size_t>(state)];
}

std::string_view to_string(Failure failure) {
  static constexpr std::array kNames{"refused",
                                     "unreachable",
                                     "reset by the peer",
                                     "timed out",
                                     "aborted",
                                     "behind what it had sent",
                                     "its address and port are in use",
                                     "no room for another connection"};
  static_assert(kNames.size() == static_cast<size_t>(Failure::no_room) + 1);
  return kNames[static_cast<size_t>(failure)];
}

}  // namespace keel::tcp
