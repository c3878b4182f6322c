// Keeps one VM's bad state from ending the daemon. That state is replicated, so it would end each heir in
// turn, with all their other VMs.
//
// Every way into a primary leads through its bulkhead: calls from the node, and callbacks from the ports. The
// first exception breaks it for good, and nothing runs behind it again.
#pragma once

#include <fmt/format.h>

#include <memory>
#include <new>
#include <optional>
#include <stdexcept>
#include <string>

namespace keel {

// Its copies are the same bulkhead. For one thread.
class Bulkhead {
 public:
  // False if `work` was not run, or did not finish. It may destroy this copy.
  template <class Work>
  bool run(const Work& work) const {
    if (*fault_) return false;
    const auto fault = fault_;
    try {
      work();
    } catch (const std::bad_alloc&) {
      throw;  // That is the host's trouble, and another may well run the VM.
    } catch (const std::exception& error) {
      if (!*fault) *fault = error.what();
    }
    return !*fault;
  }

  template <class Question>
  auto ask(const Question& question) const {
    std::optional<decltype(question())> answer;
    return run([&] { answer.emplace(question()); }) ? answer : std::nullopt;
  }

  template <class Function>
  auto guard(Function function) const {
    return [bulkhead = *this, function = std::move(function)](auto&&... args) mutable {
      bulkhead.run([&] { function(std::forward<decltype(args)>(args)...); });
    };
  }

  const std::optional<std::string>& fault() const { return *fault_; }

 private:
  std::shared_ptr<std::optional<std::string>> fault_ = std::make_shared<std::optional<std::string>>();
};

[[noreturn]] inline void vm_invariant_broken(const char* condition, const char* file, int line) {
  throw std::logic_error(fmt::format("{}:{}: invariant broken: {}", file, line, condition));
}

}  // namespace keel

// For what belongs to one VM's primary alone, and goes with it. Whatever outlasts that needs KEEL_ASSERT.
#define KEEL_ASSERT_VM(condition) \
  ((condition) ? void() : ::keel::vm_invariant_broken(#condition, __FILE__, __LINE__))
