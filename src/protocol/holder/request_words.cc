#include "protocol/holder/request_words.h"

#include <algorithm>
#include <cctype>

#include "base/hash.h"

namespace keel {

RequestWords words_of(std::string_view request) {
  constexpr size_t kMostBytes = 2048;
  const auto is_in_word = [](unsigned char c) { return std::isalnum(c) != 0; };
  request = request.substr(0, kMostBytes);
  RequestWords words;
  for (const auto* end = request.begin(); end != request.end();) {
    const auto* begin = std::find_if(end, request.end(), is_in_word);
    end = std::find_if_not(begin, request.end(), is_in_word);
    if (begin != end) words.push_back(static_cast<uint32_t>(hash64(std::string_view(begin, end))));
  }
  std::ranges::sort(words);
  words.erase(std::unique(words.begin(), words.end()), words.end());
  return words;
}

void CommonWords::add(const RequestWords& request) {
  if (!common_) common_ = request;
  std::erase_if(*common_, [&](uint32_t word) { return !std::ranges::binary_search(request, word); });
}

size_t CommonWords::missing_from(const RequestWords& request) const {
  if (!common_) return 0;
  return std::ranges::count_if(*common_,
                               [&](uint32_t word) { return !std::ranges::binary_search(request, word); });
}

}  // namespace keel
