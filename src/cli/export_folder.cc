#include "cli/export_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/hash.h"
#include "config/files.h"
#include "protocol/holder/import.h"
#include "vm/layout.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kFormat = 2;
constexpr int kFormatOfSeventhLevel = 3;
constexpr const char* kManifestName = "vm.json";
constexpr std::array kSpaceNames{"memory", "disk", "state"};
constexpr size_t kReadBytes = 1 * MiB;

size_t index_of(Space space) { return static_cast<size_t>(space); }
off_t offset_of(uint32_t place) { return static_cast<off_t>(place * kPageSize); }

// A state image ends with its journal unless the shelf is in use, so that older releases can import it.
off_t least_size(const ImageSizes& sizes, Space space) {
  return offset_of(space == Space::state ? ImageSizes::kStatePages : sizes.pages(space));
}

Result<Manifest> parse_manifest(const Json& in) {
  try {
    if (in.at("format") != kFormat && in.at("format") != kFormatOfSeventhLevel)
      return fail(Errc::invalid, "this version cannot read format {}", to_text(in.at("format")));
    Manifest manifest{in.at("name"),       in.at("id"),         in.at("host"),    in.at("generation"),
                      in.at("checkpoint"), in.at("memory_mib"), in.at("disk_mib")};
    for (size_t i = 0; i < kSpaces.size(); ++i) manifest.digests[i] = in.at("digests").at(kSpaceNames[i]);
    manifest.needs_seventh_level = in.at("format") == kFormatOfSeventhLevel;
    manifest.key_room_mib = in.value("key_room_mib", uint64_t{0});
    if (in.contains("network")) {
      Result<network::Rules> rules = network::decode_rules(to_text(in.at("network")));
      if (!rules) return fail(Errc::invalid, "{}", rules.error().message);
      manifest.network = std::move(*rules);
    }
    if (manifest.json().at("checksum") != in.at("checksum"))
      return fail(Errc::invalid, "it fails its checksum");
    return manifest;
  } catch (const Json::exception& error) {
    return fail(Errc::invalid, "{}", error.what());
  }
}

}  // namespace

ImageSizes Manifest::sizes() const {
  return {static_cast<uint32_t>(memory_mib * MiB / kPageSize),
          static_cast<uint32_t>(disk_mib * MiB / kPageSize),
          static_cast<uint32_t>(key_room_mib * MiB / kPageSize)};
}

Json Manifest::json() const {
  Json out{{"format", needs_seventh_level ? kFormatOfSeventhLevel : kFormat},
           {"name", name},
           {"id", id},
           {"host", host},
           {"generation", generation},
           {"checkpoint", checkpoint},
           {"memory_mib", memory_mib},
           {"disk_mib", disk_mib}};
  if (key_room_mib != 0) out["key_room_mib"] = key_room_mib;
  if (network != network::Rules{}) out["network"] = Json::parse(network::encode_rules(network));
  for (size_t i = 0; i < kSpaces.size(); ++i) out["digests"][kSpaceNames[i]] = digests[i];
  const std::string checksum = to_hex(hash64(to_text(out)));
  out["checksum"] = checksum;
  return out;
}

fs::path ExportFolder::image(Space space) const {
  return path_ / fmt::format("{}.img", kSpaceNames[index_of(space)]);
}

tl::unexpected<Error> ExportFolder::io_error() const {
  return fail(Errc::io, "cannot use the files in {}: {}", path_.string(), std::strerror(errno));
}

Result<> ExportFolder::create(const ImageSizes& sizes, Files files) {
  naming_ = files;
  sizes_ = sizes;
  for (const Space space : kSpaces) {
    const int file = files == Files::named
                         ? ::open(image(space).c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600)
                         : ::open(path_.c_str(), O_RDWR | O_TMPFILE | O_CLOEXEC, 0600);
    if (file < 0 || ftruncate(*files_.emplace_back(file), least_size(sizes, space)) != 0) return io_error();
  }
  return {};
}

Result<> ExportFolder::write(Space space, uint32_t page, const char* bytes) {
  if (pwrite(*files_[index_of(space)], bytes, kPageSize, offset_of(sizes_.place_of(space, page))) !=
      kPageSize)
    return io_error();
  note_written(space, page, bytes);
  return {};
}

void ExportFolder::note_written(Space space, uint32_t page, const char* bytes) {
  digests_[index_of(space)] += digest_share(page, bytes);
}

Result<Manifest> ExportFolder::finish(Manifest manifest) {
  std::ranges::transform(digests_, manifest.digests.begin(), to_hex);
  manifest_ = manifest;
  const Result<Journal> devices = read_devices();
  if (devices && devices->state().import.open)
    return fail(Errc::conflict, "the import of {} is not finished, so nothing could be restored",
                manifest.name);
  manifest.needs_seventh_level =
      vm::is_paged(memory_format()) || (devices && needs_seventh_level(devices->state()));
  manifest_ = manifest;
  if (naming_ == Files::unnamed) return manifest;
  if (!std::ranges::all_of(files_, [](const Descriptor& file) { return fsync(*file) == 0; }))
    return io_error();
  const Result<> written = replace_file(path_ / kManifestName, to_text(manifest.json(), 2) + "\n");
  if (!written) return pass_on(written);
  if (!sync_path(path_ / kManifestName) || !sync_path(path_) || !sync_path(path_ / "..")) return io_error();
  return manifest;
}

Result<Bytes> ExportFolder::read_journal() const {
  std::string image;
  const auto take = [&](uint32_t page, const char* bytes) {
    if (page >= ImageSizes::kStatePages) return Result<>();
    image.resize(page * kPageSize);
    image.append(bytes, kPageSize);
    return Result<>();
  };
  return read(Space::state, take).map([&] { return Bytes(std::move(image)); });
}

Result<Journal> ExportFolder::read_devices() const { return read_journal().and_then(Journal::load); }

uint64_t ExportFolder::memory_format() const {
  uint64_t format = 0;
  return pread(*files_[index_of(Space::memory)], &format, sizeof format, 0) > 0 ? format : 0;
}

Result<Manifest> ExportFolder::open() {
  const fs::path file = path_ / kManifestName;
  const Result<Manifest> manifest = read_file(file, 64 * KiB).and_then(parse_json).and_then(parse_manifest);
  if (!manifest)
    return fail(Errc::invalid, "{} is not the manifest of an export: {}", file.string(),
                manifest.error().message);
  for (const Space space : kSpaces) {
    const int opened = ::open(image(space).c_str(), O_RDONLY | O_CLOEXEC);
    if (opened < 0)
      return fail(Errc::invalid, "cannot read {}: {}", image(space).string(), std::strerror(errno));
    const off_t size = lseek(*files_.emplace_back(opened), 0, SEEK_END);
    if (const off_t due = least_size(manifest->sizes(), space);
        size < due || size > offset_of(manifest->sizes().pages(space))) {
      return fail(Errc::invalid, "{} is {}: it has {} bytes, and was written with {}", image(space).string(),
                  size < due ? "cut short" : "damaged", size, due);
    }
  }
  sizes_ = manifest->sizes();
  return manifest_ = *manifest;
}

Result<> ExportFolder::read(Space space, const PageVisitor& visit) const {
  const int file = *files_[index_of(space)];
  const off_t end = offset_of(sizes_.pages(space));
  std::string buffer(kReadBytes, '\0');
  uint64_t digest = 0;
  for (off_t at = 0; at < end;) {
    at = lseek(file, at, SEEK_DATA);
    if (at < 0 && errno == ENXIO) break;
    if (at < 0) return io_error();
    auto place = static_cast<uint32_t>(at / kPageSize);
    const ssize_t count =
        pread(file, buffer.data(), std::min<off_t>(kReadBytes, end - offset_of(place)), offset_of(place));
    if (count < 0) return io_error();
    if (count < offset_of(1)) break;  // It has shrunk since it was opened, which the digest will show.
    for (const char* bytes = buffer.data(); bytes + kPageSize <= buffer.data() + count;
         bytes += kPageSize, ++place) {
      if (all_zeros(bytes)) continue;
      const uint32_t page = sizes_.page_at(space, place);
      digest += digest_share(page, bytes);
      if (Result<> taken = visit(page, bytes); !taken) return taken;
    }
    at = offset_of(place);
  }
  if (to_hex(digest) == manifest_.digests[index_of(space)]) return {};
  return fail(Errc::invalid, "{} is damaged: it does not match its digest in {}", image(space).string(),
              kManifestName);
}

}  // namespace keel::cli
