// Opens a store whose log or snapshot holds the input. Checksums would stop nearly every input at the
// door, so two of the modes put right ones around it.
#include "base/codec.h"
#include "storage/disk_store.h"
#include "storage/fake/file_system.h"
#include "storage/fake/workers.h"
#include "storage/format.h"
#include "storage/snapshot_files.h"

namespace keel::storage {
namespace {

constexpr uint64_t kSalt = 1;

void put(FileSystem& files, const std::string& name, std::string_view bytes) {
  KEEL_ASSERT(files.open(name, Access::write).value()->write(0, bytes));
}

// Gives the checkpoints in it their right checksums too, so that their patches are applied.
std::string sealed_body(std::string_view input) {
  auto records = decode<std::vector<Record>>(Bytes(std::string(input)));
  if (!records) return std::string(input);
  for (Record& record : *records) {
    if (auto* append = std::get_if<AppendRecord>(&record)) {
      append->entry.checkpoint.checksum = append->entry.checkpoint.compute_checksum();
    }
  }
  return encode(*records);
}

void plant(FileSystem& files, uint8_t mode, std::string_view input) {
  Snapshot snapshot{.serial = 1, .salt = kSalt};
  if (mode == 0) snapshot = decode<Snapshot>(Bytes(std::string(input))).value_or(snapshot);
  KEEL_ASSERT(write_snapshot(files, snapshot));
  put(files, bulk_name(1), input);
  if (mode == 1) {
    for (const std::string& name :
         {segment_name(1), std::string(kMarkName), std::string(kSnapshotNames[0])}) {
      put(files, name, input);
    }
    return;
  }
  const std::string first = encode(std::vector<Record>{MetaRecord{{.name = "vm", .sizes = {8, 8}}, 1}});
  const std::string second = sealed_body(input);
  put(files, segment_name(1), encode_frame_header(1, first, kSalt) + first);
  put(files, segment_name(2), encode_frame_header(2, second, kSalt) + second);
}

// Whatever the first start makes of it, the store must work, and a second start must agree.
void open_twice(const std::shared_ptr<FakeFileSystem>& files) {
  std::optional<std::pair<size_t, bool>> seen;
  for (uint64_t start = 0; start < 2; ++start) {
    auto owned = std::make_unique<FakeWorkers>(start);
    FakeWorkers& workers = *owned;
    const auto opened = open_store(files, std::move(owned), {LogSizes::tiny(), 0}, start);
    if (!opened) {
      KEEL_ASSERT(opened.error().code == Errc::invalid);
      return;
    }
    const std::pair found(opened->recovered.replicas.size(), opened->recovered.damage.empty());
    KEEL_ASSERT(seen.value_or(found) == found);
    seen = found;
    bool saved = false;
    opened->store->save_identity(opened->recovered.identity, [&] { saved = true; });
    while (workers.step()) {
    }
    KEEL_ASSERT(saved);
  }
}

}  // namespace
}  // namespace keel::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const auto files = std::make_shared<keel::storage::FakeFileSystem>(1);
  keel::storage::plant(*files, data[0] % 3, {reinterpret_cast<const char*>(data) + 1, size - 1});
  keel::storage::open_twice(files);
  return 0;
}
