#include "storage/format_1/migration.h"

#include "storage/format.h"
#include "storage/format_1/scan.h"
#include "storage/segments/contents.h"
#include "storage/segments/start.h"
#include "storage/segments/survey.h"
#include "storage/snapshot_files.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

using namespace segments;

bool is_damage(const Error& error) { return error.code == Errc::corrupt || error.code == Errc::not_found; }

// Fills the data file from its start.
class Filler {
 public:
  Filler(std::shared_ptr<DataFiles> data, uint64_t segment_size)
      : data_(std::move(data)), size_(segment_size) {}

  const std::shared_ptr<DataFiles>& data() const { return data_; }
  const std::vector<Segment>& segments() const { return segments_; }

  // Bytes that a segment can hold stay in one piece.
  Result<Extents> add(const Vault& vault, std::string_view bytes) {
    Extents extents;
    while (!bytes.empty()) {
      if (buffer_.size() + std::min<uint64_t>(bytes.size(), size_) > size_) KEEL_TRY(flush());
      const Extent& extent =
          extents.emplace_back(Extent{segments_.size() * size_ + buffer_.size(),
                                      static_cast<uint32_t>(std::min<uint64_t>(bytes.size(), size_))});
      buffer_.resize(buffer_.size() + extent.size);
      vault.crypt(extent.address, bytes.substr(0, extent.size),
                  buffer_.data() + buffer_.size() - extent.size);
      bytes.remove_prefix(extent.size);
    }
    return extents;
  }

  Result<> flush() {
    if (buffer_.empty()) return {};
    const uint64_t address = segments_.size() * size_;
    buffer_.resize(size_);
    KEEL_TRY(data_->write(address, buffer_));
    segments_.emplace_back().note_write(address, witness(buffer_));
    buffer_.clear();
    return {};
  }

 private:
  const std::shared_ptr<DataFiles> data_;
  const uint64_t size_;
  std::string buffer_;
  std::vector<Segment> segments_;
};

// An image may hold parts of the checkpoints that are still logged. So each page is taken as it is, with its
// recorded sum, and the log is carried over to put it right.
class Migration {
 public:
  Migration(FileSystem& files, const Settings& settings, Scan scan, Filler filler)
      : files_(files), settings_(settings), scan_(std::move(scan)), filler_(std::move(filler)) {}

  Result<> run(uint64_t salt) {
    const bool log_is_damaged = !scan_.damage.empty();
    stored::Root rest;
    for (auto& [vm, replica] : scan_.catalog.replicas) KEEL_TRY(take(replica, log_is_damaged, rest));
    KEEL_TRY(filler_.flush());
    KEEL_TRY(filler_.data()->sync());
    KEEL_TRY(files_.sync());

    Contents nobody{{scan_.catalog.position, scan_.catalog.identity,
                     scan_.damage.empty() ? scan_.catalog.damage : scan_.damage}};
    stored::Root root = nobody.root(1, salt, {});
    root.MergeFrom(rest);
    root.set_segment_size(settings_.segment);
    for (size_t number = 0; number < filler_.segments().size(); ++number) {
      add_segment(root, number, filler_.segments()[number], *no_nonces_);
    }
    KEEL_TRY(write_root(files_, root, kFormatWithoutNonces));
    return files_.sync();
  }

 private:
  Result<> take(CatalogReplica& replica, bool damaged, stored::Root& root) {
    const Key key = settings_.new_key();
    KEEL_TRY(save_key(files_, checksum_of(key), key));
    const Vault vault(filler_.data(), no_nonces_, key);
    const VmId vm = replica.meta.vm;
    Leaves leaves;
    stored::Root log;
    Result<> taken;
    for (const Space space : kSpaces)
      taken = taken.and_then([&] { return take_image(replica, space, vault, leaves); });
    if (taken && !damaged) taken = take_log(replica, vault, log);
    if (!taken && !is_damage(taken.error())) return taken;
    if (!taken && scan_.damage.empty())
      scan_.damage = fmt::format("{}: {}", replica.meta.name, taken.error().message);
    if (!taken || damaged) {
      replica.meta.copying_over = replica.meta.copying_over.value_or(replica.last());
      log.Clear();
    }
    *root.add_records() = to_stored(MetaRecord{replica.meta, checksum_of(key)});
    *root.add_records() = to_stored(ResetRecord{vm, replica.applied, true});
    root.MergeFrom(log);
    add_leaves(root, vm, leaves);
    return {};
  }

  Result<> take_log(const CatalogReplica& replica, const Vault& vault, stored::Root& log) {
    for (LogEntry entry : replica.log) {
      KEEL_TRY(load_body(entry, replica.meta.sizes));
      const Checkpoint& checkpoint = entry.checkpoint;
      const auto body =
          filler_.add(vault, std::string(checkpoint.guest.view()).append(checkpoint.devices.view()));
      KEEL_TRY(body);
      const CheckpointNumber applied = std::min(replica.committed, checkpoint.position.number - 1);
      stored::Record& record = *log.add_records() =
          to_stored(AppendRecord{replica.meta.vm, {checkpoint}, applied});
      add_extents(*record.mutable_body(), *body);
    }
    return {};
  }

  Result<> load_body(LogEntry& entry, const ImageSizes& sizes) {
    Checkpoint& checkpoint = entry.checkpoint;
    if (const auto& place = entry.bulk) {
      const auto file = files_.open(bulk_name(place->file), Access::read);
      KEEL_TRY(file);
      const auto size = (*file)->size();
      KEEL_TRY(size);
      if (std::max({place->offset, place->guest_size, place->devices_size}) > *size) {
        return fail(Errc::corrupt, "{} is cut short", bulk_name(place->file));
      }
      std::string bytes(place->guest_size + place->devices_size, '\0');
      KEEL_TRY((*file)->read(place->offset, bytes));
      const Bytes body(std::move(bytes));
      checkpoint.guest = body.slice(0, place->guest_size);
      checkpoint.devices = body.slice(place->guest_size);
    }
    if (checkpoint.intact(sizes)) return {};
    return fail(Errc::corrupt, "checkpoint {} fails its checksum", checkpoint.position.number);
  }

  // Null for a file that was never made durable, and is not there.
  Result<std::unique_ptr<File>> open_image(const CatalogReplica& replica, const std::string& name,
                                           uint64_t size) {
    auto file = files_.open(name, Access::read);
    if (!replica.images_synced) return !file && is_damage(file.error()) ? nullptr : std::move(file);
    KEEL_TRY(file);
    const auto present = (*file)->size();
    KEEL_TRY(present);
    if (*present != size) return fail(Errc::corrupt, "{} has {} bytes instead of {}", name, *present, size);
    return file;
  }

  Result<> take_image(const CatalogReplica& replica, Space space, const Vault& vault, Leaves& leaves) {
    const uint64_t count = space == Space::state ? ImageSizes::kStatePages : replica.meta.sizes.pages(space);
    const auto pages =
        open_image(replica, pages_name(replica.meta.vm, replica.images, space), count * kPageSize);
    KEEL_TRY(pages);
    const auto sums =
        open_image(replica, sums_name(replica.meta.vm, replica.images, space), count * sizeof(uint64_t));
    KEEL_TRY(sums);
    std::string contents(kLeafPages * kPageSize, '\0');
    std::array<uint64_t, kLeafPages> recorded{};
    for (uint64_t first = 0;; first += kLeafPages) {
      uint64_t next = count;
      for (const auto& [file, unit] : {std::pair(pages->get(), kPageSize), {sums->get(), sizeof(uint64_t)}}) {
        const auto data = file ? file->next_data(first * unit) : std::nullopt;
        KEEL_TRY(data);
        if (*data) next = std::min(next, **data / unit);
      }
      if (next >= count) return {};
      first = next / kLeafPages * kLeafPages;
      if (*pages) KEEL_TRY((*pages)->read_what_is_left(first * kPageSize, contents));
      if (*sums)
        KEEL_TRY(
            (*sums)->read(first * sizeof(uint64_t), {reinterpret_cast<char*>(&recorded), sizeof recorded}));
      KEEL_TRY(take_leaf(page_key(space, first),
                         std::span(recorded).first(std::min(kLeafPages, count - first)), contents.data(),
                         vault, leaves));
    }
  }

  Result<> take_leaf(PageKey first, std::span<const uint64_t> sums, const char* contents, const Vault& vault,
                     Leaves& leaves) {
    std::vector<Page> pages;
    std::array<char, kMaxPatchSize> patch;
    for (size_t at = 0; at < sums.size(); ++at, contents += kPageSize) {
      if (sums[at] == 0 && all_zeros(contents)) continue;
      const std::string_view bytes(
          patch.data(), write_page_patch(patch.data(), space_of(first), page_of(first + at), contents));
      const auto place = filler_.add(vault, bytes);
      KEEL_TRY(place);
      pages.push_back({first + at, sums[at], {Link{place->front().address, bytes.size()}}});
    }
    if (pages.empty()) return {};
    const std::string leaf = encode_leaf(pages);
    auto place = filler_.add(vault, leaf);
    KEEL_TRY(place);
    leaves.places[first / kLeafPages] = {std::move(*place), hash64(leaf)};
    leaves.pages += pages.size();
    return {};
  }

  FileSystem& files_;
  const Settings& settings_;
  Scan scan_;
  Filler filler_;
  const std::shared_ptr<const Nonces> no_nonces_ = std::make_shared<Nonces>(settings_.segment);
};

// An earlier process may have left pages in the cache that never reached the disk, and never will.
Result<> drop_cache(FileSystem& files, const std::string& name) {
  return files.open(name, Access::read).map([](const auto& file) { file->drop_cache(); });
}

bool is_snapshot(std::string_view name) { return std::ranges::count(kSnapshotNames, name) > 0; }

Result<> remove_all(FileSystem& files, const std::function<bool(std::string_view)>& chosen) {
  const auto names = files.list();
  KEEL_TRY(names);
  for (const std::string& name : *names) {
    if (chosen(name)) KEEL_TRY(files.remove(name));
  }
  return files.sync();
}

}  // namespace

Result<bool> is_format_1(FileSystem& files) {
  const auto names = files.list();
  KEEL_TRY(names);
  for (const std::string& name : *names) {
    if (is_snapshot(name)) KEEL_TRY(drop_cache(files, name));
  }
  const auto snapshot = read_snapshot(files);
  if (!snapshot && snapshot.error().code == Errc::invalid) return false;  // The root names its version.
  KEEL_TRY(snapshot);
  if (*snapshot) return true;
  // With both snapshots lost, a migration carries the damage over.
  return std::ranges::none_of(*names, is_segment_store_file) &&
         std::ranges::any_of(*names, [](const std::string& name) {
           return number_in(name, kSegmentPrefix) || number_in(name, kImagePrefix);
         });
}

Result<> migrate(FileSystem& files, Workers& workers, const Settings& settings, uint64_t random) {
  const auto present = survey(files, settings.segment);
  KEEL_TRY(present);
  if (present->end.sequence > LogEnd().sequence) {
    return fail(
        Errc::invalid,
        "the data directory holds a store of format 1 and a later one, which has been used. "
        "Remove snapshot-a and snapshot-b to keep the later one, or data and root-* to keep the other");
  }
  KEEL_TRY(remove_all(files, is_segment_store_file));
  const auto names = files.list();
  KEEL_TRY(names);
  for (const std::string& name : *names) {
    if (is_format_1_file(name)) KEEL_TRY(drop_cache(files, name));
  }
  auto scan = scan_directory(files, &workers);
  KEEL_TRY(scan);
  auto data = DataFiles::open(files, {settings.segment}, Access::write);
  KEEL_TRY(data);
  auto migrated =
      Migration(files, settings, std::move(*scan), {std::move(*data), settings.segment}).run(random);
  if (migrated || migrated.error().code != Errc::busy) return migrated;
  KEEL_TRY(remove_all(files, is_segment_store_file));
  return fail(Errc::busy, "converting the data directory needs room for a second copy of its replicas: {}",
              migrated.error().message);
}

Result<> retire_format_1(FileSystem& files) {
  const std::string stub = encode_snapshot({}, kFormatWithoutNonces);
  for (const char* name : kSnapshotNames) {
    const auto file = files.open(name, Access::write);
    KEEL_TRY(file);
    KEEL_TRY((*file)->write_whole_blocks(stub));
    KEEL_TRY((*file)->resize(stub.size()));
    KEEL_TRY((*file)->sync());
  }
  KEEL_TRY(files.sync());
  return remove_all(files,
                    [](std::string_view name) { return is_format_1_file(name) && !is_snapshot(name); });
}

}  // namespace keel::storage
