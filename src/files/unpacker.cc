#include "files/unpacker.h"

#include <algorithm>
#include <climits>

#include "base/bytes.h"
#include "files/listing.h"

namespace keel::files {
namespace {

constexpr size_t kPiece = 1 * MiB;
constexpr size_t kMostPathBytes = 64 * MiB;  // All of a root's together.

// A root that was copied out of an export has the hidden folder too.
bool is_keels_own(const std::string& path) {
  const auto below_top = from_top(path);
  return !below_top.empty() && *below_top.begin() == kHiddenName;
}

}  // namespace

Unpacker::Unpacker(Blocks& disk, size_t most_bytes, std::function<timespec()> clock, std::string& current)
    : volume_(disk, Volume::Start::format, std::move(clock)),
      free_at_first_(volume_.usage()),
      most_bytes_(most_bytes),
      current_(current) {}

void Unpacker::unpack(std::string_view tar, const std::function<bool(const std::string&)>& wanted) {
  const std::string_view end =
      each_entry(tar, [&](const Archive& source, archive_entry& entry, const std::string& path) {
        if (wanted(path)) add(source, entry, current_ = path);
      });
  // libarchive takes an archive that stops between two entries as whole, and ignores what follows a record
  // of zeros. A whole one has two or more such records where the next entry would be, and nothing else.
  if (end.size() < 2 * kTarRecord || end.size() % kTarRecord != 0)
    throw Error{Errc::invalid, "the archive is cut short"};
  if (end.find_first_not_of('\0') != std::string_view::npos)
    throw Error{Errc::invalid, "the archive goes on after its end"};
  walk(volume_, [this](const std::string& path, Inode inode, mode_t type) {
    if (const auto time = folder_times_.find(path); S_ISDIR(type) && time != folder_times_.end())
      change([&] {
        volume_.set(inode, {.modified = time->second});
        volume_.set_stamp(inode, Volume::kNoHash);
      });
    return path.size() < PATH_MAX;
  });
}

void Unpacker::check_paths() {
  // Links make a path longer than its entry's, and the root's listing holds each whole.
  size_t path_bytes = 0;
  walk(volume_, [&](const std::string& path, Inode, mode_t) {
    current_ = path;
    if (path.size() >= PATH_MAX) throw Refusal{ENAMETOOLONG};
    path_bytes += path.size();
    if (path_bytes > kMostPathBytes)
      throw Error{Errc::too_large, fmt::format("its paths take more than {} MiB", kMostPathBytes / MiB)};
    return true;
  });
}

void Unpacker::change(const std::function<void()>& steps) {
  volume_.change(steps);
  // More can be free than at first, once a layer has removed /lost+found.
  if (free_at_first_.free_blocks > volume_.usage().free_blocks + most_bytes_ / kBlockSize)
    throw Error{Errc::too_large, fmt::format("the files take more than {} MiB", most_bytes_ / MiB)};
}

void Unpacker::add(const Archive& source, archive_entry& entry, const std::string& path) {
  const mode_t mode = archive_entry_mode(&entry);
  const char* original = archive_entry_hardlink(&entry);
  const char* target = S_ISLNK(mode) ? archive_entry_symlink(&entry) : nullptr;
  const bool kept = original != nullptr ? !left_out_.contains(from_top(original))
                                        : S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode);
  if (!kept) return static_cast<void>(left_out_.insert(from_top(path)));
  left_out_.erase(from_top(path));
  if (path.size() >= PATH_MAX) throw Refusal{ENAMETOOLONG};
  if (is_keels_own(path)) return;
  Inode inode = 0;
  change([&] {
    Place place = volume_.make_way(path);  // An archive need not list the folders on the way.
    const Inode linked = original != nullptr ? volume_.locate(kRoot, original, false).inode : 0;
    if (original != nullptr && linked == 0) throw Refusal{ENOENT};
    inode = place.inode;
    if (inode != 0 && (inode == linked || (S_ISDIR(mode) && volume_.is_folder(inode)))) return;
    if (inode != 0) {  // The later entry wins.
      if (!place.has_own_name()) throw Refusal{EISDIR};
      volume_.remove(place);
      volume_.free_orphans([](Inode) { return false; });
      place.inode = 0;
    }
    if (linked != 0) return volume_.link(place, linked);
    inode = volume_.make(place, mode, target != nullptr ? target : "");
    if (S_ISREG(mode)) volume_.resize(inode, archive_entry_size(&entry));
  });
  if (original != nullptr) return;
  if (S_ISREG(mode)) fill(source, inode);
  const timespec time{archive_entry_mtime(&entry),
                      std::clamp(archive_entry_mtime_nsec(&entry), 0L, 999'999'999L)};
  if (S_ISDIR(mode)) folder_times_[("/" / from_top(path) / "").parent_path()] = time;
  change([&] {
    volume_.set(inode, {mode, static_cast<uid_t>(archive_entry_uid(&entry)),
                        static_cast<gid_t>(archive_entry_gid(&entry)), time, time});
    volume_.set_stamp(inode, Volume::kNoHash);
  });
}

void Unpacker::fill(const Archive& source, Inode file) {
  const void* data = nullptr;
  size_t size = 0;
  for (int64_t at = 0; proceeds_whole(source, archive_read_data_block(source.get(), &data, &size, &at));) {
    const std::string_view bytes(static_cast<const char*>(data), size);
    for (size_t done = 0; done < size; done += kPiece)
      change([&] { volume_.write(file, at + done, bytes.substr(done, kPiece)); });
  }
}

}  // namespace keel::files
