#include "files/root.h"

#include <archive.h>
#include <archive_entry.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <memory>
#include <utility>

#include "base/changes.h"
#include "files/listing.h"

namespace keel::files {
namespace {

using Archive = std::unique_ptr<archive, decltype(&archive_free)>;

constexpr size_t kRecord = 512;
constexpr size_t kPiece = 1 * MiB;
constexpr size_t kMostPathBytes = 64 * MiB;  // All of a root's together.

std::string complaint_of(const Archive& source) {
  const char* why = archive_error_string(source.get());
  return why != nullptr ? why : "it is damaged";
}

// Returns false at the end.
bool proceeds(const Archive& source, int status) {
  if (status < ARCHIVE_OK && status != ARCHIVE_WARN) throw Error{Errc::invalid, complaint_of(source)};
  return status != ARCHIVE_EOF;
}

// After most warnings libarchive has passed over a part of the archive. It does no harm if a name keeps its
// bytes for lack of a character set, or if an access list is left out. Only the text tells them apart.
bool proceeds_whole(const Archive& source, int status) {
  if (status == ARCHIVE_WARN) {
    const std::string why = complaint_of(source);
    if (why.find("can't be converted") == std::string::npos && why.find("SCHILY.acl") == std::string::npos)
      throw Error{Errc::invalid, why};
  }
  return proceeds(source, status);
}

timespec wall_clock() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return time;
}

std::filesystem::path from_top(const std::string& path) {
  return std::filesystem::path("/" + path).lexically_normal().relative_path();
}

// A root that was copied out of an export has the hidden folder too.
bool is_keels_own(const std::string& path) {
  const auto below_top = from_top(path);
  return !below_top.empty() && *below_top.begin() == kHiddenName;
}

class Unpacker {
 public:
  Unpacker(Blocks& disk, size_t most_bytes)
      : volume_(disk, Volume::Start::format, wall_clock),
        free_at_first_(volume_.usage()),
        most_bytes_(most_bytes) {}

  void unpack(std::string_view tar, std::string& current) {
    archive_read_support_format_tar(source_.get());
    proceeds(source_, archive_read_open_memory(source_.get(), tar.data(), tar.size()));
    for (archive_entry* entry = nullptr;
         proceeds_whole(source_, archive_read_next_header(source_.get(), &entry));) {
      const char* name = archive_entry_pathname(entry);
      current = name != nullptr ? name : "";
      add(*entry, current);
    }
    // libarchive takes an archive that stops between two entries as whole, and ignores what follows a record
    // of zeros. A whole one has two or more such records where the next entry would be, and nothing else.
    const std::string_view end =
        tar.substr(std::min<size_t>(archive_read_header_position(source_.get()), tar.size()));
    if (end.size() < 2 * kRecord || end.size() % kRecord != 0)
      throw Error{Errc::invalid, "the archive is cut short"};
    if (end.find_first_not_of('\0') != std::string_view::npos)
      throw Error{Errc::invalid, "the archive goes on after its end"};
    current = "/tmp";
    change([&] {
      if (const Place place = volume_.locate(kRoot, current, false); place.inode == 0)
        volume_.make(place, S_IFDIR | S_ISVTX | ACCESSPERMS);
    });
    // Links make a path longer than its entry's, and the root's listing holds each whole.
    size_t path_bytes = 0;
    walk(volume_, [&](const std::string& path, Inode, mode_t) {
      current = path;
      if (path.size() >= PATH_MAX) throw Refusal{ENAMETOOLONG};
      path_bytes += path.size();
      if (path_bytes > kMostPathBytes)
        throw Error{Errc::too_large, fmt::format("its paths take more than {} MiB", kMostPathBytes / MiB)};
      return true;
    });
  }

  void check_program(const std::string& path) {
    const Inode inode = volume_.locate(kRoot, path, true).inode;
    if (inode == 0) throw Refusal{ENOENT};
    std::string start(4, '\0');
    if (S_ISREG(volume_.status(inode).st_mode)) volume_.read(inode, 0, start);
    if (start != "\177ELF") throw Refusal{ENOEXEC};
  }

 private:
  void change(const std::function<void()>& steps) {
    volume_.change(steps);
    if ((free_at_first_.free_blocks - volume_.usage().free_blocks) * kBlockSize > most_bytes_)
      throw Error{Errc::too_large, fmt::format("the files take more than {} MiB", most_bytes_ / MiB)};
  }

  void add(archive_entry& entry, const std::string& path) {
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
    if (S_ISREG(mode)) fill(inode);
    const timespec time{archive_entry_mtime(&entry),
                        std::clamp(archive_entry_mtime_nsec(&entry), 0L, 999'999'999L)};
    change([&] {
      volume_.set(inode, {mode, static_cast<uid_t>(archive_entry_uid(&entry)),
                          static_cast<gid_t>(archive_entry_gid(&entry)), time, time});
      volume_.set_stamp(inode, Volume::kNoHash);
    });
  }

  void fill(Inode file) {
    const void* data = nullptr;
    size_t size = 0;
    for (int64_t at = 0;
         proceeds_whole(source_, archive_read_data_block(source_.get(), &data, &size, &at));) {
      const std::string_view bytes(static_cast<const char*>(data), size);
      for (size_t done = 0; done < size; done += kPiece)
        change([&] { volume_.write(file, at + done, bytes.substr(done, kPiece)); });
    }
  }

  Archive source_{archive_read_new(), archive_free};
  Volume volume_;
  Volume::Usage free_at_first_;
  size_t most_bytes_;
  std::set<std::string> left_out_;  // Devices and pipes, whose hard links go with them.
};

la_ssize_t append(archive*, void* out, const void* data, size_t size) {
  static_cast<std::string*>(out)->append(static_cast<const char*>(data), size);
  return static_cast<la_ssize_t>(size);
}

// The bytes of a file that are not in holes.
uint64_t data_bytes(archive_entry* entry) {
  if (archive_entry_sparse_reset(entry) == 0) return archive_entry_size(entry);
  uint64_t total = 0;
  for (la_int64_t at = 0, size = 0; archive_entry_sparse_next(entry, &at, &size) == ARCHIVE_OK;)
    total += size;
  return total;
}

// After a `path` record libarchive writes a sparse file's name again, cut to fit the old header, and its
// reader prefers that. Readers skip a key that they do not know.
void disable_shortened_name(std::string& header, std::string_view path) {
  const std::string record = fmt::format(" path={}\n", path);
  const size_t found = header.find(record);
  if (found == std::string::npos) return;
  if (const size_t key = header.find(" GNU.sparse.name=", found + record.size()); key != std::string::npos)
    header.replace(key + 1, 3, "OLD");
}

// One entry with no end after it, in the pax format: libarchive writes holes in no other.
std::string pack_sparse_file(const Archive& source, archive_entry* entry, const std::string& piece) {
  std::string tar;
  const Archive sink(archive_write_new(), archive_free);
  archive_write_set_format_pax_restricted(sink.get());
  archive_write_set_options(sink.get(), "hdrcharset=BINARY");
  archive_write_set_bytes_per_block(sink.get(), 0);
  archive_entry_unset_atime(entry);
  archive_entry_unset_ctime(entry);
  proceeds(sink, archive_write_open(sink.get(), &tar, nullptr, append, nullptr));
  proceeds(sink, archive_write_header(sink.get(), entry));
  disable_shortened_name(tar, archive_entry_pathname(entry));
  const void* data = nullptr;
  size_t size = 0;
  for (la_int64_t at = 0, done = 0;
       proceeds(source, archive_read_data_block(source.get(), &data, &size, &at));) {
    // It must be given the holes too, but does not look at them.
    for (; done < at; done = std::min(at, done + std::ssize(piece)))
      archive_write_data(sink.get(), piece.data(), std::min(at - done, std::ssize(piece)));
    archive_write_data(sink.get(), data, size);
    done += static_cast<la_int64_t>(size);
  }
  proceeds(sink, archive_write_finish_entry(sink.get()));
  return std::exchange(tar, {});
}

}  // namespace

void SparseDisk::read(uint32_t block, Block& out) const {
  const auto found = blocks_.find(block);
  out = found != blocks_.end() ? found->second : Block{};
}

void SparseDisk::write_together(const BlockMap& blocks) {
  for (const auto& [number, content] : blocks) {
    if (all_zeros(content.data())) {
      blocks_.erase(number);
    } else {
      blocks_[number] = content;
    }
  }
}

std::string SparseDisk::take_changes(std::string_view before) {
  std::string changes(before);
  changes.reserve(before.size() + blocks_.size() * kMaxPatchSize);
  for (; !blocks_.empty(); blocks_.erase(blocks_.begin())) {
    const auto& [number, content] = *blocks_.begin();
    std::array<char, kMaxPatchSize> patch;
    changes.append(patch.data(), write_page_patch(patch.data(), Space::disk, number, content.data()));
  }
  return changes;
}

Result<> unpack_root(std::string_view tar, const std::optional<std::string>& program, Blocks& disk,
                     size_t most_bytes) {
  std::string current;
  try {
    Unpacker unpacker(disk, most_bytes);
    unpacker.unpack(tar, current);
    if (program) unpacker.check_program(current = *program);
    return {};
  } catch (const Refusal& refusal) {
    if (refusal.error == ENOSPC)
      return fail(Errc::too_large, "the root does not fit a disk of {} MiB", disk.count() * kBlockSize / MiB);
    return fail(Errc::invalid, "{} in the root: {}", current.substr(0, NAME_MAX),
                strerrordesc_np(refusal.error));
  } catch (const Error& error) {
    return fail(error.code, "cannot unpack the root, which must be an uncompressed tar archive: {}",
                error.message);
  }
}

Result<std::string> pack_folder(const std::filesystem::path& folder, size_t most_bytes,
                                const std::vector<std::filesystem::path>& left_out) try {
  std::string tar;
  std::string sparse_files;  // Those that fit only without their holes.
  const Archive source(archive_read_disk_new(), archive_free);
  const Archive sink(archive_write_new(), archive_free);
  const std::unique_ptr<archive_entry_linkresolver, decltype(&archive_entry_linkresolver_free)> links(
      archive_entry_linkresolver_new(), archive_entry_linkresolver_free);
  archive_write_set_format_gnutar(sink.get());  // It keeps names as bytes, and no time of access.
  archive_entry_linkresolver_set_strategy(links.get(), ARCHIVE_FORMAT_TAR_GNUTAR);
  proceeds(sink, archive_write_open(sink.get(), &tar, nullptr, append, nullptr));
  const std::string top = folder / ".";
  proceeds(source, archive_read_disk_open(source.get(), top.c_str()));
  std::string piece(kPiece, '\0');
  for (archive_entry* entry = nullptr; proceeds(source, archive_read_next_header(source.get(), &entry));) {
    archive_read_disk_descend(source.get());
    const auto is_this = [entry](const std::filesystem::path& file) {
      struct stat status {};
      return stat(file.c_str(), &status) == 0 && status.st_dev == archive_entry_dev(entry) &&
             std::cmp_equal(status.st_ino, archive_entry_ino64(entry));
    };
    if (archive_entry_filetype(entry) == AE_IFSOCK || std::ranges::any_of(left_out, is_this)) continue;
    archive_entry_copy_pathname(entry,
                                std::string(archive_entry_pathname(entry)).substr(top.size() - 1).c_str());
    archive_entry* spare = nullptr;
    archive_entry_linkify(links.get(), &entry, &spare);
    const size_t used = sparse_files.size() + tar.size();
    if (used + archive_entry_size(entry) > most_bytes) {
      if (used + data_bytes(entry) > most_bytes)
        return fail(Errc::too_large, "{} holds more than {} MiB", folder.native(), most_bytes / MiB);
      sparse_files += pack_sparse_file(source, entry, piece);
      continue;
    }
    proceeds(sink, archive_write_header(sink.get(), entry));
    for (la_ssize_t size = archive_entry_size(entry); size > 0;) {
      size = archive_read_data(source.get(), piece.data(), piece.size());
      if (size < 0) proceeds(source, ARCHIVE_FATAL);
      archive_write_data(sink.get(), piece.data(), size);
    }
  }
  proceeds(sink, archive_write_close(sink.get()));
  tar.insert(0, sparse_files);
  return tar;
} catch (const Error& error) {
  return fail(error.code, "cannot read {}: {}", folder.native(), error.message);
}

}  // namespace keel::files
