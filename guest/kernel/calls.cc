#include "kernel/calls.h"

#include <new>
#include <set>

#include "kernel/processes.h"

namespace keel::kernel {
namespace {

// Zeros from the start, so the order in which files add to it does not matter.
constinit std::array<Handler, 512> table{};

// Any argument may point to a path that the runner is to show, or to a result.
int64_t pass_to_runner(const vm::SystemCall& call) {
  for (const uint64_t argument : call.arguments) {
    if (current_process().memory) current_process().memory->bring_in(argument, kPageSize, PROT_WRITE);
  }
  return call_runner(vm::KernelCall::forward, &call);
}

}  // namespace

Calls::Calls(std::initializer_list<std::pair<size_t, Handler>> handlers) {
  for (const auto& [number, handler] : handlers) {
    if (std::exchange(table.at(number), handler) != nullptr) std::abort();
  }
}

void replace_calls(std::initializer_list<std::pair<size_t, Handler>> handlers) {
  for (const auto& [number, handler] : handlers) table.at(number) = handler;
}

int64_t dispatch(const vm::SystemCall& call) {
  const Handler handler = call.number < table.size() ? table[call.number] : nullptr;
  try {
    return handler != nullptr ? handler(call) : pass_to_runner(call);
  } catch (const Failure& failure) {
    return -failure.error;
  } catch (const std::bad_alloc&) {
    return -ENOMEM;
  }
}

int64_t refuse(std::string_view what, int error) {
  constexpr size_t kRemembered = 256;
  static std::set<std::string, std::less<>> shown;
  if (shown.size() == kRemembered) shown.clear();
  if (shown.emplace(what).second) note("refused " + std::string(what) + ": not available to guests");
  return -error;
}

}  // namespace keel::kernel
