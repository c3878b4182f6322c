// Linux reports every reset alike. So while a socket's FIN is on its way, a filter keeps bare resets from it.
// One that comes through then has an ACK, and is the peer's own abort.
#pragma once

#include <cstdint>

namespace keel::tunnel {

class ResetScreen {
 public:
  explicit ResetScreen(int socket);

  bool is_up() const { return is_up_; }
  // Linux counts other segments that it drops too.
  bool may_have_caught() const;
  // A reset that was caught then comes again, in answer to a repeated FIN or a keep-alive.
  void lower();

 private:
  int socket_;
  uint32_t dropped_before_;
  bool is_up_;
};

}  // namespace keel::tunnel
