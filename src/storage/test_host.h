// What the store's tests share: a host with a fake disk, and a plain model of a VM's images.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "storage/disk_store.h"
#include "storage/fake/file_system.h"
#include "storage/fake/workers.h"

namespace keel::storage {

inline constexpr VmId kVm{7};
inline constexpr ImageSizes kTestSizes{24, 8};

ReplicaMeta test_meta(VmId vm = kVm, ImageSizes sizes = kTestSizes);

// A VM's images, as the pages that are not zeros.
struct ModelImages {
  std::map<std::pair<Space, uint32_t>, std::string> pages;

  std::string page(Space space, uint32_t number) const;
  void apply(std::string_view changes);
  void apply(const Checkpoint& checkpoint);
  // Changes these images at random, and returns the checkpoint that does so.
  Checkpoint mutate(std::mt19937_64& random, Position position, size_t patches,
                    ImageSizes sizes = kTestSizes);
  PageSink sink();
  ExportSink export_sink() {
    return {[](Position) {}, [] { return ExportSink::Room::for_any; }, sink()};
  }

  bool operator==(const ModelImages&) const = default;
  friend void PrintTo(const ModelImages& images, std::ostream* out);  // NOLINT: GoogleTest's name.
};

// A checkpoint of generation 1 that fills these memory pages with one letter.
Checkpoint filling(CheckpointNumber number, uint32_t first_page, uint32_t pages, char letter);

// Both read a replica as a runner would. The second expects each page to match its sum.
Result<ModelImages> try_read(DiskStore& store, VmId vm = kVm);
ModelImages read_files(DiskStore& store, VmId vm = kVm);

class TestHost {
 public:
  explicit TestHost(uint64_t seed = 1);

  Result<> try_open();
  void open();
  void close() { store.reset(); }
  void reopen_after_crash();
  void reopen_after_power_loss();

  FakeWorkers& workers() { return *workers_; }
  bool step(Duration patience = 10ms) { return workers_->step(patience); }
  void after(Duration delay, Workers::Task then) { workers_->after(delay, std::move(then)); }
  void settle();  // Until only distant timers are left.
  void run_timers(size_t steps);

  // Makes the call, settles, and says whether `done` ran.
  bool completes(const std::function<void(Store::Done)>& call);
  bool save(const ReplicaMeta& meta);
  bool append(const Checkpoint& checkpoint, VmId vm = kVm);
  bool apply(const Checkpoint& checkpoint, VmId vm = kVm);
  bool commit(const Checkpoint& checkpoint, VmId vm = kVm) {
    return append(checkpoint, vm) && apply(checkpoint, vm);
  }

  // Makes a call whose callback takes a value, and returns that.
  template <class T, class Call>
  T get(Call call) {
    std::optional<T> value;
    call([&](T given) { value = std::move(given); });
    settle();
    return std::move(value).value();
  }

  void flip_bit(const std::string& file, uint64_t offset);
  // These two take an address in the store's row of segments, in whichever file that lies.
  void flip_data(uint64_t address);
  void spoil_data(uint64_t address);
  // The address of some byte of a memory page that is stored whole.
  uint64_t address_of_page(uint32_t page, VmId vm = kVm);

  std::shared_ptr<FakeFileSystem> files;
  Options options{.scrub_bytes_per_s = 0};
  Version level = kNinthLevel;  // Allowed at each start.
  Duration time_for_byte{};     // That the disk seems to take, for each that is written.
  std::vector<std::string> failures;
  Recovered recovered;
  std::unique_ptr<DiskStore> store;

 private:
  std::mt19937_64 random_;
  FakeWorkers* workers_ = nullptr;  // The store's.
};

// The number of the last checkpoint that a recovered replica holds.
inline CheckpointNumber last_of(const RecoveredReplica& replica) {
  return replica.applied.number + replica.log.size();
}

}  // namespace keel::storage
