#include "files/copy.h"

#include <algorithm>
#include <climits>
#include <ranges>

#include "base/hash.h"
#include "files/tar.h"
#include "files/volume.h"
#include "protocol/limits.h"
#include "protocol/wire/reasons.h"

namespace keel::files {
namespace {

constexpr mode_t kKeptPermissions = ACCESSPERMS | S_ISVTX;  // The owner changes, so no set-ID bit may stay.
constexpr mode_t kUnlistedFolder = S_IFDIR | 0755;

Error too_large() {
  return {Errc::too_large, fmt::format("a copy may have at most {} MiB, in {} files and folders",
                                       limits::kCopyBytes / MiB, limits::kCopyEntries)};
}

Error bad_entry(std::string_view path, std::string_view why) {
  return {Errc::invalid, fmt::format("{} {}", path.substr(0, NAME_MAX), why)};
}

bool is_name(std::string_view name) {
  return !name.empty() && name != "." && name != ".." && name.size() <= NAME_MAX &&
         name.find('\0') == std::string_view::npos;
}

std::string below_top(const std::string& path) {
  std::string below;
  for (const auto part : std::views::split(path, '/')) {
    const std::string_view name(part.begin(), part.end());
    if (name == ".." || path.starts_with('/')) throw bad_entry(path, "leads out of the archive");
    if (!name.empty() && name != ".") below.append(1, '/').append(name);
  }
  return below;
}

CopyEntry entry_of(archive_entry& entry, const std::string& path) {
  const mode_t mode = archive_entry_mode(&entry);
  CopyEntry copied{.path = below_top(path), .mode = mode, .modified = archive_entry_mtime(&entry)};
  if (const char* original = archive_entry_hardlink(&entry)) {
    copied.mode = S_IFREG | (mode & ALLPERMS);
    copied.target = below_top(original);
    if (copied.target.empty()) throw bad_entry(path, "is a hard link to no earlier file");
  } else if (const char* target = archive_entry_symlink(&entry); target != nullptr && S_ISLNK(mode)) {
    copied.target = target;
  } else if (S_ISREG(mode)) {
    copied.size = archive_entry_size(&entry);
  }
  return copied;
}

void write_header(const Archive& sink, const CopyEntry& entry, const std::string& top) {
  const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> header(archive_entry_new(),
                                                                             archive_entry_free);
  archive_entry_copy_pathname(header.get(), (top + entry.path).c_str());
  archive_entry_set_mode(header.get(), entry.mode);
  archive_entry_set_size(header.get(), static_cast<la_int64_t>(entry.size));
  archive_entry_set_mtime(header.get(), entry.modified, 0);
  if (S_ISLNK(entry.mode)) {
    archive_entry_copy_symlink(header.get(), entry.target.c_str());
  } else if (!entry.target.empty()) {
    archive_entry_copy_hardlink(header.get(), (top + entry.target).c_str());
  }
  proceeds(sink, archive_write_header(sink.get(), header.get()));
}

// With the zeros too.
void each_part(const Copy::Item& item, const std::function<void(std::string_view)>& visit) {
  static const std::string kZeros(kMostCopyData, '\0');
  uint64_t done = 0;
  const auto zeros_until = [&](uint64_t end) {
    for (; done < end; done = std::min(end, done + kZeros.size()))
      visit(std::string_view(kZeros).substr(0, end - done));
  };
  for (const CopyData& data : item.data) {
    zeros_until(data.offset);
    visit(data.bytes.view());
    done += data.bytes.size();
  }
  zeros_until(item.entry.size);
}

}  // namespace

void Copy::add(CopyEntry entry) {
  const std::string shown = "." + entry.path;
  const auto type_at = [this](std::string_view path) {
    const auto found = by_path_.find(path);
    return found == by_path_.end() ? 0 : items_[found->second].entry.mode & S_IFMT;
  };
  const size_t slash = entry.path.rfind('/');
  const std::string_view path = entry.path;
  if (path.size() >= PATH_MAX || entry.target.size() >= PATH_MAX)
    throw bad_entry(shown, "is too long a path");
  if (!path.empty() && (slash == std::string::npos || !is_name(path.substr(slash + 1))))
    throw bad_entry(shown, "is no valid name");
  if (!path.empty() && type_at(path.substr(0, slash)) != S_IFDIR)
    throw bad_entry(shown, "lies behind a link or a file, and not in a folder");
  if (by_path_.contains(path)) throw bad_entry(shown, "comes twice");
  const bool has_content = S_ISREG(entry.mode) && entry.target.empty();
  if (S_ISREG(entry.mode) && !has_content && type_at(entry.target) != S_IFREG)
    throw bad_entry(shown, "is a hard link to no earlier file");
  if (!S_ISREG(entry.mode) && !(entry.target.empty() ? S_ISDIR(entry.mode) : S_ISLNK(entry.mode)))
    throw bad_entry(shown, "is not a file, a folder or a link");
  if (!has_content) entry.size = 0;
  if (entry.size > limits::kCopyBytes - bytes_ || items_.size() == limits::kCopyEntries) throw too_large();
  entry.mode &= S_IFMT | kKeptPermissions;
  bytes_ += entry.size;
  by_path_[entry.path] = items_.size();
  items_.push_back({std::move(entry), {}});
}

void Copy::add(CopyData data) {
  Item* item = items_.empty() ? nullptr : &items_.back();
  if (item == nullptr || data.offset > item->entry.size ||
      data.bytes.size() > item->entry.size - data.offset ||
      (!item->data.empty() && data.offset < item->data.back().offset + item->data.back().bytes.size()))
    throw Error{Errc::invalid, "a file's content is out of order"};
  item->data.push_back(std::move(data));
}

// An archive need not list a folder, or may do so after what is in it.
void Copy::add_with_parents(CopyEntry entry) {
  const std::string_view path = entry.path;
  for (size_t slash = 0; slash < path.size(); slash = path.find('/', slash + 1)) {
    if (!by_path_.contains(path.substr(0, slash)))
      add({std::string(path.substr(0, slash)), kUnlistedFolder, 0, entry.modified});
  }
  const auto known = by_path_.find(path);
  if (known == by_path_.end() || !S_ISDIR(entry.mode) || !S_ISDIR(items_[known->second].entry.mode))
    return add(std::move(entry));
  items_[known->second].entry.mode = S_IFDIR | (entry.mode & kKeptPermissions);
  items_[known->second].entry.modified = entry.modified;
}

Result<Copy> Copy::of_file(const Bytes& content, uint32_t permissions, int64_t modified) try {
  Copy copy;
  copy.add({"", S_IFREG | (permissions & ALLPERMS), content.size(), modified});
  copy.add(CopyData{0, content});
  return copy;
} catch (const Error& error) {
  return tl::unexpected(error);
}

Result<Copy> Copy::from_tar(const Bytes& tar, const std::string& top) try {
  const std::string prefix = below_top(top);
  const auto leave_top = [&](std::string& path) {
    if (!(path + '/').starts_with(prefix + '/')) throw bad_entry(path, "was not asked for");
    path.erase(0, prefix.size());
  };
  Copy copy;
  if (prefix.empty()) copy.add({"", kUnlistedFolder});
  const std::string_view end = each_entry(tar.view(), [&](const Archive& source, archive_entry& header,
                                                          const std::string& path) {
    CopyEntry entry = entry_of(header, path);
    leave_top(entry.path);
    if (S_ISREG(entry.mode) && !entry.target.empty()) leave_top(entry.target);
    const bool has_content = entry.size > 0;
    if (prefix.empty() && copy.items_.front().entry.modified == 0)
      copy.items_.front().entry.modified = entry.modified;
    copy.add_with_parents(std::move(entry));
    const void* data = nullptr;
    size_t size = 0;
    for (int64_t at = 0;
         has_content && proceeds_whole(source, archive_read_data_block(source.get(), &data, &size, &at));) {
      // libarchive does not promise to point into the archive, though it does so for one in memory.
      const size_t offset = reinterpret_cast<uintptr_t>(data) - reinterpret_cast<uintptr_t>(tar.data());
      copy.add(CopyData{static_cast<uint64_t>(at),
                        offset < tar.size() ? tar.slice(offset, size)
                                            : Bytes(std::string(static_cast<const char*>(data), size))});
    }
  });
  if (copy.items_.empty() || end.size() < 2 * kTarRecord || !is_hole(end))
    return fail(Errc::invalid, "cannot copy the archive: it is cut short, or goes on after its end");
  return copy;
} catch (const Error& error) {
  return error.code == Errc::too_large ? tl::unexpected(error)
                                       : reword(error, "cannot copy the archive: {}", error.message);
}

Result<Copy> Copy::from_pieces(const std::vector<Bytes>& pieces) try {
  Copy copy;
  for (const Bytes& piece : pieces) {
    for (Decoder decoder(piece); decoder.left() > 0;) {
      auto step = decoder.next<CopyStep>();
      if (!decoder.ok()) throw Error{Errc::invalid, "a piece is malformed"};
      if (auto* entry = std::get_if<CopyEntry>(&step)) copy.add(std::move(*entry));
      if (auto* data = std::get_if<CopyData>(&step)) copy.add(std::move(*data));
      if (const auto* verdict = std::get_if<CopyVerdict>(&step);
          verdict != nullptr && (verdict->error != 0 || !copy.items_.empty()))
        return check_verdict(*verdict).map([&] { return std::move(copy); });
    }
  }
  throw Error{Errc::invalid, "it has no end"};
} catch (const Error& error) {
  return fail(Errc::conflict, "the VM's file system is damaged: {}", error.message);
}

size_t Copy::files() const {
  return std::ranges::count_if(items_, [](const Item& item) { return !S_ISDIR(item.entry.mode); });
}

bool Copy::is_folder() const { return S_ISDIR(items_.front().entry.mode); }

uint64_t Copy::hash_of_contents() const {
  std::map<std::string_view, uint64_t> hashes;
  for (const Item& item : items_) {
    const CopyEntry& entry = item.entry;
    XXH3_state_t state{};
    XXH3_64bits_reset_withSeed(&state, hash64(entry.target, entry.mode & S_IFMT));
    each_part(item, [&](std::string_view part) { XXH3_64bits_update(&state, part.data(), part.size()); });
    const bool is_hard_link = S_ISREG(entry.mode) && !entry.target.empty();
    hashes[entry.path] = is_hard_link ? hashes.at(entry.target) : XXH3_64bits_digest(&state);
  }
  uint64_t all = 0;
  for (const auto& [path, hash] : hashes) all = hash64(path, hash64(encode(hash), all));
  return all;
}

std::vector<Bytes> Copy::to_pieces(CopyBegin begin, CopyName name) const {
  std::vector<CopyStep> steps;
  for (const auto& [entry, content] : items_) {
    steps.emplace_back(entry);
    begin.inodes += S_ISREG(entry.mode) && !entry.target.empty() ? 0 : 1;
    uint64_t bytes = S_ISDIR(entry.mode) ? kBlockSize : 0;
    for (const CopyData& data : content) {
      for (size_t at = 0; at < data.bytes.size(); at += kMostCopyData) {
        const Bytes part = data.bytes.slice(at, kMostCopyData);
        if (is_hole(part.view())) continue;
        steps.emplace_back(CopyData{data.offset + at, part});
        bytes += part.size();
      }
    }
    begin.blocks += (bytes + kBlockSize - 1) / kBlockSize;
  }
  std::vector<Bytes> pieces;
  PieceWriter out([&](std::string_view piece) { pieces.emplace_back(std::string(piece)); });
  out.add(begin);
  out.add(name);
  for (const CopyStep& step : steps) out.add(step);
  out.add(CopyEnd{});
  out.flush();
  return pieces;
}

Result<std::string> Copy::to_tar(const std::string& top) const try {
  std::string tar;
  tar.reserve(bytes_ + 4 * kTarRecord * items_.size() + 16 * KiB);
  const Archive sink = write_gnu_tar(tar);
  for (const Item& item : items_) {
    write_header(sink, item.entry, top);
    each_part(item, [&](std::string_view part) { archive_write_data(sink.get(), part.data(), part.size()); });
  }
  proceeds(sink, archive_write_close(sink.get()));
  if (tar.size() > kLargestCopyArchive)
    return fail(Errc::too_large, "the archive would be over {} MiB", kLargestCopyArchive / MiB);
  return tar;
} catch (const Error& error) {
  return fail(Errc::conflict, "cannot make the archive: {}", error.message);
}

std::string Copy::to_content() const {
  std::string content;
  content.reserve(bytes_);
  each_part(items_.front(), [&](std::string_view part) { content += part; });
  return content;
}

std::string name_to_copy(std::string_view path) {
  path = path.substr(0, path.find_last_not_of('/') + 1);
  path.remove_prefix(path.rfind('/') + 1);
  return path == "." || path == ".." ? "" : std::string(path);
}

Result<> check_verdict(const CopyVerdict& verdict) {
  const std::string_view path = std::string_view(verdict.path).substr(0, PATH_MAX);
  switch (verdict.error) {
    case 0:
      return {};
    case ENOENT:
      return fail(Errc::not_found, reason::kNoSuchPath, "the VM has no {}, or no folder on the way there",
                  path);
    case ENOTDIR:
      return fail(Errc::conflict, reason::kWrongFileType, "{} in the VM is not a folder, or not in one",
                  path);
    case EISDIR:
      return fail(Errc::conflict, reason::kWrongFileType, "{} in the VM is a folder", path);
    case ENXIO:
      return fail(Errc::conflict, reason::kWrongFileType, "{} in the VM is a socket", path);
    case ENOSPC:
      return fail(Errc::conflict, reason::kNoRoom,
                  "the VM's disk has no room for the copy; see `keel vm grow`");
    case ENOMEM:
      return fail(Errc::conflict, reason::kNoRoom, "the VM has too little free memory for the copy");
    case EPERM:
      return fail(Errc::invalid, "the name /{} is Keel's", kHiddenName);
    case EALREADY:
      return fail(Errc::conflict, reason::kOtherCopy,
                  "nothing was copied, because an earlier copy with this `request` had other files or "
                  "another target");
    case ESTALE:
      return fail(Errc::conflict, reason::kOtherCopy,
                  "nothing was copied, because release 0.5.0 made copies into this VM and kept no names, so "
                  "it may have made "
                  "this one. Once none of those can be repeated, make one copy with --old-copies-settled");
    case E2BIG:
      return fail(Errc::conflict, reason::kNoRoom,
                  "the copy would change too many of the VM's folders in one step. Copy it in parts");
    case EFBIG:
      return tl::unexpected(too_large());
    default:
      return fail(Errc::conflict, "{} in the VM: {}", path, std::generic_category().message(verdict.error));
  }
}

}  // namespace keel::files
