// Packets travel in batches: between a guest and its device, between hosts, and through tunnels. All have
// this one format, so that a batch which passes whole is never copied. Each record follows its size, in two
// bytes with the low one first.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace keel::network {

inline constexpr size_t kRecordHead = 2;
inline constexpr size_t kLargestRecord = UINT16_MAX;

inline void write_record_head(char* head, size_t size) {
  KEEL_ASSERT(size <= kLargestRecord);
  head[0] = static_cast<char>(size);
  head[1] = static_cast<char>(size >> 8);
}

inline void add_record(std::string& batch, std::string_view record) {
  char head[kRecordHead];
  write_record_head(head, record.size());
  batch.append(head, kRecordHead).append(record);
}

// Takes the record that `rest` begins with. Nothing at the end, or if the record is cut short.
inline std::optional<std::string_view> take_record(std::string_view& rest) {
  if (rest.size() < kRecordHead) return std::nullopt;
  const size_t size = static_cast<uint8_t>(rest[0]) | static_cast<uint8_t>(rest[1]) << 8;
  if (rest.size() - kRecordHead < size) return std::nullopt;
  const std::string_view record = rest.substr(kRecordHead, size);
  rest.remove_prefix(kRecordHead + size);
  return record;
}

}  // namespace keel::network
