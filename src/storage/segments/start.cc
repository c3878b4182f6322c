#include "storage/segments/start.h"

#include "storage/format.h"
#include "storage/segments/replay.h"
#include "storage/try.h"

namespace keel::storage::segments {
namespace {

// Once the mark covers the log. A twin that could not be read now must not come back at a later start.
Result<> drop_twins(File& file) {
  const auto size = file.size();
  KEEL_TRY(size);
  if (*size <= Twins::kStart) return {};
  return file.resize(Twins::kStart).and_then([&] { return file.sync(); });
}

class Starter {
 public:
  Starter(FileSystem& files, Workers& workers, const Settings& settings, uint64_t random, Survey survey)
      : files_(files), workers_(workers), settings_(settings), random_(random), survey_(std::move(survey)) {}

  Result<Started> run() && {
    if (survey_.found) {
      // Either copy may be stale, or in the device's own cache alone.
      root_ = std::move(survey_.found->root);
      salt_ = root_.salt();
      KEEL_TRY(write_root(files_, root_, survey_.pool.format, survey_.found->copy));
    } else {
      start_new_log();
      KEEL_TRY(replace_root());
    }
    KEEL_TRY(files_.sync());
    auto data = DataFiles::open(files_, survey_.layout, Access::write);
    KEEL_TRY(data);
    survey_.pool.data = std::move(*data);
    KEEL_TRY(restore_from_twins());
    if (survey_.damage.empty()) {
      // The host will now vote with them, although their syncs may have failed or never been made. After a
      // failed one a frame is in a cache alone, where another sync need not find it. No other unsynced write
      // is ever named.
      KEEL_TRY(rewrite(survey_.unsure));
      KEEL_TRY(replay_all());
    }
    if (survey_.found && found_damage()) KEEL_TRY(record_damage());
    KEEL_TRY(destroy_stray_keys());

    auto acknowledged = files_.open(kAcknowledgedName, Access::write);
    KEEL_TRY(acknowledged);
    Mark mark{survey_.end.sequence};
    for (const FoundFrame& frame : survey_.unsure) mark.echoes += frame.echo;
    KEEL_TRY((*acknowledged)->write_whole_blocks(encode_acknowledged(mark, salt_)));
    KEEL_TRY((*acknowledged)->sync());
    KEEL_TRY(drop_twins(**acknowledged));
    KEEL_TRY(files_.sync());
    return Started{std::move(survey_.contents),
                   std::move(survey_.pool),
                   {survey_.end, salt_, static_cast<uint32_t>(random_), std::move(*acknowledged),
                    survey_.replayed, std::move(mark.echoes)},
                   std::move(root_)};
  }

 private:
  Catalog& catalog() { return survey_.contents.catalog; }

  Result<> rewrite(const std::deque<FoundFrame>& frames) {
    DataFiles& data = *survey_.pool.data;
    for (const FoundFrame& frame : frames) KEEL_TRY(data.write(frame.address, frame.bytes.view()));
    return data.sync();
  }

  Result<> restore_from_twins() {
    if (survey_.restored.empty()) return {};
    for (const FoundFrame& frame : survey_.restored)
      KEEL_TRY(survey_.pool.data->reserve(frame.address / survey_.pool.segment_size));
    return rewrite(survey_.restored);
  }

  std::shared_ptr<Index> new_index(const Key& key, const ReplicaMeta& meta,
                                   std::shared_ptr<const Leaves> leaves) const {
    return std::make_shared<Index>(View{std::make_shared<Vault>(survey_.pool.data, survey_.pool.nonces, key),
                                        meta.sizes, std::move(leaves)});
  }

  Result<Saved> replay(VmId vm, CatalogReplica& replica) {
    const auto key = load_key(files_, replica.images);
    KEEL_TRY(key);
    if (!*key) {
      replica.damage = "its key is damaged or missing";
      return Saved::nothing;
    }
    survey_.contents.replicas.at(vm).index = new_index(**key, replica.meta, survey_.replays.at(vm).leaves);
    return segments::replay(files_, survey_, vm);
  }

  Result<> replay_all() {
    std::map<VmId, Result<Saved>> results;
    std::vector<Workers::Task> tasks;
    tasks.reserve(catalog().replicas.size());
    for (auto& entry : catalog().replicas) {
      tasks.emplace_back(
          [this, &entry, &result = results[entry.first]] { result = replay(entry.first, entry.second); });
    }
    workers_.run_now(tasks);
    for (const auto& [vm, result] : results) {
      KEEL_TRY(result);
      saved_[vm] = *result;
    }
    return {};
  }

  bool found_damage() {
    const auto damaged = [](const auto& entry) { return !entry.second.damage.empty(); };
    return !survey_.damage.empty() || !survey_.mended.empty() ||
           std::ranges::any_of(catalog().replicas, damaged);
  }

  bool keeps_its_log(VmId vm) { return saved_[vm] >= Saved::holed; }

  Result<> record_damage() {
    for (auto& [vm, replica] : catalog().replicas) {
      if (saved_[vm] == Saved::holed) record_holes(vm, replica);
      if (!keeps_its_log(vm)) KEEL_TRY(drop_log(vm, replica));
    }
    KEEL_TRY(rewrite(survey_.mended));  // The root will look for their heads.
    if (survey_.damage.empty()) {
      survey_.replayed = settings_.replay;  // So that a sweep soon makes the root small again.
    } else {
      start_new_log();
    }
    return replace_root();
  }

  // The next start must stop short of the first hole too, whatever was applied before.
  void record_holes(VmId vm, CatalogReplica& replica) {
    const size_t first = survey_.replays.at(vm).logged.front().record;
    for (stored::Record& record : std::span(survey_.records).subspan(first)) {
      if (record.vm() == vm.value && record.append().applied() > replica.applied.number)
        record.mutable_append()->set_applied(replica.applied.number);
    }
    replica.meta.copying_over = replica.last();
    replica.meta.mendable = true;
    survey_.records.push_back(to_stored(MetaRecord{replica.meta, replica.images}));
  }

  // The replica keeps its votes, the root's pages for a copy to compare with its source, and any tail of its
  // log, which a takeover may need.
  Result<> drop_log(VmId vm, CatalogReplica& replica) {
    if (!replica.meta.copying_over) replica.meta.copying_over = replica.last();
    replica.meta.log_lost = true;
    replica.meta.mendable = false;
    replica.meta.end_unknown = replica.meta.end_unknown || !survey_.damage.empty();
    replica.committed = replica.mixed_until = replica.applied.number;
    auto key = load_key(files_, replica.images);
    KEEL_TRY(key);
    Held& held = survey_.contents.replicas.at(vm);
    if (!*key || saved_[vm] == Saved::nothing) {
      replica.log.clear();
      held.bodies.clear();
    }
    Replay& replay = survey_.replays.at(vm);
    if (!*key) {
      replica.images = settings_.new_key_id(key->emplace(settings_.new_key()), survey_.pool.format);
      KEEL_TRY(save_key(files_, replica.images, **key));
      replay = {};
    }
    held.index = new_index(**key, replica.meta, replay.leaves);
    held.unswept = 0;
    return {};
  }

  // The new salt voids every frame that lies beyond any damage.
  void start_new_log() {
    if (!survey_.damage.empty()) catalog().damage = survey_.damage;
    salt_ = hash64(std::to_string(salt_), random_);
    survey_.end = {};
    survey_.replayed = 0;
    survey_.unsure.clear();
  }

  // The new root stands for all of the log, but has the old one's leaves. So a replica that keeps its log
  // needs all of its records since.
  Result<> replace_root() {
    root_ = survey_.contents.root(root_.serial() + 1, salt_, survey_.end);
    const auto kept = [this](const stored::Record& record) {
      return !record.has_identity() && keeps_its_log(VmId{record.vm()});
    };
    auto& records = *root_.mutable_records();
    records.erase(std::remove_if(records.begin(), records.end(), kept), records.end());
    for (const stored::Record& record : survey_.records) {
      if (kept(record)) *records.Add() = record;
    }
    root_.set_purged(survey_.pool.purged);
    root_.set_segment_size(survey_.pool.segment_size);
    if (survey_.pool.format > kFormatOfOneFile) root_.set_spread(survey_.layout.spread);
    for (const auto& [vm, replay] : survey_.replays) add_leaves(root_, vm, *replay.leaves);
    for (const auto& [number, segment] : survey_.pool.used)
      add_segment(root_, number, segment, *survey_.pool.nonces);
    return write_root(files_, root_, survey_.pool.format);
  }

  // Left by a creation that was never logged, or by a removal that was.
  Result<> destroy_stray_keys() {
    std::set<uint64_t> owned;
    for (const auto& [vm, replica] : catalog().replicas) owned.insert(replica.images);
    const auto names = files_.list();
    KEEL_TRY(names);
    for (const std::string& name : *names) {
      const auto id = number_in(name, kKeyPrefix);
      if (id && !owned.contains(*id)) KEEL_TRY(destroy_key(files_, *id));
    }
    return {};
  }

  FileSystem& files_;
  Workers& workers_;
  const Settings& settings_;
  const uint64_t random_;
  Survey survey_;
  std::map<VmId, Saved> saved_;  // Nothing, of a replica that was not replayed.
  stored::Root root_;            // As last written.
  uint64_t salt_ = 0;
};

}  // namespace

Result<Started> start(FileSystem& files, Workers& workers, const Settings& settings, uint64_t random) {
  auto found = survey(files, settings.segment, &workers);
  KEEL_TRY(found);
  return Starter(files, workers, settings, random, std::move(*found)).run();
}

bool is_segment_store_file(std::string_view name) {
  return std::ranges::count(kDataNames, name) > 0 || name == kAcknowledgedName ||
         std::ranges::count(kRootNames, name) > 0 || number_in(name, kKeyPrefix);
}

}  // namespace keel::storage::segments
