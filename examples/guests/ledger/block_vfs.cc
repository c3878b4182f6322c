// Block 0 holds the sizes of the two files. The log has the rest of the disk's first quarter, and the
// database all after that.
#include "block_vfs.h"

#include <keel/guest.h>
#include <sqlite3.h>
#include <sys/random.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <string_view>

extern "C" void* __wrap_dlopen(const char*, int) { return nullptr; }  // NOLINT(bugprone-reserved-identifier)

namespace {

constexpr int64_t kBlock = KEEL_BLOCK_SIZE;

enum Which { kDatabase, kLog };

struct File : sqlite3_file {
  Which which;
};

std::array<int64_t, kBlock / sizeof(int64_t)> sizes;
std::array<int64_t, 2> first_block;
std::array<int64_t, 2> capacity;

Which which(sqlite3_file* file) { return static_cast<File*>(file)->which; }
bool is_log(std::string_view name) { return name.ends_with("-wal"); }

int resize(Which file, int64_t size) {
  sizes[file] = size;
  return keel_disk_write(0, sizes.data(), 1) == 0 ? SQLITE_OK : SQLITE_IOERR;
}

// Calls `use(part of a block, bytes before it, its size)` along a file's range, and writes the block back
// if that returns true.
template <class Use>
int for_each_block(Which file, int64_t offset, int64_t size, Use use) {
  alignas(kBlock) static std::array<char, kBlock> block;
  for (int64_t done = 0, count = 0; done < size; done += count) {
    const int64_t number = first_block[file] + (offset + done) / kBlock;
    const int64_t within = (offset + done) % kBlock;
    count = std::min(size - done, kBlock - within);
    if (keel_disk_read(number, block.data(), 1) != 0) return SQLITE_IOERR;
    if (use(&block[within], done, count) && keel_disk_write(number, block.data(), 1) != 0)
      return SQLITE_IOERR;
  }
  return SQLITE_OK;
}

int read(sqlite3_file* file, void* out, int size, sqlite3_int64 offset) {
  const int64_t present = std::clamp<int64_t>(sizes[which(file)] - offset, 0, size);
  std::memset(static_cast<char*>(out) + present, 0, size - present);
  const int result =
      for_each_block(which(file), offset, present, [=](char* bytes, int64_t done, int64_t count) {
        std::memcpy(static_cast<char*>(out) + done, bytes, count);
        return false;
      });
  return result == SQLITE_OK && present < size ? SQLITE_IOERR_SHORT_READ : result;
}

int write(sqlite3_file* file, const void* in, int size, sqlite3_int64 offset) {
  if (offset + size > capacity[which(file)]) return SQLITE_FULL;
  const int result = for_each_block(which(file), offset, size, [=](char* bytes, int64_t done, int64_t count) {
    std::memcpy(bytes, static_cast<const char*>(in) + done, count);
    return true;
  });
  return result == SQLITE_OK && offset + size > sizes[which(file)] ? resize(which(file), offset + size)
                                                                   : result;
}

const sqlite3_io_methods kMethods{
    .iVersion = 1,
    .xClose = [](sqlite3_file*) { return SQLITE_OK; },
    .xRead = read,
    .xWrite = write,
    .xTruncate = [](sqlite3_file* file, sqlite3_int64 size) { return resize(which(file), size); },
    .xSync = [](sqlite3_file*, int) { return keel_disk_flush() == 0 ? SQLITE_OK : SQLITE_IOERR; },
    .xFileSize =
        [](sqlite3_file* file, sqlite3_int64* size) {
          *size = sizes[which(file)];
          return SQLITE_OK;
        },
    // There is no other process to lock out.
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock = [](sqlite3_file*, int* locked) { return *locked = SQLITE_OK; },
    .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
    .xSectorSize = [](sqlite3_file*) { return KEEL_BLOCK_SIZE; },
    .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; },
};

int open(sqlite3_vfs*, const char*, sqlite3_file* file, int flags, int* out_flags) {
  file->pMethods = nullptr;
  if ((flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_WAL)) == 0) return SQLITE_CANTOPEN;
  static_cast<File*>(file)->which = (flags & SQLITE_OPEN_WAL) != 0 ? kLog : kDatabase;
  file->pMethods = &kMethods;
  if (out_flags != nullptr) *out_flags = flags;
  return SQLITE_OK;
}

}  // namespace

void use_block_vfs() {
  const auto blocks = static_cast<int64_t>(keel_disk_blocks());
  first_block = {1 + blocks / 4, 1};
  capacity = {(blocks - first_block[kDatabase]) * kBlock, blocks / 4 * kBlock};
  keel_disk_read(0, sizes.data(), 1);

  static sqlite3_vfs vfs = *sqlite3_vfs_find(nullptr);  // For its clock and sleep.
  vfs.zName = "keel";
  vfs.szOsFile = sizeof(File);
  vfs.xOpen = open;
  vfs.xDelete = [](sqlite3_vfs*, const char* name, int) {
    return is_log(name) ? resize(kLog, 0) : SQLITE_OK;
  };
  vfs.xAccess = [](sqlite3_vfs*, const char* name, int, int* exists) {
    *exists = is_log(name) && sizes[kLog] > 0;
    return SQLITE_OK;
  };
  vfs.xFullPathname = [](sqlite3_vfs*, const char* name, int size, char* out) {
    sqlite3_snprintf(size, out, "%s", name);
    return SQLITE_OK;
  };
  vfs.xRandomness = [](sqlite3_vfs*, int size, char* out) {
    return static_cast<int>(getrandom(out, size, 0));
  };
  sqlite3_vfs_register(&vfs, 1);
}
