#include "cli/image/package.h"

#include "base/bytes.h"
#include "client/sha256.h"
#include "config/files.h"
#include "files/tar.h"

namespace keel::cli::image {
namespace {

namespace fs = std::filesystem;
using files::from_top;

constexpr size_t kLargestJson = 4 * MiB;  // What registries allow a manifest.
constexpr int kMostLinks = 8;

}  // namespace

std::string sha256_in(const std::string& digest) {
  constexpr std::string_view kPrefix = "sha256:";
  if (!digest.starts_with(kPrefix) || digest.size() != kPrefix.size() + 2 * size_t{SHA256_DIGEST_LENGTH} ||
      digest.find_first_not_of("0123456789abcdef", kPrefix.size()) != std::string::npos)
    refuse(reason::kBadImage, "{:.80} is not a SHA-256 digest", digest);
  return digest.substr(kPrefix.size());
}

Package Package::in_folder(fs::path folder) {
  Package package;
  package.folder_ = std::move(folder);
  return package;
}

Package Package::in_archive(std::string_view tar) try {
  Package package;
  files::each_entry(tar, [&](const files::Archive& source, archive_entry& entry, const std::string& name) {
    const fs::path path = from_top(name);
    if (const char* original = archive_entry_hardlink(&entry)) {
      package.links_[path] = from_top(original);
    } else if (const char* target = archive_entry_symlink(&entry)) {
      package.links_[path] = from_top(path.parent_path() / target);
    } else if (archive_entry_filetype(&entry) == AE_IFREG) {
      // The reader has just passed the entry's header.
      package.files_[path] = tar.substr(archive_filter_bytes(source.get(), 0), archive_entry_size(&entry));
    }
  });
  return package;
} catch (const Error& error) {
  refuse(reason::kBadImage, "it is not a whole tar archive: {}", error.message);
}

std::optional<std::string_view> Package::find(fs::path path) const {
  for (int links = 0; links < kMostLinks && links_.contains(path); ++links) path = links_.at(path);
  return files_.contains(path) ? std::optional(files_.at(path)) : std::nullopt;
}

bool Package::has(const std::string& path) const {
  std::error_code ignored;
  return folder_ ? fs::is_regular_file(*folder_ / from_top(path), ignored) : find(from_top(path)).has_value();
}

std::string Package::read(const Blob& blob, size_t most_bytes) const {
  if (!has(blob.path)) refuse(reason::kBadImage, "{:.200} is missing", blob.path);
  const fs::path path = from_top(blob.path);
  const std::string_view packed = find(path).value_or("");
  if (packed.size() > most_bytes)
    or_throw<void>(fail(Errc::too_large, "{:.200} is larger than {} MiB", blob.path, most_bytes / MiB));
  std::string bytes = folder_ ? or_throw(read_file(*folder_ / path, most_bytes)) : std::string(packed);
  if (!blob.sha256.empty() && sha256(bytes) != blob.sha256)
    refuse(reason::kBadImage, "{:.200} does not match its digest", blob.path);
  return bytes;
}

Json Package::read_json(const Blob& blob) const {
  return or_throw(parse_json(read(blob, kLargestJson)), fmt::format("{:.200}: ", blob.path));
}

}  // namespace keel::cli::image
