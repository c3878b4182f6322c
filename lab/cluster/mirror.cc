#include "cluster/mirror.h"

#include <fcntl.h>

#include <atomic>
#include <future>
#include <vector>

#include "base/bytes.h"
#include "setup/files.h"

namespace keel::cluster {
namespace {

namespace fs = std::filesystem;

constexpr off_t kStretchBytes = 64 * MiB;  // One thread's share at a time.
constexpr off_t kPieceBytes = 128 * KiB;
constexpr unsigned kMaxThreads = 16;

struct Stretch {
  fs::path file;  // Relative.
  off_t begin;
  off_t end;
};

off_t next_data(const Descriptor& file, off_t from) {
  off_t found = lseek(*file, from, SEEK_DATA);
  return found < 0 ? INT64_MAX : found;
}

Result<> mirror_stretch(const fs::path& source, const fs::path& copy, const Stretch& stretch) {
  Descriptor from(open((source / stretch.file).c_str(), O_RDONLY | O_CLOEXEC));
  Descriptor to(open((copy / stretch.file).c_str(), O_RDWR | O_CLOEXEC));
  if (!from || !to) return os_error("open " + stretch.file.string());
  std::vector<char> wanted(kPieceBytes);
  std::vector<char> held(kPieceBytes);
  for (off_t at = stretch.begin; (at = std::min(next_data(from, at), next_data(to, at))) < stretch.end;
       at += kPieceBytes) {
    ssize_t size = std::min(kPieceBytes, stretch.end - at);
    if (pread(*from, wanted.data(), size, at) != size || pread(*to, held.data(), size, at) != size) {
      return os_error("read " + stretch.file.string());
    }
    if (std::memcmp(wanted.data(), held.data(), size) != 0 && pwrite(*to, wanted.data(), size, at) != size) {
      return os_error("copy " + stretch.file.string());
    }
  }
  return {};
}

// Gives the copy the source's names and sizes.
std::vector<Stretch> mirror_tree(const fs::path& source, const fs::path& copy) {
  fs::create_directories(copy);
  fs::permissions(copy, fs::status(source).permissions());
  std::vector<fs::path> present{fs::recursive_directory_iterator(copy), {}};
  for (const fs::path& path : present) {
    if (!exists(source / path.lexically_relative(copy))) fs::remove_all(path);
  }
  std::vector<Stretch> stretches;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(source)) {
    const fs::path name = entry.path().lexically_relative(source);
    if (entry.is_directory()) fs::create_directory(copy / name, entry);
    if (!entry.is_regular_file()) continue;
    auto size = static_cast<off_t>(entry.file_size());
    Descriptor created(open((copy / name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    fs::resize_file(copy / name, size);
    for (off_t at = 0; at < size; at += kStretchBytes) {
      stretches.push_back({name, at, std::min(size, at + kStretchBytes)});
    }
  }
  return stretches;
}

}  // namespace

Result<> mirror(const fs::path& source, const fs::path& copy) {
  std::vector<Stretch> stretches;
  try {
    stretches = mirror_tree(source, copy);
  } catch (const fs::filesystem_error& error) {
    return fail(Errc::io, "{}", error.what());
  }
  std::atomic<size_t> next = 0;
  auto work = [&] {
    Result<> outcome;
    for (size_t index = 0; (index = next++) < stretches.size();) {
      if (Result<> done = mirror_stretch(source, copy, stretches[index]); !done) outcome = done;
    }
    return outcome;
  };
  std::vector<std::future<Result<>>> workers(
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreads));
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) KEEL_TRY(worker.get());
  return {};
}

}  // namespace keel::cluster
