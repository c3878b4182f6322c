// Nothing shows what a program will do with a request. But requests that get stuck in one way tend to have
// something in common, such as a path or a bank's name, and one that lacks it is likely to fare better.
// This only chooses among requests that wait, so a wrong guess loses nothing.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

namespace keel {

// Sorted hashes of the runs of letters and digits near a request's start.
using RequestWords = std::vector<uint32_t>;
RequestWords words_of(std::string_view request);

class CommonWords {
 public:
  void add(const RequestWords& request);
  bool has_any_request() const { return common_.has_value(); }
  size_t missing_from(const RequestWords& request) const;

 private:
  std::optional<RequestWords> common_;
};

}  // namespace keel
