#include "files/root.h"

#include <algorithm>
#include <climits>
#include <cstring>
#include <memory>
#include <utility>

#include "files/unpacker.h"

namespace keel::files {
namespace {

constexpr size_t kPiece = 1 * MiB;
constexpr size_t kLargeArchive = 512 * MiB;

timespec wall_clock() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return time;
}

void check_program(Volume& volume, const std::string& path) {
  const Inode inode = volume.locate(kRoot, path, true).inode;
  if (inode == 0) throw Refusal{ENOENT};
  std::string start(4, '\0');
  if (S_ISREG(volume.status(inode).st_mode)) volume.read(inode, 0, start);
  if (start != "\177ELF" && !start.starts_with("#!")) throw Refusal{ENOEXEC};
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

// So that a folder gives the same archive however often it is read.
void keep_only_what_a_vm_does(archive_entry* entry) {
  archive_entry_unset_atime(entry);
  archive_entry_unset_ctime(entry);
  archive_entry_unset_birthtime(entry);
  archive_entry_sparse_clear(entry);
  archive_entry_xattr_clear(entry);
  archive_entry_acl_clear(entry);
  archive_entry_set_fflags(entry, 0, 0);
}

}  // namespace

Result<> unpack_root(std::string_view tar, const std::optional<std::string>& program, Blocks& disk,
                     size_t most_bytes) {
  std::string current;
  try {
    Unpacker unpacker(disk, most_bytes, wall_clock, current);
    Volume& volume = unpacker.volume();
    unpacker.unpack(tar, [](const std::string&) { return true; });
    current = "/tmp";
    unpacker.change([&] {
      if (const Place place = volume.locate(kRoot, current, false); place.inode == 0)
        volume.make(place, S_IFDIR | S_ISVTX | ACCESSPERMS);
    });
    unpacker.check_paths();
    if (program) check_program(volume, current = *program);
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
                                const std::vector<std::filesystem::path>& left_out, Times times) try {
  std::string tar;
  const size_t plain_bytes = std::min(most_bytes, kLargeArchive);
  tar.reserve(plain_bytes);  // Only what is used takes memory, and to grow would copy all of that again.
  std::string sparse_files;  // Those whose holes would make the archive large.
  const Archive source(archive_read_disk_new(), archive_free);
  const Archive sink = times == Times::exact ? write_pax_tar(tar) : write_gnu_tar(tar);
  const std::unique_ptr<archive_entry_linkresolver, decltype(&archive_entry_linkresolver_free)> links(
      archive_entry_linkresolver_new(), archive_entry_linkresolver_free);
  archive_entry_linkresolver_set_strategy(links.get(), ARCHIVE_FORMAT_TAR_GNUTAR);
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
    const uint64_t whole = archive_entry_size(entry);
    const uint64_t data = std::min(whole, data_bytes(entry));
    if (used + data > most_bytes)
      return fail(Errc::too_large, "{} holds more than {} MiB", folder.native(), most_bytes / MiB);
    if (data < whole && used + whole > plain_bytes) {
      sparse_files += pack_sparse_file(source, entry, piece);
      continue;
    }
    keep_only_what_a_vm_does(entry);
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
