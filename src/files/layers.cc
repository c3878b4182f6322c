#include "files/layers.h"

#include <algorithm>
#include <climits>
#include <cstring>

#include "files/listing.h"

namespace keel::files {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kScratchBlocks = 10 * GiB / kBlockSize;  // Enough for any image.
constexpr size_t kPiece = 1 * MiB;
constexpr std::string_view kWhiteout = ".wh.";        // Before a name: the layers below lose that name.
constexpr std::string_view kOpaque = ".wh..wh..opq";  // They lose all that they have in this folder.

bool is_no_marker(const std::string& path) {
  return !path.starts_with(kWhiteout) && path.find(fmt::format("/{}", kWhiteout)) == std::string::npos;
}

// Absolute, and without the slash that ends a folder's entry.
fs::path plain(const std::string& path) {
  const fs::path normal = "/" / from_top(path);
  return normal.has_filename() ? normal : normal.parent_path();
}

}  // namespace

Layers::Layers(size_t most_bytes)
    : disk_(kScratchBlocks),
      unpacker_(
          disk_, most_bytes, [] { return timespec{}; }, current_) {}

Result<> Layers::attempt(const std::function<void()>& steps) try {
  steps();
  return {};
} catch (const Refusal& refusal) {
  if (refusal.error == ENOSPC) return fail(Errc::too_large, "there are too many files");
  return fail(Errc::invalid, "{}: {}", current_.substr(0, NAME_MAX), strerrordesc_np(refusal.error));
} catch (const Error& error) {
  return tl::unexpected(error);
}

Result<> Layers::add(std::string tar) {
  const size_t given = tar.size();
  // `umoci insert` stops after the last file's last byte, and container engines accept that.
  tar.resize((tar.size() + kTarRecord - 1) / kTarRecord * kTarRecord + 2 * kTarRecord);
  return attempt([&] {
    each_entry(tar, [given](const Archive& source, archive_entry& entry, const std::string&) {
      if (archive_filter_bytes(source.get(), 0) + data_bytes(&entry) > given)
        throw Error{Errc::invalid, "the archive is cut short"};
    });
    clear_way(tar);
    unpacker_.unpack(tar, is_no_marker);
  });
}

// Removes what the layer hides or replaces. That comes before any of its files, since a marker applies only
// to the layers below, wherever in the archive it stands.
void Layers::clear_way(std::string_view tar) {
  std::map<std::pair<size_t, std::string>, bool> is_folder;  // By depth and path.
  each_entry(tar, [&](const Archive&, archive_entry& entry, const std::string& path) {
    if (path.size() >= PATH_MAX) throw Error{Errc::invalid, "a path is too long"};
    const std::string whole = plain(path);
    is_folder[{std::ranges::count(whole, '/'), whole}] =
        archive_entry_filetype(&entry) == AE_IFDIR && archive_entry_hardlink(&entry) == nullptr;
  });
  // From the top down, so that a link which goes is gone before a path below it could reach its target.
  for (const auto& [key, folder] : is_folder) {
    const fs::path path = current_ = key.second;
    const std::string name = path.filename();
    if (name == kOpaque) {
      const Inode opaque = find(path.parent_path(), true).inode;
      for (const Place& place : contents_of(opaque)) remove_all(place);
    } else if (name.starts_with(kWhiteout)) {
      const std::string hidden = name.substr(kWhiteout.size());
      if (!Place{.name = hidden}.has_own_name()) throw Refusal{EINVAL};
      remove_all(find(path.parent_path() / hidden, false));
    } else if (const Place old = find(path, false);
               old.inode != 0 && old.has_own_name() && !(folder && volume_.is_folder(old.inode))) {
      remove_all(old);
    }
  }
}

// Its inode is 0 if the way there is missing too.
Place Layers::find(const std::string& path, bool follow) try {
  return volume_.locate(kRoot, path, follow);
} catch (const Refusal&) {
  return {};
}

std::vector<Place> Layers::contents_of(Inode folder) {
  std::vector<Place> places;
  if (folder == 0 || !volume_.is_folder(folder)) return places;
  volume_.list(folder, 0, [&](const Entry& entry) {
    if (Place place{folder, std::string(entry.name), entry.inode}; place.has_own_name())
      places.push_back(std::move(place));
    return true;
  });
  return places;
}

void Layers::remove_all(const Place& place) {
  if (place.inode == 0) return;
  std::vector<Place> doomed{place};
  for (size_t next = 0; next < doomed.size(); ++next)
    std::ranges::move(contents_of(doomed[next].inode), std::back_inserter(doomed));
  for (; !doomed.empty(); doomed.pop_back()) {
    volume_.change([&] {
      volume_.remove(doomed.back());
      volume_.free_orphans([](Inode) { return false; });
    });
  }
}

Result<> Layers::make_folder(const std::string& path) {
  current_ = path;
  return attempt([&] {
    unpacker_.change([&] {
      if (!volume_.is_folder(volume_.make_way(path + "/.").inode)) throw Refusal{ENOTDIR};
    });
  });
}

std::optional<Layers::File> Layers::read(const std::string& path, size_t most_bytes) {
  const Inode inode = find(path, true).inode;
  const mode_t mode = inode == 0 ? 0 : volume_.status(inode).st_mode;
  if (!S_ISREG(mode)) return std::nullopt;
  File file{mode & ALLPERMS, std::string(most_bytes, '\0')};
  file.start.resize(volume_.read(inode, 0, file.start));
  return file;
}

Result<std::string> Layers::pack(size_t most_bytes) {
  std::string tar;
  std::string piece(kPiece, '\0');
  std::map<Inode, std::string> first_names;
  const auto check_room = [&](uint64_t more) {
    if (tar.size() + more > most_bytes)
      throw Error{Errc::too_large, fmt::format("the files take more than {} MiB", most_bytes / MiB)};
  };
  const auto write = [&](const Archive& sink, const std::string& path, Inode inode) {
    const struct stat status = volume_.status(inode);
    const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> entry(archive_entry_new(),
                                                                              archive_entry_free);
    archive_entry_copy_stat(entry.get(), &status);
    archive_entry_copy_pathname(entry.get(), path.c_str());
    const auto [first, is_first] = first_names.try_emplace(inode, path);
    const int64_t size = is_first && S_ISREG(status.st_mode) ? status.st_size : 0;
    archive_entry_set_size(entry.get(), size);
    if (!is_first) {
      archive_entry_copy_hardlink(entry.get(), first->second.c_str());
    } else if (S_ISLNK(status.st_mode)) {
      archive_entry_copy_symlink(entry.get(), volume_.read_link(inode).c_str());
    }
    check_room(size);
    proceeds(sink, archive_write_header(sink.get(), entry.get()));
    for (int64_t at = 0; at < size; at += kPiece)
      archive_write_data(sink.get(), piece.data(), volume_.read(inode, at, piece));
  };
  const Result<> packed = attempt([&] {
    unpacker_.check_paths();
    tar.reserve(std::min(most_bytes, 2 * disk_.bytes_held()));
    const Archive sink = write_gnu_tar(tar);
    walk(volume_, [&](const std::string& path, Inode inode, mode_t) {
      write(sink, "." + path, inode);
      return true;
    });
    proceeds(sink, archive_write_close(sink.get()));
    check_room(0);
  });
  return packed.map([&] { return std::move(tar); });
}

}  // namespace keel::files
