#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace keel::load {

inline constexpr size_t kPage = 4096;  // And a disk block.

// The VM, as the load guest uses it. keel/guest.h stands behind it, except in unit tests.
class Devices {
 public:
  virtual ~Devices() = default;

  virtual int64_t now() = 0;
  virtual uint64_t fresh_number() = 0;

  virtual uint64_t memory_size() = 0;
  virtual uint64_t memory_free() = 0;
  // Zeroed pages, kept for good.
  virtual char* allocate(size_t pages) = 0;

  virtual uint64_t disk_blocks() = 0;
  virtual void read(uint64_t block, char* buffer, size_t blocks) = 0;
  virtual void write(uint64_t block, const char* buffer, size_t blocks) = 0;
  virtual void flush() = 0;

  // The swap's number.
  virtual uint64_t swap(std::string_view key, std::optional<std::string_view> expected,
                        std::string_view value) = 0;
  // A keyed call, numbered as swaps are. Only a service can make one.
  virtual uint64_t pay(std::string_view account, std::string_view key, std::string_view body) = 0;
  virtual void reply(uint64_t ticket, std::string_view body) = 0;
};

constexpr size_t pages_for(size_t bytes) { return (bytes + kPage - 1) / kPage; }

}  // namespace keel::load
