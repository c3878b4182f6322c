// Orders one replica's work. Logging and work on the images each keep their own order and do not wait for
// each other, so applying is off the commit path.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>

namespace keel::storage {

// For the core thread.
class Sequencer {
 public:
  enum class Kind : uint8_t {
    log,      // Several may be under way; the log keeps their order.
    images,   // One at a time.
    at_once,  // In line with `images`, but over when its start returns.
    alone,    // After all that came before it, and before all that comes after.
  };
  using Start = std::function<void()>;  // Must lead to `finished`, but not from inside itself.

  void add(Kind kind, Start start) {
    reserve(kind) = std::move(start);
    advance();
  }

  // Keeps a place for a step that is not ready. Set the result, then call `advance`.
  Start& reserve(Kind kind) { return arrived_.emplace_back(Step{kind}).start; }
  void advance();
  void finished(Kind kind);

  bool idle() const { return arrived_.empty() && !busy(); }

 private:
  struct Step {
    Kind kind;
    Start start;
  };

  void start_on_images();
  bool busy() const { return alone_ || logging_ > 0 || !on_images_.empty(); }

  std::deque<Step> arrived_;
  std::deque<Step> on_images_;  // The first is under way.
  size_t logging_ = 0;
  bool alone_ = false;
};

}  // namespace keel::storage
