#pragma once

#include "bench/history.h"

namespace keel::bench {

// What the clients of one VM know and have seen.
struct VmRoute {
  std::string name;
  std::string primary;
  Names members;
  bool is_service = false;
  std::string hostname;  // Empty unless its instructions come through the gateway.
  uint64_t refused_as_busy = 0;
  std::vector<std::string> wrong_answers;

  void note_wrong(std::string what) {
    constexpr size_t kMost = 100;
    if (wrong_answers.size() < kMost) wrong_answers.push_back(std::move(what));
  }
};

// Gets requests to one VM, whatever fails. It lives on one thread.
class Courier {
 public:
  virtual ~Courier() = default;

  // `done` fails only if the request is refused for good.
  virtual void submit(std::string body, Callback<std::string> done) = 0;
  // From the oldest unanswered request to the next. An inbox remembers only so many.
  virtual uint64_t span() const = 0;
  virtual bool has_credit() const = 0;
};

}  // namespace keel::bench
