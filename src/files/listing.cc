#include "files/listing.h"

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "base/hash.h"

namespace keel::files {
namespace {

constexpr size_t kReadAtOnce = 256 * KiB;
constexpr size_t kSmallestChunk = 8 * KiB;
constexpr size_t kLargestChunk = 64 * KiB;
constexpr int kBoundaryBits = 14;  // After the smallest size, a chunk goes on for 16 KiB on average.

uint64_t hash_of(std::initializer_list<uint64_t> numbers) {
  return hash64({reinterpret_cast<const char*>(numbers.begin()), numbers.size() * sizeof(uint64_t)});
}

// A hole and a block of zeros are the same content, and a sparse file costs only what it holds.
void each_used_block(Volume& volume, Inode file, const VisitBytes& visit) {
  uint64_t start = 0;
  uint64_t end = 0;
  std::string bytes;
  const auto read_run = [&] {
    bytes.resize(end - start);
    if (!bytes.empty()) bytes.resize(volume.read(file, start, bytes));
    for (size_t at = 0; at < bytes.size(); at += kBlockSize) {
      const std::string_view block = std::string_view(bytes).substr(at, kBlockSize);
      if (block.find_first_not_of('\0') != std::string_view::npos) visit(start + at, block);
    }
  };
  volume.each_block(file, [&](uint64_t offset) {
    if (offset != end || end - start == kReadAtOnce) {
      read_run();
      start = offset;
    }
    end = offset + kBlockSize;
  });
  read_run();
}

}  // namespace

uint64_t Item::fingerprint() const { return hash64(path, hash_of({mode, user, group, hash})); }

Item describe(Volume& volume, const std::string& path, Inode inode) {
  const struct stat status = volume.status(inode);
  Item item{path, status.st_mode,        status.st_uid,         status.st_gid, 0,
            0,    status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
  if (item.is_folder()) return item;
  item.size = status.st_size;
  item.hash = hash_of({item.mode & S_IFMT, item.size});
  const auto add = [&](uint64_t offset, std::string_view bytes) {
    item.hash = hash_of({item.hash, offset, hash64(bytes)});
  };
  if (S_ISLNK(item.mode)) add(0, volume.read_link(inode));
  if (S_ISREG(item.mode)) each_used_block(volume, inode, add);
  item.hash = std::max(item.hash, Volume::kNoHash + 1);
  return item;
}

void walk(Volume& volume, const std::function<bool(const std::string&, Inode, mode_t)>& visit) {
  for (std::vector<std::pair<std::string, Inode>> folders{{"", kRoot}}; !folders.empty();) {
    const auto [above, folder] = std::move(folders.back());
    folders.pop_back();
    // The library cannot pass on what `visit` may throw.
    std::vector<std::tuple<std::string, Inode, mode_t>> entries;
    volume.list(folder, 0, [&entries](const Entry& entry) {
      if (entry.name != "." && entry.name != "..") entries.emplace_back(entry.name, entry.inode, entry.type);
      return true;
    });
    for (const auto& [name, inode, type] : entries) {
      std::string path = above;
      path.append("/").append(name);
      if (path != "/lost+found" && visit(path, inode, type) && S_ISDIR(type))
        folders.emplace_back(std::move(path), inode);
    }
  }
}

Place place_of(Volume& volume, const std::string& path) {
  Place place{.inode = kRoot};
  for (size_t start = 1; start < path.size(); start += place.name.size() + 1) {
    if (place.inode == 0 || !volume.is_folder(place.inode)) return {};
    const std::string name = path.substr(start, path.find('/', start) - start);
    place = {place.inode, name, volume.find(place.inode, name)};
  }
  return place;
}

// Each byte shifts the rolling value by one bit, so its top bits depend on the last 64 bytes alone.
void each_chunk(Volume& volume, Inode file, const VisitBytes& visit) {
  std::array<uint64_t, 256> scattered{};
  for (uint64_t byte = 0; byte < scattered.size(); ++byte) scattered[byte] = hash_of({byte});
  std::string chunk;
  uint64_t start = 0;
  uint64_t rolling = 0;
  const auto end_chunk = [&](uint64_t next) {
    if (!chunk.empty()) visit(start, chunk);
    chunk.clear();
    start = next;
  };
  each_used_block(volume, file, [&](uint64_t offset, std::string_view block) {
    if (offset != start + chunk.size()) end_chunk(offset);
    size_t taken = 0;
    for (size_t at = 1; at <= block.size(); ++at) {
      rolling = (rolling << 1) + scattered[static_cast<uint8_t>(block[at - 1])];
      const size_t size = chunk.size() + at - taken;
      if (size < kLargestChunk && (size < kSmallestChunk || rolling >> (64 - kBoundaryBits) != 0)) continue;
      chunk += block.substr(taken, at - taken);
      taken = at;
      end_chunk(offset + at);
    }
    chunk += block.substr(taken);
  });
  end_chunk(0);
}

}  // namespace keel::files
