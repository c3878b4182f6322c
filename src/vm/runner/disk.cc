#include "vm/runner/disk.h"

#include <cstring>

namespace keel::vm {

void Disk::read(PageRun blocks, char* out) const {
  for (uint32_t first = blocks.first; first < blocks.end;) {
    char* target = out + address_of(first - blocks.first);
    // Where the overlay has a block, the image may be half-written.
    uint32_t end = first;
    while (end < blocks.end && !overlay_.contains(end)) ++end;
    if (end > first) {
      image_.read({first, end}, target);
      first = end;
    } else {
      std::memcpy(target, overlay_.at(first++).content.data(), kPageSize);
    }
  }
}

// A file is mostly read from start to end, and its blocks mostly lie in a row.
void Disk::fetch(uint32_t block) {
  PageRun run{block, block + 1};
  if (cache_.find(block - 1) != nullptr) {
    while (run.count() < Image::kMaxRead && run.end < blocks_ && !overlay_.contains(run.end)) ++run.end;
  }
  const Image::Answer answer = image_.ask(run);
  for (uint32_t i = 0; i < run.count(); ++i) answer.copy(i, cache_.add(block + i));
}

void Disk::read_cached(PageRun blocks, char* out) {
  for (uint32_t number = blocks.first; number < blocks.end; ++number, out += kPageSize) {
    const auto written = overlay_.find(number);
    if (written == overlay_.end() && cache_.find(number) == nullptr) fetch(number);
    std::memcpy(out, written != overlay_.end() ? written->second.content.data() : cache_.find(number),
                kPageSize);
  }
}

Disk::Block& Disk::overlaid(uint32_t number) {
  if (spare_.empty() || overlay_.contains(number)) return overlay_[number];
  Overlay::node_type node = std::move(spare_.back());
  spare_.pop_back();
  node.key() = number;
  node.mapped().epoch = 0;
  return overlay_.insert(std::move(node)).position->second;
}

void Disk::write(PageRun blocks, const char* content) {
  for (uint32_t number = blocks.first; number < blocks.end; ++number, content += kPageSize) {
    Block& block = overlaid(number);
    if (block.epoch != kUncut) {
      if (block.epoch != 0) block.before = std::make_unique<Content>(block.content);
      block.epoch = kUncut;
      dirty_.push_back(number);
    }
    std::memcpy(block.content.data(), content, kPageSize);
    if (char* cached = cache_.find(number)) std::memcpy(cached, content, kPageSize);
  }
  if (trial_ && address_of(overlay_.size()) > kMaxTrialWrites) {
    give_up(Errc::io, "a program may write at most %zu MiB of its disk before it is up",
            kMaxTrialWrites / MiB);
  }
}

bool Disk::discard(uint32_t block) {
  static constexpr Content kZeros{};
  if (!trial_) write({block, block + 1}, kZeros.data());
  return !trial_;
}

void Disk::send_changes(DaemonLink& link, Packer& packer) {
  for (const uint32_t number : dirty_) {
    Block& block = overlay_.at(number);
    link.send_patch([&](char* out) {
      const char* content = block.content.data();
      char* end =
          block.before ? write_diff_patch(out, Space::disk, number, block.before->data(), content) : nullptr;
      return end != nullptr ? end : packer.write(out, Space::disk, number, content);
    });
    block.before.reset();
    block.epoch = link.epochs() + 1;
    if (!trial_) sent_.push_back({block.epoch, number});
  }
  dirty_.clear();
}

void Disk::forget_applied(uint64_t applied_epochs) {
  for (; sent_.size() > kKeptWrites && sent_.front().epoch <= applied_epochs; sent_.pop_front()) {
    const auto block = overlay_.find(sent_.front().block);
    if (block->second.epoch != sent_.front().epoch) continue;
    Overlay::node_type node = overlay_.extract(block);
    if (spare_.size() < kMostSpare) spare_.push_back(std::move(node));
  }
}

}  // namespace keel::vm
