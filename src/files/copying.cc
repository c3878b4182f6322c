#include "files/copying.h"

#include <algorithm>
#include <climits>

#include "files/copy_names.h"
#include "protocol/limits.h"

namespace keel::files {
namespace {

constexpr const char* kIncoming = "incoming";
constexpr const char* kCopies = "copies";
constexpr const char* kSettled = "copies-settled";

Place place_in(Volume& volume, Inode folder, std::string name) {
  const Inode inode = folder != 0 ? volume.find(folder, name) : 0;
  return {folder, std::move(name), inode};
}

std::vector<Place> places_in(Volume& volume, Inode folder) {
  std::vector<Place> places;
  volume.list(folder, 0, [&](const Entry& entry) {
    if (Place place{folder, std::string(entry.name), entry.inode}; place.has_own_name())
      places.push_back(std::move(place));
    return places.size() < limits::kCopyEntries;
  });
  return places;
}

std::span<char> bytes_of(std::span<uint64_t> numbers) {
  return {reinterpret_cast<char*>(numbers.data()), numbers.size_bytes()};
}

Inode own_file(Volume& volume, const char* name) {
  const Place place = place_in(volume, volume.hidden_folder(), name);
  return place.inode != 0 ? place.inode : volume.make(place, S_IFREG | S_IRWXU);
}

uint64_t count_in(Volume& volume, const char* name) {
  uint64_t count = 0;
  if (const Inode file = place_in(volume, volume.hidden_folder(), name).inode; file != 0)
    volume.read(file, 0, bytes_of({&count, 1}));
  return count;
}

// To move files changes a block of each of the two folders, and a transaction cannot hold that for thousands
// of pairs. So a few files are linked instead, and keep their old names until those are tidied away. False if
// `from` has more than a few, or a folder is concerned.
bool link_few(Volume& volume, Inode from, Inode to) {
  constexpr size_t kFew = 3;
  const std::vector<Place> files = places_in(volume, from);
  const auto concerns_folder = [&](const Place& file) {
    const Inode there = volume.find(to, file.name);
    return volume.is_folder(file.inode) || (there != 0 && volume.is_folder(there));
  };
  if (to == kRoot || files.size() > kFew || std::ranges::any_of(files, concerns_folder)) return false;
  for (const Place& file : files) {
    if (const Place old = place_in(volume, to, file.name); old.inode != 0) volume.remove(old);
    volume.link({to, file.name}, file.inode);
  }
  return true;
}

struct Found {
  CopyEntry entry;
  Inode inode;
  uint32_t first_block;  // 0 unless it is a file.
};

// It reads no content, so a copy that is too large is refused at once.
std::vector<Found> find_all(Volume& volume, const Place& top) {
  if (top.inode == 0) throw Refusal{ENOENT};
  if (top.slash && !volume.is_folder(top.inode)) throw Refusal{ENOTDIR};
  std::vector<Found> all;
  std::map<Inode, std::string> linked;
  uint64_t bytes = 0;
  for (std::vector<std::pair<std::string, Inode>> todo{{"", top.inode}}; !todo.empty();) {
    const auto [path, inode] = std::move(todo.back());
    todo.pop_back();
    const struct stat status = volume.status(inode);
    if (S_ISSOCK(status.st_mode)) continue;
    if (path.size() >= PATH_MAX) throw Refusal{ENAMETOOLONG};
    CopyEntry entry{.path = path, .mode = status.st_mode, .modified = status.st_mtim.tv_sec};
    if (S_ISDIR(status.st_mode)) {
      std::vector<Place> inside = places_in(volume, inode);
      std::ranges::sort(inside, std::greater(), &Place::name);
      for (const Place& place : inside) todo.emplace_back(path + '/' + place.name, place.inode);
    } else if (S_ISLNK(status.st_mode)) {
      entry.target = volume.read_link(inode);
    } else if (status.st_nlink > 1 && !linked.try_emplace(inode, path).second) {
      entry.target = linked[inode];
    } else {
      bytes += entry.size = status.st_size;
    }
    all.push_back({std::move(entry), inode, S_ISREG(status.st_mode) ? volume.block_at(inode, 0) : 0});
    if (bytes > limits::kCopyBytes || all.size() + todo.size() > limits::kCopyEntries) throw Refusal{EFBIG};
  }
  if (all.empty()) throw Refusal{ENXIO};
  std::ranges::stable_sort(all, {}, &Found::first_block);  // So that the runner can read ahead.
  return all;
}

}  // namespace

void CopyReceiver::tidy() {
  if (leftovers_.empty()) {
    Place top = staged("");
    if (top.inode == 0) return end_tidying();
    leftovers_.push_back({std::move(top)});
  }
  for (size_t depth = 0; std::exchange(depth, leftovers_.size()) != leftovers_.size();) {
    const Inode inode = leftovers_.back().place.inode;
    if (!volume_.is_folder(inode)) break;
    volume_.list(inode, leftovers_.back().empty_until, [&](const Entry& entry) {
      Place place{
          .folder = inode, .name = std::string(entry.name), .inode = entry.inode, .from = entry.next - 1};
      if (!place.has_own_name()) return true;
      leftovers_.back().empty_until = place.from;
      leftovers_.push_back({std::move(place)});
      return false;
    });
  }
  volume_.change([&] { volume_.remove(leftovers_.back().place); });
  leftovers_.pop_back();
}

void CopyReceiver::end_tidying() {
  leftovers_.clear();
  state_ = State::ready;
}

std::optional<CopyVerdict> CopyReceiver::take(std::string_view piece) {
  Decoder decoder({nullptr, piece});
  if (state_ != State::receiving) {
    Decoder head = decoder;
    if (head.next<uint8_t>() != CopyStep(CopyBegin{}).index()) return std::nullopt;
    copy_.attempt = head.next<uint64_t>();
    state_ = State::receiving;
  }
  int error = 0;
  try {
    for (bool in_place = false; !in_place;) {
      if (decoder.left() == 0) return std::nullopt;
      auto step = decoder.next<CopyStep>();
      if (!decoder.ok()) throw Refusal{ENOMEM};  // The caller had room only for its start.
      in_place = std::visit([this](auto& chosen) { return this->take_step(chosen); }, step);
    }
  } catch (const Refusal& refusal) {
    error = refusal.error == EFBIG ? E2BIG : refusal.error;  // The host has checked the limits of a copy.
  } catch (const std::bad_alloc&) {
    error = ENOMEM;
  }
  state_ = State::untidy;
  return CopyVerdict{copy_.attempt, error, std::exchange(current_, {})};
}

bool CopyReceiver::take_step(CopyBegin& begin) {
  copy_ = std::move(begin);
  name_.reset();
  return has_copy(volume_, copy_.id);
}

bool CopyReceiver::take_step(CopyName name) {
  name_ = name;
  if (const std::optional<CopyVerdict> earlier = find_copy(volume_, copy_.id, name)) {
    if (earlier->error != 0) throw Refusal{earlier->error};
    return true;
  }
  if (name.past == CopyName::Past::unknown && count_in(volume_, kCopies) > count_in(volume_, kSettled))
    throw Refusal{ESTALE};
  return false;
}

// Only once it is known to be no repeat, which needs neither its target nor room.
void CopyReceiver::prepare() {
  find_target();
  const Volume::Usage usage = volume_.usage();
  if (copy_.blocks > usage.free_blocks || copy_.inodes > usage.free_inodes) throw Refusal{ENOSPC};
  if (volume_.hidden_folder() == 0) volume_.change([&] { volume_.make_hidden_folder(); });
}

bool CopyReceiver::take_step(const CopyEntry& entry) {
  if (entry.path.empty()) prepare();
  modified_ = {entry.modified, 0};
  Place place = staged(std::string_view(entry.path).substr(0, entry.path.rfind('/')));
  // The host gives no name twice, and nothing has been removed, so only the folder's last block matters.
  if (!entry.path.empty()) {
    place = {.folder = place.inode,
             .name = entry.path.substr(entry.path.rfind('/') + 1),
             .from = volume_.status(place.inode).st_size - kBlockSize};
  }
  volume_.change([&] {
    const std::optional folders_time =
        entry.path.empty() ? std::nullopt : std::optional(volume_.status(place.folder).st_mtim);
    if (S_ISREG(entry.mode) && !entry.target.empty()) {
      volume_.link(place, staged(entry.target).inode);
    } else {
      file_ = volume_.make(place, entry.mode, entry.target);
      if (entry.size > 0) volume_.resize(file_, entry.size);
      volume_.set(file_, {entry.mode, user_, group_, modified_, modified_});
    }
    if (folders_time) volume_.set(place.folder, {.modified = folders_time});
  });
  return false;
}

bool CopyReceiver::take_step(const CopyData& data) {
  volume_.change([&] {
    volume_.write(file_, data.offset, data.bytes.view());
    volume_.set(file_, {.modified = modified_});
  });
  return false;
}

// The program has run meanwhile, so the target is looked for again.
bool CopyReceiver::take_step(CopyEnd) {
  volume_.change([&] {
    merge(staged(""), find_target());
    remember();
  });
  return true;
}

Place CopyReceiver::staged(std::string_view path) {
  Place place = place_in(volume_, volume_.hidden_folder(), kIncoming);
  for (; !path.empty(); path.remove_prefix(1 + place.name.size()))
    place = place_in(volume_, place.inode, std::string(path.substr(1, path.find('/', 1) - 1)));
  return place;
}

Place CopyReceiver::find_target() {
  Place place = volume_.locate(kRoot, current_ = copy_.path, true);
  if (copy_.name.empty() || place.inode == 0 || !volume_.is_folder(place.inode)) return place;
  current_ += (current_.ends_with('/') ? "" : "/") + copy_.name;
  return place_in(volume_, place.inode, copy_.name);
}

// No link in the target is followed, so nothing lands outside it.
void CopyReceiver::merge(const Place& from, const Place& to) {
  if (to.inode == 0 || !volume_.is_folder(to.inode)) {
    if (to.inode == 0 && to.slash && !volume_.is_folder(from.inode)) throw Refusal{ENOENT};
    return volume_.rename(from, to);
  }
  std::vector<std::tuple<Inode, Inode, std::string>> common;
  const auto meet = [&](std::string path, Inode source, Inode target) {
    current_ = std::move(path);
    if (!volume_.is_folder(source)) throw Refusal{EISDIR};
    if (!volume_.is_folder(target)) throw Refusal{ENOTDIR};
    common.emplace_back(source, target, current_.ends_with('/') ? current_ : current_ + '/');
  };
  for (meet(current_, from.inode, to.inode); !common.empty();) {
    const auto [source, target, path] = std::move(common.back());
    common.pop_back();
    if (link_few(volume_, source, target)) continue;
    volume_.move_all(source, target,
                     [&, &path = path](const std::string& name, Inode in_source, Inode in_target) {
                       meet(path + name, in_source, in_target);
                     });
  }
}

void CopyReceiver::remember() {
  const uint64_t count = count_in(volume_, kCopies);
  if (name_) {
    add_copy_name(volume_, *name_);
    const uint64_t settled = name_->past == CopyName::Past::settled ? count : count_in(volume_, kSettled);
    volume_.write(own_file(volume_, kSettled), 0, encode(settled + 1));
  }
  const Inode file = own_file(volume_, kCopies);
  volume_.write(file, (1 + count % kRememberedCopies) * sizeof count, encode(copy_.id));
  volume_.write(file, 0, encode(count + 1));
}

bool has_copy(Volume& volume, uint64_t id) {
  const Inode file = place_in(volume, volume.hidden_folder(), kCopies).inode;
  std::array<uint64_t, kBlockSize / sizeof id> ids;
  for (uint64_t offset = sizeof id; file != 0; offset += sizeof ids) {
    const size_t count = volume.read(file, offset, bytes_of(ids)) / sizeof id;
    if (count == 0) break;
    if (std::ranges::count(std::span(ids).first(count), id) > 0) return true;
  }
  return false;
}

std::optional<CopyVerdict> find_copy(Volume& volume, uint64_t id, CopyName name) {
  if (const auto contents = find_copy_name(volume, name.request))
    return CopyVerdict{.error = *contents == name.contents ? 0 : EALREADY};
  return has_copy(volume, id) ? std::optional(CopyVerdict{}) : std::nullopt;
}

void send_copy(Volume& volume, const std::string& path, PieceWriter& out) {
  CopyVerdict verdict{.path = path};
  try {
    std::string buffer(kMostCopyData, '\0');
    for (const auto& [entry, inode, first_block] : find_all(volume, volume.locate(kRoot, path, true))) {
      out.add(entry);
      for (uint64_t offset = 0; offset < entry.size; offset += kMostCopyData) {
        const std::string_view bytes(buffer.data(), volume.read(inode, offset, buffer));
        if (!is_hole(bytes)) out.add(CopyData{offset, {nullptr, bytes}});
      }
    }
  } catch (const Refusal& refusal) {
    verdict.error = refusal.error;
  }
  out.add(verdict);
  out.flush();
}

}  // namespace keel::files
