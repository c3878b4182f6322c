#include "storage/fake/file_system.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <set>
#include <utility>

namespace keel::storage {
namespace {

constexpr size_t kSectorSize = 512;

using Block = std::array<char, kBlockSize>;
using Version = std::shared_ptr<const Block>;  // Null for a hole. Never changed, so copies share it.

Block content(const Version& version) { return version ? *version : Block{}; }

}  // namespace

struct FakeFileSystem::Inode {
  std::map<uint64_t, Version> blocks;
  std::map<uint64_t, std::vector<Version>> earlier;  // For each unsynced block, the durable version first.
  uint64_t size = 0;
  uint64_t durable_size = 0;
  std::map<uint64_t, Version> really;  // For each block whose sync failed, what the disk holds instead.
  bool direct = false;                 // Then it is the device's own cache that shows such blocks.
  std::set<uint64_t> unreadable;
  std::set<uint64_t> shared;

  Version at(uint64_t index) const {
    const auto found = blocks.find(index);
    return found == blocks.end() ? nullptr : found->second;
  }

  void show(uint64_t index, Version version) {
    if (version) {
      blocks[index] = std::move(version);
    } else {
      blocks.erase(index);
    }
  }

  void set(uint64_t index, Version version) {
    unreadable.erase(index);
    shared.erase(index);
    if (const auto held = really.extract(index)) earlier[index].push_back(held.mapped());
    earlier[index].push_back(at(index));
    show(index, std::move(version));
  }

  void show_what_is_held() {
    for (auto& [index, version] : std::exchange(really, {})) show(index, std::move(version));
  }

  void drop_from(uint64_t offset) {
    const uint64_t kept = round_up_to_block(offset) / kBlockSize;
    while (!blocks.empty() && blocks.rbegin()->first >= kept) set(blocks.rbegin()->first, nullptr);
    const Version last = offset % kBlockSize == 0 ? nullptr : at(kept - 1);
    if (!last) return;
    auto cut = std::make_shared<Block>(*last);
    std::fill(cut->begin() + offset % kBlockSize, cut->end(), 0);
    set(kept - 1, std::move(cut));
  }

  void make_durable() {
    earlier.clear();
    durable_size = size;
  }
};

class FakeFileSystem::OpenFile final : public File {
 public:
  OpenFile(FakeFileSystem& disk, std::shared_ptr<Inode> inode, Access access)
      : disk_(disk), inode_(std::move(inode)), access_(access) {}

  Result<> read(uint64_t offset, std::span<char> out) override {
    disk_.bytes_read_ += out.size();
    if (disk_.some_reads_fail_ && disk_.coin()) return fail(Errc::corrupt, "read: Input/output error");
    while (!out.empty()) {
      const size_t within = offset % kBlockSize;
      const size_t count = std::min(out.size(), kBlockSize - within);
      if (disk_.reads_fail_ || inode_->unreadable.contains(offset / kBlockSize))
        return fail(Errc::corrupt, "read: Input/output error");
      if (const Version version = inode_->at(offset / kBlockSize)) {
        std::memcpy(out.data(), version->data() + within, count);
      } else {
        std::memset(out.data(), 0, count);
      }
      offset += count;
      out = out.subspan(count);
    }
    return {};
  }

  Result<> write(uint64_t offset, std::span<const std::string_view> pieces) override {
    KEEL_ASSERT(access_ == Access::write || (access_ == Access::direct && offset % kBlockSize == 0));
    std::string joined;
    for (const std::string_view piece : pieces) joined += piece;
    if (access_ == Access::direct) joined.resize(round_up_to_block(joined.size()));

    disk_.bytes_written_ += joined.size();
    const bool was_stopped = disk_.stopped_;
    auto allowed = disk_.begin_change();
    if (was_stopped) return allowed;
    if (!allowed) joined.resize(disk_.random_() % (joined.size() + 1));
    auto stored = store(offset, joined);
    return allowed ? stored : allowed;
  }

  Result<uint64_t> size() override { return inode_->size; }

  Result<> resize(uint64_t size) override {
    return disk_.begin_change().map([&] {
      inode_->drop_from(size);
      inode_->size = size;
    });
  }

  Result<> reserve(uint64_t offset, uint64_t size) override {
    static const Version kZeros = std::make_shared<Block>();
    if (auto allowed = disk_.begin_change(); !allowed) return allowed;
    for (uint64_t index = offset / kBlockSize; index * kBlockSize < offset + size; ++index) {
      if (inode_->at(index)) continue;
      if (!disk_.take_block()) return fail(Errc::busy, "reserve: No space left on device");
      inode_->set(index, kZeros);
    }
    inode_->size = std::max(inode_->size, offset + size);
    return {};
  }

  Result<> discard(uint64_t offset, uint64_t size) override {
    return disk_.begin_change().map([&] {
      for (uint64_t at = offset; at < offset + size; at += kBlockSize) {
        const uint64_t index = at / kBlockSize;
        if (disk_.free_blocks_ && inode_->at(index) && !inode_->shared.contains(index)) ++*disk_.free_blocks_;
        inode_->set(index, nullptr);
      }
    });
  }

  Ranges shared(uint64_t offset, uint64_t size) override {
    Ranges ranges;
    for (const uint64_t index : inode_->shared) {
      if (index * kBlockSize - offset < size)
        ranges.emplace_back(index * kBlockSize, (index + 1) * kBlockSize);
    }
    return ranges;
  }

  Result<std::optional<uint64_t>> next_data(uint64_t offset) override {
    const auto found = inode_->blocks.lower_bound(offset / kBlockSize);
    if (found == inode_->blocks.end() || offset >= inode_->size) return std::nullopt;
    return std::max(offset, found->first * kBlockSize);
  }

  Result<> write_back(uint64_t /*offset*/, uint64_t /*size*/) override { return disk_.begin_change(); }

  Result<> sync() override {
    if (auto allowed = disk_.begin_change(); !allowed) return allowed;
    if (std::exchange(disk_.fail_sync_, false)) {
      disk_.lose_unsynced_behind_cache(*inode_);
      return fail(Errc::io, "sync: Input/output error");
    }
    inode_->make_durable();
    return {};
  }

  void drop_cache() override {
    if (!inode_->direct) inode_->show_what_is_held();
  }

  int descriptor() const override { return -1; }

 private:
  Result<> store(uint64_t offset, std::string_view bytes) {
    while (!bytes.empty()) {
      const size_t within = offset % kBlockSize;
      const size_t count = std::min(bytes.size(), kBlockSize - within);
      const Version before = inode_->at(offset / kBlockSize);
      if ((!before || inode_->shared.contains(offset / kBlockSize)) && !disk_.take_block())
        return fail(Errc::busy, "write: No space left on device");
      if (count < kBlockSize && inode_->unreadable.contains(offset / kBlockSize))
        return fail(Errc::io, "write: Input/output error");
      auto block = before ? std::make_shared<Block>(*before) : std::make_shared<Block>();
      std::memcpy(block->data() + within, bytes.data(), count);
      inode_->set(offset / kBlockSize, std::move(block));
      offset += count;
      bytes.remove_prefix(count);
      inode_->size = std::max(inode_->size, offset);
    }
    return {};
  }

  FakeFileSystem& disk_;
  std::shared_ptr<Inode> inode_;
  Access access_;
};

void FakeFileSystem::share_blocks(const std::string& name, uint64_t room) {
  Inode& inode = *files_.at(name);
  for (const auto& [index, version] : inode.blocks) inode.shared.insert(index);
  free_blocks_ = room / kBlockSize;
}

bool FakeFileSystem::take_block() {
  if (free_bytes() == 0) return false;
  if (free_blocks_) --*free_blocks_;
  return true;
}

Result<> FakeFileSystem::begin_change() {
  if (operations_left_ && (*operations_left_)-- == 0) {
    operations_left_.reset();
    stopped_ = true;
  }
  if (stopped_) return fail(Errc::io, "the host has stopped");
  return {};
}

Result<std::unique_ptr<File>> FakeFileSystem::open(const std::string& name, Access access) {
  auto found = files_.find(name);
  if (found == files_.end()) {
    if (access == Access::read) return fail(Errc::not_found, "open {}: No such file or directory", name);
    if (auto allowed = begin_change(); !allowed) return pass_on(allowed);
    if (full_) return fail(Errc::busy, "open {}: No space left on device", name);
    found = files_.emplace(name, std::make_shared<Inode>()).first;
  }
  if (access == Access::direct) found->second->direct = true;
  return std::make_unique<OpenFile>(*this, found->second, access);
}

Result<> FakeFileSystem::remove(const std::string& name) {
  return begin_change().map([&] { files_.erase(name); });
}

Result<std::vector<std::string>> FakeFileSystem::list() {
  std::vector<std::string> names;
  for (const auto& [name, inode] : files_) names.push_back(name);
  return names;
}

Result<> FakeFileSystem::sync() {
  if (auto allowed = begin_change(); !allowed) return allowed;
  if (std::exchange(fail_sync_, false)) return fail(Errc::io, "sync: Input/output error");
  durable_files_ = files_;
  return {};
}

void FakeFileSystem::restart() {
  operations_left_.reset();
  stopped_ = false;
}

void FakeFileSystem::lose_unsynced(Inode& inode) {
  // Mixing every block would almost never leave a long write whole, or wholly absent.
  enum Fate : uint8_t { all_kept, all_lost, by_block, by_sector };
  const auto fate = static_cast<Fate>(random_() % 4);
  inode.show_what_is_held();
  for (auto& [index, versions] : std::exchange(inode.earlier, {})) {
    if (fate == all_kept) break;
    versions.push_back(inode.at(index));
    const auto any = [&, &all = versions] { return all[random_() % all.size()]; };
    Version left = fate == all_lost ? versions.front() : any();
    if (fate == by_sector && coin()) {
      auto mixed = std::make_shared<Block>(content(left));
      for (size_t at = 0; at < kBlockSize; at += kSectorSize) {
        const size_t count = random_() % 8 == 0 ? random_() % kSectorSize : kSectorSize;
        std::memcpy(mixed->data() + at, content(any()).data() + at, count);
      }
      left = std::move(mixed);
    }
    inode.set(index, std::move(left));
  }
  if (fate == all_lost || (fate != all_kept && coin())) inode.size = inode.durable_size;
  inode.drop_from(inode.size);
  inode.make_durable();
}

void FakeFileSystem::lose_unsynced_behind_cache(Inode& inode) {
  Inode held = inode;
  lose_unsynced(held);
  inode.earlier.clear();
  inode.really.clear();
  inode.durable_size = held.size;
  for (const Inode* either : {&inode, &held}) {
    for (const auto& [index, version] : either->blocks) {
      if (inode.at(index) != held.at(index)) inode.really[index] = held.at(index);
    }
  }
}

void FakeFileSystem::lose_power() {
  restart();
  Directory left;
  for (const auto& [name, inode] : files_) {
    const auto durable = durable_files_.find(name);
    if ((durable != durable_files_.end() && durable->second == inode) || coin()) left.emplace(name, inode);
  }
  for (const auto& [name, inode] : durable_files_) {
    if (!left.contains(name) && coin()) left.emplace(name, inode);
  }
  for (const auto& [name, inode] : left) lose_unsynced(*inode);
  files_ = durable_files_ = std::move(left);
}

std::pair<std::string, uint64_t> FakeFileSystem::settled_block(std::string_view prefix) {
  std::vector<std::string> names;
  for (const auto& [name, inode] : files_) {
    inode->make_durable();
    if (name.starts_with(prefix) && !inode->blocks.empty()) names.push_back(name);
  }
  durable_files_ = files_;
  if (names.empty()) return {};

  const std::string& name = names[random_() % names.size()];
  const auto& blocks = files_[name]->blocks;
  return {name, std::next(blocks.begin(), static_cast<ptrdiff_t>(random_() % blocks.size()))->first};
}

void FakeFileSystem::spoil(const std::string& name, uint64_t offset) {
  files_.at(name)->unreadable.insert(offset / kBlockSize);
}

std::string FakeFileSystem::spoil_any(std::string_view prefix) {
  const auto [name, index] = settled_block(prefix);
  if (!name.empty()) spoil(name, index * kBlockSize);
  return name;
}

std::string FakeFileSystem::rot(std::string_view prefix) {
  const auto [name, index] = settled_block(prefix);
  if (name.empty()) return name;
  Inode& inode = *files_[name];
  Version& version = inode.blocks.at(index);
  auto block = std::make_shared<Block>(*version);
  const uint64_t bit = random_() % (8 * std::min<uint64_t>(kBlockSize, inode.size - index * kBlockSize));
  (*block)[bit / 8] = static_cast<char>((*block)[bit / 8] ^ (1 << bit % 8));
  version = std::move(block);
  return name;
}

FakeFileSystem::Copy FakeFileSystem::copy() const {
  Copy copy;
  for (const auto& [name, inode] : files_) {
    copy.files_[name] = std::make_shared<Inode>(Inode{inode->blocks, {}, inode->size, inode->size});
  }
  return copy;
}

void FakeFileSystem::restore(const Copy& copy) {
  restart();
  files_.clear();
  for (const auto& [name, inode] : copy.files_) files_[name] = std::make_shared<Inode>(*inode);
  durable_files_ = files_;
}

}  // namespace keel::storage
