#include "storage/segments/segment_store.h"

#include <list>
#include <random>

#include "storage/segments/exporter.h"
#include "storage/segments/start.h"
#include "storage/try.h"

namespace keel::storage::segments {
namespace {

constexpr Duration kCheckEvery = 500ms;
constexpr Duration kCheckRootEvery = 1min;
constexpr Duration kSweepEvery = 10min;
constexpr size_t kCheckedSegments = 8;   // At a time.
constexpr uint64_t kScrubbedPages = 64;  // At a time.
static_assert(kLeafPages % kScrubbedPages == 0);

class SegmentStore final : public DiskStore {
 public:
  SegmentStore(std::shared_ptr<FileSystem> files, std::unique_ptr<Workers> workers, Options options,
               Started started)
      : files_(std::move(files)),
        options_(std::move(options)),
        disk_(*files_, *workers, [this](const std::string& why) { failed(why); }),
        contents_(std::move(started.contents)),
        pool_(disk_, std::move(started.pool), settings_,
              [this] {
                sweeper_.go_on();
                writer_.go_on();
              }),
        writer_(disk_, pool_, std::move(started.log), settings_,
                {[this](VmId vm, uint64_t bytes) { return sweeper_.has_room(vm, bytes); },
                 [this](VmId vm) { return sweeper_.may_log(vm); },
                 [this](VmId vm, uint64_t bytes) { sweeper_.note_logged(vm, bytes); },
                 [this] { return sweeper_.may_take_segment(); }, [this] { return sweeper_.is_help_coming(); },
                 [this] { sweeper_.go_on(); }}),
        sweeper_(disk_, pool_, writer_, contents_, settings_, std::move(started.root),
                 [this](VmId vm) { report_damage(vm, "the disk cannot read some of its pages"); }),
        first_sequence_(writer_.end().sequence),
        workers_(std::move(workers)) {
    for (const auto& [vm, held] : contents_.replicas) any_replica(vm);
    sweeper_.go_on();
    if (!pool_.tainted().empty()) writer_.go_on();
    if (options_.check) keep_checking();
    if (options_.scrub_bytes_per_s > 0 && options_.on_corrupt) {
      start_scrubbing();
      keep_mending_keys({});
      keep_mending_root();
      keep_checking_witnesses(0);
      keep_log_short();
    }
  }

  void allow_level(Version level) override {
    level_ = std::max(level_, level);
    raise_format();
  }

  void save_identity(const DiskIdentity& identity, Done done) override {
    writer_.add({}, {.record = to_stored(identity),
                     .enter = [this, identity](const Extents&) { KEEL_ASSERT(contents_.add(identity, {})); },
                     .done = done ? std::move(done) : [] {}});
  }

  void save(const ReplicaMeta& meta, Done done) override { any_replica(meta.vm).save(meta, std::move(done)); }

  void append(VmId vm, const Checkpoint& checkpoint, Done done) override {
    replica(vm).append(checkpoint, std::move(done));
  }

  void cut(VmId vm, CheckpointNumber last_kept, Done done) override {
    replica(vm).cut(last_kept, std::move(done));
  }

  void remove(VmId vm, Done done) override {
    any_replica(vm).remove([this, done = std::move(done)] {
      std::erase_if(replicas_, [](const auto& entry) { return entry.second.gone(); });
      if (done) done();
    });
  }

  void hurry(VmId vm, CheckpointNumber through) override {
    const auto found = replicas_.find(vm);
    if (found != replicas_.end() && found->second.exists()) writer_.hurry(vm, through);
  }

  void apply(VmId vm, const Checkpoint& checkpoint, Done done) override {
    replica(vm).apply(checkpoint, std::move(done));
  }

  void read_state(VmId vm, Callback<Bytes> done) override { replica(vm).read_state(std::move(done)); }

  void read_pages(VmId vm, Space space, std::vector<uint32_t> pages, Callback<Bytes> done) override {
    replica(vm).read_pages(space, std::move(pages), std::move(done));
  }

  void read_sums(VmId vm, PageRange range, std::vector<uint32_t> doubted,
                 std::function<void(std::vector<uint64_t>)> done) override {
    replica(vm).read_sums(range, std::move(doubted), std::move(done));
  }

  void count_unused(VmId vm, PageRange range, std::function<void(uint32_t)> done) override {
    replica(vm).count_unused(range, std::move(done));
  }

  void begin_copy(VmId vm, Position start, Done done) override {
    replica(vm).begin_copy(start, std::move(done));
  }

  void write_pages(VmId vm, Bytes changes, Done done) override {
    replica(vm).write_pages(std::move(changes), std::move(done));
  }

  void fill_hole(VmId vm, const Checkpoint& checkpoint, Done done) override {
    replica(vm).fill_hole(checkpoint, std::move(done));
  }

  uint64_t position() const override { return contents_.catalog.position; }

  uint64_t free_bytes() const override {
    const uint64_t held = pool_.held() * pool_.segment_size();
    return std::min(files_->free_bytes(), settings_.limit - std::min<uint64_t>(settings_.limit, held)) +
           sweeper_.spare_segments() * pool_.segment_size();
  }

  Result<std::unique_ptr<ImageReader>> open_reader(VmId vm) override {
    const auto found = contents_.replicas.find(vm);
    if (found == contents_.replicas.end()) return no_replica();
    return make_reader(found->second.index);
  }

  void digest(VmId vm, Callback<ImageDigests> done) override {
    const auto result = std::make_shared<ImageDigests>();
    const auto add = [result](Space space, uint32_t page, std::string_view bytes) {
      result->digests[static_cast<size_t>(space)] += digest_share(page, bytes.data());
      return Result<>{};
    };
    read_instant(vm, add, [result, done = std::move(done)](const Result<Position>& applied) {
      done(applied.map([&](Position position) { return ImageDigests{position, result->digests}; }));
    });
  }

  void export_images(VmId vm, ExportSink sink, Callback<Position> done) override {
    if (failure_) return done(tl::unexpected(*failure_));
    const auto exporter = exporters_.emplace(exporters_.end());
    *exporter = std::make_unique<Exporter>(parts_, vm, std::move(sink), [=, this](const auto& result) {
      if (!result && result.error().code == Errc::corrupt) report_damage(vm, result.error().message);
      // After a failure a worker may still be using it.
      if (!failure_) exporters_.erase(exporter);
      done(result);
    });
    take_instant(vm, std::bind_front(&Exporter::start, exporter->get()));
  }

  StoreStats stats() const override {
    return {.syncs = writer_.end().sequence - first_sequence_,
            .log_bytes = writer_.written_bytes(),
            .swept_bytes = sweeper_.written_bytes(),
            .zero_bytes = pool_.zeros_written(),
            .held_bytes = pool_.held() * pool_.segment_size(),
            .index_bytes = sweeper_.memory(),
            .full = disk_.full() || sweeper_.full()};
  }

 private:
  // A digest. People wait for these and for exports, so both are answered even if the disk fails.
  struct Reading {
    VmId vm;
    PageSink sink;
    Callback<Position> done;
    Replica::Instant instant;
    std::string damage;  // The digest is still given, since it is of the real bytes.
  };
  using Readings = std::list<Reading>;

  static tl::unexpected<Error> no_replica() {
    return fail(Errc::not_found, "this host has no replica of that VM");
  }

  Replica& any_replica(VmId vm) { return replicas_.try_emplace(vm, parts_, vm).first->second; }

  Replica& replica(VmId vm) {
    Replica& found = any_replica(vm);
    KEEL_ASSERT(found.exists());
    return found;
  }

  // The release before must refuse the store, and not take its new frames for damage. So the root goes first.
  void raise_format() {
    if (raising_ || level_ < kLevelOfReleases) return;
    const uint32_t format = level_ >= kSeventhLevel ? kFormatOfOneFile : kFormatWithoutTwins;
    if (pool_.format() < format) return raise_within_one_file(format);
    if (level_ < kNinthLevel || pool_.format() == kFormatVersion) return;
    raising_ = true;  // For good, as no format follows.
    pool_.spread(std::bind_front(&Sweeper::note_spread, &sweeper_));
  }

  void raise_within_one_file(uint32_t format) {
    raising_ = true;
    const bool gains_nonces = pool_.format() == kFormatWithoutNonces;
    if (gains_nonces) writer_.pause();
    pool_.raise_format(format);
    sweeper_.raise_format([this, format, gains_nonces] {
      raising_ = false;
      writer_.take_format(format);
      if (gains_nonces) writer_.resume();
      sweeper_.go_on();
      raise_format();
    });
  }

  void failed(const std::string& why) {
    failure_ = Error{Errc::io, "the disk is out of service: " + why};
    for (const Reading& reading : readings_) reading.done(tl::unexpected(*failure_));
    for (const auto& exporter : exporters_) exporter->finish(tl::unexpected(*failure_));
    if (options_.on_failure) options_.on_failure(why);
  }

  void keep_checking() {
    disk_.after(kCheckEvery, [this] { disk_.run(Crew::log, options_.check, [this] { keep_checking(); }); });
  }

  // Only a start reads keys and roots, and by then no good copy is left in memory.
  void keep_mending_keys(VmId last) {
    disk_.after(kCheckEvery, [this, last] {
      auto next = replicas_.upper_bound(last);
      if (next == replicas_.end()) next = replicas_.begin();
      if (next == replicas_.end()) return keep_mending_keys({});
      if (next->second.exists()) next->second.mend_key();
      keep_mending_keys(next->first);
    });
  }

  void keep_mending_root() {
    disk_.after(kCheckRootEvery, [this] {
      sweeper_.mend_root();
      keep_mending_root();
    });
  }

  // The scrub reads only pages, and a start needs every byte of the checkpoints since the last root.
  void keep_log_short() {
    disk_.after(kSweepEvery, [this] {
      if (std::ranges::any_of(contents_.replicas, [](const auto& held) { return held.second.unswept > 0; })) {
        sweeper_.sweep_soon();
        sweeper_.go_on();
      }
      keep_log_short();
    });
  }

  // A start would take a segment whose witness has rotted for one of another age. Now the file is known to be
  // the store's own, so the next root notes what is there.
  void keep_checking_witnesses(uint64_t from) {
    disk_.after(kCheckEvery, [this, from] { check_witnesses(from, kCheckedSegments); });
  }

  // One segment after another, so that reads that hang take only one thread of the crew.
  void check_witnesses(uint64_t from, size_t count) {
    const auto next = std::find_if(pool_.used().lower_bound(from), pool_.used().end(),
                                   [](const auto& used) { return used.second.written; });
    if (next == pool_.used().end()) return keep_checking_witnesses(0);
    const uint64_t number = next->first;
    if (count == 0) return keep_checking_witnesses(number);
    const Segment& known = next->second;
    const auto read = [this, number, known]() -> Result<Segment> {
      Segment found = known;
      for (const auto& [address, sum] : {std::pair(number * pool_.segment_size(), &found.first_sum),
                                         {known.last_address, &found.last_sum}}) {
        std::array<char, kWitnessSize> bytes;
        if (pool_.data().read(address, bytes)) *sum = witness({bytes.data(), bytes.size()});
      }
      return found;
    };
    disk_.run(Crew::images, read, [this, number, known, count](const Segment& found) {
      note_witnesses(number, known, found);
      check_witnesses(number + 1, count - 1);
    });
  }

  void note_witnesses(uint64_t number, const Segment& known, const Segment& found) {
    const auto witnesses = [](const Segment& of) {
      return std::tie(of.first_sum, of.last_address, of.last_sum);
    };
    const auto now = pool_.used().find(number);
    if (now == pool_.used().end() || witnesses(now->second) != witnesses(known) ||
        witnesses(found) == witnesses(known))
      return;
    now->second.first_sum = found.first_sum;
    now->second.last_sum = found.last_sum;
    sweeper_.sweep_soon();
    sweeper_.go_on();
  }

  // At a random leaf, or a host that restarts more often than a pass takes would never reach its last pages.
  void start_scrubbing() {
    const auto leaves_of = [](const Held& held) { return held.index->view(0, 0).leaves; };
    uint64_t all = 0;
    for (const auto& [vm, held] : contents_.replicas) all += leaves_of(held)->places.size();
    uint64_t skipped = all == 0 ? 0 : settings_.new_nonce() / 2 % all;
    for (const auto& [vm, held] : contents_.replicas) {
      const auto leaves = leaves_of(held);
      if (skipped < leaves->places.size())
        return keep_scrubbing(
            vm, std::next(leaves->places.begin(), static_cast<ptrdiff_t>(skipped))->first * kLeafPages);
      skipped -= leaves->places.size();
    }
    keep_scrubbing({}, 0);
  }

  // Checks the next few pages from `first` of this replica on, or else goes on to the next replica.
  void keep_scrubbing(VmId from, PageKey first) {
    disk_.after(Duration(1s) * (kScrubbedPages * kPageSize) / options_.scrub_bytes_per_s,
                [this, from, first] {
                  const auto found = contents_.replicas.lower_bound(from);
                  if (found == contents_.replicas.end()) return keep_scrubbing({}, 0);
                  const VmId vm = found->first;
                  const Index& index = *found->second.index;
                  const auto leaf = index.next_leaf(vm == from ? first / kLeafPages : 0);
                  if (!leaf || contents_.catalog.replicas.at(vm).mixed())
                    return keep_scrubbing(VmId{vm.value + 1}, 0);
                  scrub(vm, index, std::max(vm == from ? first : 0, *leaf * kLeafPages));
                });
  }

  void scrub(VmId vm, const Index& index, PageKey first) {
    const PageKey end = first + kScrubbedPages;
    const auto check = [=, this, view = index.view(first, end)]() -> Result<Result<bool>> {
      const auto ignore = [](Space, uint32_t, std::string_view) { return Result<>{}; };
      const Result<> read = read_range(view, first, end, ignore);
      // A disk that reads nothing at all has failed, and may come back whole.
      if (!read) KEEL_TRY(read_root(*files_));
      const auto check_leaf = [&] {
        return first % kLeafPages == 0 ? view.has_one_bad_copy(first / kLeafPages) : false;
      };
      return Result<Result<bool>>(tl::in_place, read.and_then(check_leaf));
    };
    disk_.run(Crew::images, check, [this, vm, end](const Result<bool>& checked) {
      if (checked.value_or(false)) {
        sweeper_.sweep_soon();
        sweeper_.go_on();
      }
      checked ? keep_scrubbing(vm, end) : keep_scrubbing(VmId{vm.value + 1}, 0);
      if (!checked) report_damage(vm, checked.error().message);
    });
  }

  void report_damage(VmId vm, const std::string& why) {
    const auto found = replicas_.find(vm);
    if (options_.on_corrupt && found != replicas_.end() && found->second.exists())
      options_.on_corrupt(vm, why);
  }

  void read_instant(VmId vm, PageSink sink, Callback<Position> done) {
    if (failure_) return done(tl::unexpected(*failure_));
    const auto reading = readings_.insert(readings_.end(), {vm, std::move(sink), std::move(done)});
    const auto begin = [this, reading](Result<Replica::Instant> instant) {
      if (instant) reading->instant = std::move(*instant);
      disk_.after({}, [this, reading, began = instant.map([](const auto&) {})] {
        began ? read_leaf(reading, 0) : answer(reading, pass_on(began));
      });
    };
    take_instant(vm, begin);
  }

  void take_instant(VmId vm, const Callback<Replica::Instant>& begin) {
    const auto found = replicas_.find(vm);
    found != replicas_.end() && found->second.exists() ? found->second.take_instant(begin)
                                                       : begin(no_replica());
  }

  void read_leaf(Readings::iterator reading, uint64_t from) {
    const auto leaf = reading->instant.view.next_leaf(from);
    if (!leaf) return answer(reading, reading->instant.applied);
    if (reading->instant.index.expired()) return answer(reading, no_replica());
    const auto read = [reading, first = *leaf * kLeafPages] {
      const auto visit = [&](const Page& page, const char* content) {
        const Space space = space_of(page.key);
        if (page_sum(content) != page.sum)
          reading->damage = corrupt_page(space, page_of(page.key)).value().message;
        return all_zeros(content) ? Result<>{}
                                  : reading->sink(space, page_of(page.key), {content, kPageSize});
      };
      return Result<Result<>>(tl::in_place, reading->instant.view.visit(first, first + kLeafPages, visit));
    };
    disk_.run(Crew::images, read, [this, reading, next = *leaf + 1](const Result<>& result) {
      result ? read_leaf(reading, next) : answer(reading, pass_on(result));
    });
  }

  void answer(Readings::iterator reading, const Result<Position>& result) {
    const Callback<Position> done = std::move(reading->done);
    if (!reading->damage.empty()) report_damage(reading->vm, reading->damage);
    readings_.erase(reading);
    done(result);
  }

  const std::shared_ptr<FileSystem> files_;
  const Options options_;
  const Settings& settings_ = options_.settings;
  Disk disk_;
  Contents contents_;
  Pool pool_;
  Writer writer_;
  Sweeper sweeper_;
  ApplyQueue applies_{disk_};
  const Replica::Parts parts_{disk_, pool_, writer_, sweeper_, applies_, contents_, settings_};
  std::map<VmId, Replica> replicas_;
  const uint64_t first_sequence_;
  Version level_ = 0;
  bool raising_ = false;  // The format.
  Readings readings_;
  std::list<std::unique_ptr<Exporter>> exporters_;
  std::optional<Error> failure_;
  const std::unique_ptr<Workers> workers_;  // Last, so that its tasks have ended before the rest goes.
};

}  // namespace

Settings Settings::tiny(uint64_t seed) {
  const auto new_key = [random = std::make_shared<std::mt19937_64>(seed)] {
    return std::bit_cast<Key>(std::array{(*random)(), (*random)()});
  };
  return {.segment = 32 * KiB,
          .write = 16 * KiB,
          .small_frame = 6 * KiB,
          .least = 256 * KiB,
          .replay = 128 * KiB,
          .memory = 128 * KiB,
          .longest_chain = 4,
          .new_key = new_key};
}

OpenedStore run_store(std::shared_ptr<FileSystem> files, std::unique_ptr<Workers> workers,
                      const Options& options, Started started) {
  Recovered recovered = started.contents.catalog.describe();
  return {std::make_unique<SegmentStore>(std::move(files), std::move(workers), options, std::move(started)),
          std::move(recovered)};
}

}  // namespace keel::storage::segments
