#pragma once

#include <keel/guest.h>
#include <sys/mman.h>
#include <sys/random.h>

#include <cstdio>
#include <cstdlib>

#include "load/devices.h"

namespace keel::load {

// The guest asks for nothing that can fail, so a failure is Keel's, and the bench reports the exit.
inline int64_t must(int64_t result, const char* call) {
  if (result >= 0) return result;
  std::fprintf(stderr, "%s failed with %ld\n", call, result);
  std::exit(1);
}

class VmDevices : public Devices {
 public:
  int64_t now() override { return keel_now(); }

  uint64_t fresh_number() override {
    uint64_t number = 0;
    must(getrandom(&number, sizeof number, 0), "getrandom");
    return number;
  }

  uint64_t memory_size() override { return keel_memory_size(); }
  uint64_t memory_free() override { return keel_memory_free(); }

  char* allocate(size_t pages) override {
    void* start = mmap(nullptr, pages * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    must(start == MAP_FAILED ? -errno : 0, "mmap");
    return static_cast<char*>(start);
  }

  uint64_t disk_blocks() override { return keel_disk_blocks(); }
  void read(uint64_t block, char* buffer, size_t blocks) override {
    must(keel_disk_read(block, buffer, blocks), "keel_disk_read");
  }
  void write(uint64_t block, const char* buffer, size_t blocks) override {
    must(keel_disk_write(block, buffer, blocks), "keel_disk_write");
  }
  void flush() override { must(keel_disk_flush(), "keel_disk_flush"); }

  uint64_t swap(std::string_view key, std::optional<std::string_view> expected,
                std::string_view value) override {
    return must(keel_swap(key.data(), key.size(), expected ? expected->data() : nullptr,
                          expected ? expected->size() : 0, value.data(), value.size()),
                "keel_swap");
  }
  uint64_t pay(std::string_view, std::string_view, std::string_view) override {
    return must(-ENODEV, "a call");
  }
  void reply(uint64_t ticket, std::string_view body) override {
    must(keel_reply(ticket, body.data(), body.size()), "keel_reply");
  }
};

}  // namespace keel::load
