// The folder that `vm export` writes and `vm import` reads: three flat sparse images, and vm.json.
#pragma once

#include <filesystem>

#include "base/changes.h"
#include "client/json.h"
#include "os/descriptor.h"
#include "protocol/network/rules.h"
#include "protocol/state/journal.h"

namespace keel::cli {

struct Manifest {
  std::string name;
  std::string id;  // Also the name of the original's stream.
  std::string host;
  uint64_t generation = 0;
  uint64_t checkpoint = 0;
  uint64_t memory_mib = 0;
  uint64_t disk_mib = 0;
  std::array<std::string, kSpaces.size()> digests;  // As `keel replica show` gives them.
  bool needs_seventh_level = false;                 // It then has a format that the command of 0.4.0 refuses.
  uint64_t key_room_mib = 0;
  network::Rules network;

  ImageSizes sizes() const;
  Json json() const;  // With a checksum of the rest.
};

class ExportFolder {
 public:
  using PageVisitor = std::function<Result<>(uint32_t page, const char* bytes)>;

  // Unnamed files are gone with this object, or with the process. They get no vm.json.
  enum class Files : uint8_t { named, unnamed };

  explicit ExportFolder(std::filesystem::path path) : path_(std::move(path)) {}

  // Writing. The manifest comes last, once all else is durable, so a folder that has one is whole.
  Result<> create(const ImageSizes& sizes, Files files = Files::named);
  Result<> write(Space space, uint32_t page, const char* bytes);
  // For a writer that fills the files itself, and then names each page that is not zeros.
  std::array<int, kSpaces.size()> descriptors() const { return {*files_[0], *files_[1], *files_[2]}; }
  void note_written(Space space, uint32_t page, const char* bytes);
  Result<Manifest> finish(Manifest manifest);

  // Reading. A folder that is not as it was written gives Errc::invalid.
  Result<Manifest> open();
  // The rest are for after that, or after `finish`.
  const Manifest& manifest() const { return manifest_; }
  // Each page that is not zeros, in order. The image's digest is checked after the last.
  Result<> read(Space space, const PageVisitor& visit) const;
  Result<Bytes> read_journal() const;  // That part of the state image, less its final zeros.
  Result<Journal> read_devices() const;

  std::filesystem::path image(Space space) const;
  uint64_t memory_format() const;  // See vm::kImageFormat. 0 if it cannot be read.

 private:
  tl::unexpected<Error> io_error() const;

  std::filesystem::path path_;
  Files naming_ = Files::named;
  std::vector<Descriptor> files_;  // By Space.
  std::array<uint64_t, kSpaces.size()> digests_{};
  Manifest manifest_;
  ImageSizes sizes_;
};

}  // namespace keel::cli
