#include "files/tree.h"

#include <unordered_map>

#include "base/codec.h"
#include "base/hash.h"
#include "files/release_store.h"

namespace keel::files {
namespace {

constexpr uint32_t kScratchBlocks = 5 * GiB / kBlockSize;  // Enough for any root.

timespec no_time() { return {}; }

// With the inode of each.
std::pair<Listing, std::map<std::string, Inode>> list_all(Volume& volume) {
  Listing listing;
  std::map<std::string, Inode> inodes;
  std::map<Inode, const Item*> seen;  // However many names a file has, it is read once.
  walk(volume, [&](const std::string& path, Inode inode, mode_t) {
    const auto [first, added] = seen.try_emplace(inode);
    Item& item = listing[path] = added ? describe(volume, path, inode) : *first->second;
    item.path = path;
    first->second = &item;
    inodes[path] = inode;
    return true;
  });
  return {std::move(listing), std::move(inodes)};
}

void add_piece(std::vector<Piece>& pieces, Piece piece) {
  Piece* last = pieces.empty() ? nullptr : &pieces.back();
  if (last != nullptr && last->literal.empty() && piece.literal.empty() && last->source == piece.source &&
      last->at + last->size == piece.at && last->from + last->size == piece.from) {
    last->size += piece.size;
  } else {
    pieces.push_back(std::move(piece));
  }
}

// The first name of each file, by its later ones.
std::map<std::string, std::string> hard_links(const std::map<std::string, Inode>& inodes) {
  std::map<std::string, std::string> links;
  std::map<Inode, std::string> first_names;
  for (const auto& [path, inode] : inodes) {
    if (const auto [first, added] = first_names.try_emplace(inode, path); !added) links[path] = first->second;
  }
  return links;
}

std::string id_with_links(Listing listing, const std::map<std::string, std::string>& links) {
  for (const auto& [path, first] : links) listing.at(path).hash = hash64(first);
  return id_of(listing);
}

}  // namespace

Tree::Tree(Bytes tar) : tar_(std::move(tar)), disk_(kScratchBlocks) {}

Result<std::shared_ptr<const Tree>> Tree::from_tar(Bytes tar, size_t most_bytes) {
  auto tree = std::make_shared<Tree>(std::move(tar));
  // The program may be among the files that a VM has already.
  if (Result<> unpacked = unpack_root(tree->tar_.view(), std::nullopt, tree->disk_, most_bytes); !unpacked)
    return pass_on(unpacked);
  Volume volume(tree->disk_, Volume::Start::open, no_time);
  auto [listing, inodes] = list_all(volume);
  tree->same_as_ = hard_links(inodes);
  tree->id_ = id_with_links(listing, tree->same_as_);
  tree->listing_ = std::move(listing);
  return tree;
}

std::string Tree::id_without_links() const { return id_of(listing_); }

Result<Parcel> Tree::differences(const Inventory& inventory, const RootOptions& options) const {
  const std::set<std::string> overwrite(options.overwrite.begin(), options.overwrite.end());
  for (const std::string& path : overwrite) {
    if (!listing_.contains(path) || listing_.at(path).is_folder())
      return fail(Errc::invalid, "the root has no file {} to overwrite the guest's with", path);
  }
  Parcel parcel{.base = inventory.release};
  if (options.is_current) parcel.rest = Rest::shrinks;
  std::set<uint64_t> unmatched(inventory.fingerprints.begin(), inventory.fingerprints.end());
  std::set<std::string_view> linked;  // No fingerprint shows that.
  for (const auto& [path, first] : same_as_) linked.insert({path, first});
  for (const auto& [path, item] : listing_) {
    const bool same = unmatched.erase(item.fingerprint()) > 0;
    const bool overwrites = overwrite.contains(path) && !(same && options.overwrites_only_changes);
    if (overwrites) parcel.overwrite.push_back(path);
    if (same && !overwrites && !linked.contains(path)) continue;
    parcel.items.push_back({item, same_as_.contains(path) ? same_as_.at(path) : ""});
  }
  if (!parcel.overwrite.empty())
    parcel.overwrite.emplace_back(options.overwrites_only_changes ? kOnlyWithNewContent
                                                                  : kWhateverTheContent);
  if (options.whole) parcel.removed.assign(unmatched.begin(), unmatched.end());
  return parcel;
}

void Tree::add_contents(Parcel& parcel, const Comparison& comparison) const {
  std::unordered_map<uint64_t, Piece> known;
  for (const Source& source : comparison.sources) {
    for (const Chunk& chunk : source.chunks)
      known[chunk.hash] = {
          .source = static_cast<uint32_t>(parcel.sources.size()), .from = chunk.at, .size = chunk.size};
    parcel.sources.push_back(source.path);
  }
  Volume volume(disk_, Volume::Start::open, no_time);
  std::set<uint64_t> wanted(comparison.wanted.begin(), comparison.wanted.end());
  for (const NewItem& given : parcel.items) {
    const Item& item = given.item;
    if (item.is_folder() || wanted.erase(item.hash) == 0) continue;
    std::vector<Piece>& pieces = parcel.contents.emplace_back(Content{item.hash}).pieces;
    const Inode inode = volume.locate(kRoot, item.path, false).inode;
    if (S_ISLNK(item.mode)) {
      pieces.push_back({.literal = Bytes(volume.read_link(inode))});
      continue;
    }
    each_chunk(volume, inode, [&](uint64_t at, std::string_view bytes) {
      const auto found = known.find(hash64(bytes));
      Piece piece = found != known.end() ? found->second : Piece{.literal = Bytes(std::string(bytes))};
      piece.at = at;
      add_piece(pieces, std::move(piece));
    });
  }
}

Parcel Tree::everything(bool whole) const {
  Parcel parcel = differences({}, {}).value();
  parcel.base.reset();
  parcel.rest = whole ? Rest::goes : Rest::stays;
  Comparison all;
  for (const auto& [path, item] : listing_) all.wanted.push_back(item.hash);
  add_contents(parcel, all);
  return parcel;
}

Result<std::string> record_first_release(Blocks& disk) try {
  Volume volume(disk, Volume::Start::open, no_time);
  const auto found = list_all(volume);
  const Listing& listing = found.first;
  for (const auto& named : found.second)
    volume.change([&] { volume.set_stamp(named.second, listing.at(named.first).hash); });
  const std::string id = id_with_links(listing, hard_links(found.second));
  Links files;
  for (const auto& [path, inode] : found.second) {
    if (S_ISREG(listing.at(path).mode)) files[path] = inode;
  }
  ReleaseStore store(volume);
  store.record_first(id, listing);
  store.write_links(id, in_groups(files));
  return id;
} catch (const Refusal&) {
  return fail(Errc::too_large, "the root does not fit a disk of {} MiB", disk.count() * kBlockSize / MiB);
}

}  // namespace keel::files
