#include "host/evidence_file.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>
#include <boost/interprocess/file_mapping.hpp>

#include "base/codec.h"
#include "config/files.h"
#include "os/descriptor.h"

namespace keel::host {
namespace {

namespace ipc = boost::interprocess;

constexpr size_t kMostBytes = 16 * MiB;

// What changes often comes first, where one aligned store can change it.
struct Stored {
  static constexpr uint32_t kFormat = 2;
  static constexpr uint32_t kUnknown = 0;

  uint64_t position = 0;
  uint32_t format = kFormat;
  uint32_t grants_ms = kUnknown;
  Evidence evidence;
};

// As releases up to 0.6.0 left it.
struct FirstStored {
  static constexpr uint32_t kFormat = 1;

  uint64_t position = 0;
  uint32_t format = kFormat;
  Evidence evidence;
};

// Any user can make a file in that folder, and one on a disk would outlast a reboot.
bool trustworthy(const std::filesystem::path& file) {
  struct stat status {};
  struct statfs system {};
  return lstat(file.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == geteuid() &&
         statfs(file.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC;
}

template <class Format>
std::optional<Format> read_as(const std::filesystem::path& file) {
  if (!trustworthy(file)) return std::nullopt;
  auto stored = read_file(file, kMostBytes).and_then([](std::string&& bytes) {
    return decode<Format>(Bytes(std::move(bytes)));
  });
  if (!stored || stored->format != Format::kFormat) return std::nullopt;
  stored->evidence.position = stored->position;
  return std::move(*stored);
}

template <class Number>
void store_at(const ipc::mapped_region& mapped, size_t offset, Number value) {
  if (auto* start = static_cast<char*>(mapped.get_address()))
    std::atomic_ref(*reinterpret_cast<Number*>(start + offset)).store(value, std::memory_order_release);
}

}  // namespace

std::optional<Evidence> EvidenceFile::read() {
  if (const auto stored = read_as<Stored>(file_)) return stored->evidence;
  if (const auto stored = read_as<FirstStored>(file_)) return stored->evidence;
  return std::nullopt;
}

std::optional<Duration> EvidenceFile::read_grants() {
  const auto stored = read_as<Stored>(file_);
  if (!stored || stored->grants_ms == Stored::kUnknown) return std::nullopt;
  return stored->grants_ms * 1ms;
}

// After a failure the file from before stays in use. It names an earlier life, or more suspects.
void EvidenceFile::write(const Evidence& evidence) {
  const Result<> replaced = replace(evidence);
  if (!replaced)
    spdlog::warn("a restart will make this host's replicas suspect: {}", replaced.error().message);
}

// The new file is mapped before it takes the old one's place, so that none is ever there and not kept up.
Result<> EvidenceFile::replace(const Evidence& evidence) {
  const std::string bytes = encode(Stored{.position = evidence.position, .evidence = evidence});
  std::string draft = file_.string() + "-XXXXXX";
  const Descriptor descriptor(mkostemp(draft.data(), O_CLOEXEC));
  if (!descriptor) return fail(Errc::io, "cannot create {}: {}", draft, std::strerror(errno));
  const bool written = ::write(*descriptor, bytes.data(), bytes.size()) == std::ssize(bytes);
  try {
    if (!written) throw std::runtime_error("it has no room");
    ipc::mapped_region mapped(ipc::file_mapping(draft.c_str(), ipc::read_write), ipc::read_write);
    std::filesystem::rename(draft, file_);
    const std::scoped_lock lock(mutex_);
    mapped_ = std::move(mapped);
    return {};
  } catch (const std::exception& error) {
    unlink(draft.c_str());
    return fail(Errc::io, "cannot write {}: {}", file_.string(), error.what());
  }
}

void EvidenceFile::advance(uint64_t position) { store_at(mapped_, offsetof(Stored, position), position); }

void EvidenceFile::note_grants(Duration left) {
  const std::scoped_lock lock(mutex_);
  store_at(mapped_, offsetof(Stored, grants_ms), static_cast<uint32_t>(left / 1ms + 1));
}

}  // namespace keel::host
