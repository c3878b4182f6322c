#include "storage_bench/traffic.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace keel::storage {
namespace {

const char* noise(uint64_t choice) {
  static const std::string kNoise = [] {
    std::string bytes(MiB + kPageSize, '\0');
    std::ranges::generate(bytes,
                          [random = std::mt19937(1)]() mutable { return static_cast<char>(random()); });
    return bytes;
  }();
  return kNoise.data() + choice % MiB;
}

}  // namespace

void ChangeMaker::add_page(std::string& changes, Space space, uint32_t page) {
  std::array<char, kMaxPatchSize> patch;
  changes.append(patch.data(), write_page_patch(patch.data(), space, page, noise(random_())));
}

void ChangeMaker::add_range(std::string& changes, Space space, uint32_t page, size_t size) {
  std::array<char, kMaxPatchSize> patch;
  const size_t offset = random_() % (kPageSize - size);
  changes.append(patch.data(), write_range_patch(patch.data(), space, page, noise(random_()), offset, size));
}

size_t ChangeMaker::poisson(double mean) {
  return mean > 0 ? std::poisson_distribution<size_t>(mean)(random_) : 0;
}

Checkpoint ChangeMaker::small(const Traffic& traffic, double appends_per_s, CheckpointNumber number,
                              uint32_t& appended) {
  std::string guest;
  for (uint32_t page = 0; page < 3; ++page) add_range(guest, Space::memory, page * 700, 400);
  for (size_t count = poisson(traffic.scattered_patches / appends_per_s); count > 0; --count) {
    const auto size = static_cast<size_t>(traffic.largest_patch / std::pow(64, uniform()));
    add_range(guest, Space::memory, random_() % traffic.filled_pages, size);
  }
  const uint32_t blocks = traffic.sizes.disk_pages;
  uint32_t block = 0;
  for (size_t count = poisson(traffic.disk_blocks / appends_per_s); count > 0; --count) {
    if (traffic.skewed && random_() % 2 == 0) {
      add_page(guest, Space::disk, appended++ % (blocks / 8));
      continue;
    }
    if (block == 0 || random_() % 4 == 0) {
      block = traffic.skewed
                  ? blocks / 8 + static_cast<uint32_t>(blocks * 0.875 * std::pow(uniform(), 1 / 0.4))
                  : random_();
    }
    add_page(guest, Space::disk, block++ % blocks);
  }
  std::string devices;
  add_range(devices, Space::state, 0, 64);
  add_range(devices, Space::state, 1 + number / 4 % 64, 1000);
  return Checkpoint::seal({Generation{1}, number}, Bytes(std::move(guest)), Bytes(std::move(devices)));
}

Bytes ChangeMaker::whole_pages(std::span<const uint32_t> pages) {
  std::string changes;
  changes.reserve(pages.size() * kMaxPatchSize);
  for (const uint32_t page : pages) add_page(changes, Space::memory, page);
  return Bytes(std::move(changes));
}

std::vector<Bytes> ChangeMaker::burst(const Traffic& traffic, size_t checkpoint_bytes) {
  std::vector<uint32_t> pages(traffic.filled_pages);
  std::iota(pages.begin(), pages.end(), 0);
  std::ranges::shuffle(pages, random_);
  std::vector<Bytes> checkpoints;
  for (std::span rest(pages.data(), traffic.burst_pages); !rest.empty();) {
    const size_t count = std::min(rest.size(), checkpoint_bytes / kPageSize);
    checkpoints.push_back(whole_pages(rest.first(count)));
    rest = rest.subspan(count);
  }
  return checkpoints;
}

}  // namespace keel::storage
