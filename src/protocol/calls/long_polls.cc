#include "protocol/calls/long_polls.h"

#include <algorithm>

#include "base/hash.h"

namespace keel {
namespace {

constexpr size_t kMostPaths = 64;

// A poll's query often has a cursor.
uint64_t path_of(const std::string& outlet, std::string_view request) {
  return hash64(request.substr(0, request.find_first_of("?\n")), hash64(outlet));
}

}  // namespace

void LongPolls::note_answer(const std::string& outlet, std::string_view request, Duration took,
                            uint64_t outputs) {
  const uint64_t path = path_of(outlet, request);
  std::erase_if(latest_, [path](const LateAnswer& each) { return each.path == path; });
  if (took > kCallOverdue) latest_.push_back({path, took, outputs});
  if (latest_.size() > kMostPaths) latest_.pop_front();
}

Duration LongPolls::expected_wait(const std::string& outlet, std::string_view request,
                                  uint64_t outputs) const {
  const auto last = std::ranges::find(latest_, path_of(outlet, request), &LateAnswer::path);
  return last != latest_.end() && last->outputs == outputs ? last->took : Duration{};
}

}  // namespace keel
