#include "protocol/program/text_search.h"

#include <algorithm>

namespace keel {

TextSearch::TextSearch(std::vector<std::string> values) : values_(std::move(values)) {
  std::erase(values_, "");
  std::ranges::sort(values_);
  values_.erase(std::unique(values_.begin(), values_.end()), values_.end());
  for (const std::string& value : values_) first_bytes_.set(static_cast<uint8_t>(value.front()));
  nodes_[kRoot].values_end = static_cast<uint32_t>(values_.size());
  for (uint32_t at = kRoot; at < nodes_.size(); ++at) {
    const Node parent = nodes_[at];
    nodes_[at].first_child = static_cast<uint32_t>(nodes_.size());
    for (uint32_t begin = parent.values_begin, end = begin; begin < parent.values_end; begin = end) {
      const char byte = values_[begin][parent.size];
      while (end < parent.values_end && values_[end][parent.size] == byte) ++end;
      const bool is_value = values_[begin].size() == parent.size + 1;
      const uint32_t fallback = at == kRoot ? kRoot : next(parent.fallback, byte);
      nodes_.push_back({.size = parent.size + 1,
                        .values_begin = is_value ? begin + 1 : begin,
                        .values_end = end,
                        .fallback = fallback,
                        .ending = is_value ? begin : nodes_[fallback].ending});
      last_bytes_ += byte;
      ++nodes_[at].children;
    }
  }
}

uint32_t TextSearch::next(uint32_t node, char byte) const {
  for (;; node = nodes_[node].fallback) {
    if (node == kRoot && !first_bytes_[static_cast<uint8_t>(byte)]) return kRoot;
    const Node& from = nodes_[node];
    const size_t child = std::string_view(last_bytes_).substr(from.first_child, from.children).find(byte);
    if (child != std::string_view::npos) return from.first_child + static_cast<uint32_t>(child);
  }
}

TextSearch::Tail TextSearch::scan(std::string_view text, const Found& found) const {
  if (values_.empty()) return {};
  uint32_t node = kRoot;
  for (size_t at = 0; at < text.size(); ++at) {
    node = next(node, text[at]);
    if (nodes_[node].ending != kNoValue) found(nodes_[node].ending, at + 1);
  }
  while (nodes_[node].children == 0) node = nodes_[node].fallback;
  return {nodes_[node].size, values_[nodes_[node].values_begin]};
}

}  // namespace keel
