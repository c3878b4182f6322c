// The load guest on devices that a test can reach into.
#pragma once

#include <map>
#include <vector>

#include "base/codec.h"
#include "load/load_guest.h"

namespace keel::load {

class FakeVm final : public Devices {
 public:
  struct Swap {
    std::string key;
    std::optional<std::string> expected;
    std::string value;
  };

  FakeVm(size_t memory_mib, size_t disk_mib) : memory(memory_mib * MiB), disk(disk_mib * MiB) {}

  // Returns the request's ticket.
  uint64_t request(Order order) {
    guest.on_request(++tickets_,
                     encode(Request{.now = static_cast<double>(clock) * 1e-9, .order = std::move(order)}));
    return tickets_;
  }

  template <class Answer>
  Answer answer(uint64_t ticket) {
    return decode<Answer>(Bytes(replies.at(ticket))).value();
  }

  template <class Answer>
  Answer ask(Order order) {
    return answer<Answer>(request(std::move(order)));
  }

  // Returns how often the guest woke.
  size_t run_until(double seconds) {
    size_t wakes = 0;
    for (const int64_t end = std::llround(seconds * 1e9); guest.wake_at() <= end; guest.work()) {
      wakes += guest.wake_at() > clock ? 1 : 0;
      clock = std::max(clock, guest.wake_at());
    }
    clock = std::llround(seconds * 1e9);
    return wakes;
  }

  int64_t now() override { return clock; }
  uint64_t fresh_number() override { return entropy.next(); }
  uint64_t memory_size() override { return memory.size(); }
  uint64_t memory_free() override { return memory.size() - used_; }
  char* allocate(size_t pages) override {
    KEEL_ASSERT(pages * kPage <= memory_free());
    data_start = std::exchange(used_, used_ + pages * kPage);
    return &memory[data_start];
  }
  uint64_t disk_blocks() override { return disk.size() / kPage; }
  void read(uint64_t block, char* buffer, size_t blocks) override {
    KEEL_ASSERT(block + blocks <= disk_blocks());
    std::copy_n(&disk[block * kPage], blocks * kPage, buffer);
    blocks_read += blocks;
  }
  void write(uint64_t block, const char* buffer, size_t blocks) override {
    KEEL_ASSERT(block + blocks <= disk_blocks());
    std::copy_n(buffer, blocks * kPage, &disk[block * kPage]);
    for (size_t i = 0; i < blocks; ++i) written.push_back(block + i);
  }
  void flush() override { ++flushes; }
  uint64_t swap(std::string_view key, std::optional<std::string_view> expected,
                std::string_view value) override {
    swaps.push_back({std::string(key), std::optional<std::string>(expected), std::string(value)});
    return swaps.size();
  }
  uint64_t pay(std::string_view, std::string_view key, std::string_view body) override {
    return swap(key, std::nullopt, body);
  }
  void reply(uint64_t ticket, std::string_view body) override { replies[ticket] = body; }

  std::vector<char> memory;
  std::vector<char> disk;
  size_t data_start = 0;  // The guest's tables are before this, and the pages that it touches from here on.
  int64_t clock = 0;
  Random entropy{1};
  std::vector<uint64_t> written;
  size_t blocks_read = 0;
  size_t flushes = 0;
  std::vector<Swap> swaps;
  std::map<uint64_t, std::string> replies;
  LoadGuest guest{*this};

 private:
  size_t used_ = 0;
  uint64_t tickets_ = 0;
};

}  // namespace keel::load
