// Looks for many values in a text at once, in a time that depends only on the text's length (Aho-Corasick).
#pragma once

#include <bitset>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace keel {

class TextSearch {
 public:
  // The longest end of a text with which a longer value begins.
  struct Tail {
    size_t size = 0;
    std::string_view value;  // One such.
  };
  using Found = std::function<void(size_t place, size_t end)>;  // A place in `values`, and one in the text.

  TextSearch() = default;
  explicit TextSearch(std::vector<std::string> values);

  const std::vector<std::string>& values() const { return values_; }
  // Reports the longest value that ends at each byte, in the text's order.
  Tail scan(std::string_view text, const Found& found) const;

 private:
  static constexpr uint32_t kRoot = 0;
  static constexpr uint32_t kNoValue = UINT32_MAX;

  // For each text with which some value begins.
  struct Node {
    uint32_t size = 0;
    uint32_t values_begin = 0;  // Of the longer values that begin so.
    uint32_t values_end = 0;
    uint32_t first_child = 0;
    uint32_t children = 0;
    uint32_t fallback = kRoot;   // That of the longest shorter text with which this one ends.
    uint32_t ending = kNoValue;  // The longest value with which it ends.
  };

  uint32_t next(uint32_t node, char byte) const;

  std::vector<std::string> values_;  // Sorted, each once, and none empty.
  std::vector<Node> nodes_{Node{}};  // By size, so that each one's children lie together.
  std::string last_bytes_{'\0'};     // Of each node.
  std::bitset<256> first_bytes_;
};

}  // namespace keel
