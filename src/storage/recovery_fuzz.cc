// Opens a store whose log or root holds the input, or whose log or snapshot of format 1 does. Checksums would
// stop nearly every input at the door, so most of the modes put right ones around it.
#include "base/codec.h"
#include "storage/disk_store.h"
#include "storage/fake/file_system.h"
#include "storage/fake/workers.h"
#include "storage/format.h"
#include "storage/segments/contents.h"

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

void plant_format_1(FileSystem& files, uint8_t mode, std::string_view input) {
  Snapshot snapshot{.serial = 1, .salt = kSalt};
  if (mode == 0) snapshot = decode<Snapshot>(Bytes(std::string(input))).value_or(snapshot);
  for (const char* name : kSnapshotNames) put(files, name, encode_snapshot(snapshot));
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

void plant(FileSystem& files, uint8_t mode, std::string_view input) {
  using namespace segments;
  const Key key{1};
  KEEL_ASSERT(save_key(files, 1, key));
  Contents contents;
  KEEL_ASSERT(contents.add(MetaRecord{{.name = "vm", .sizes = {8, 8}}, 1}, {}));
  stored::Root root = contents.root(1, kSalt, {});
  stored::Frame records;
  if (mode == 0) root.MergeFromString(std::string(input));
  if (mode == 1) records.MergeFromString(std::string(input));
  root.set_segment_size(Settings::tiny(0).segment);
  KEEL_ASSERT(write_root(files, root, segments::kFormatVersion));

  // Extents in the input can name the input itself, as a body or as a leaf.
  std::string frame = std::string(sizeof(FrameHead), '\0').append(input);
  char* const payload = frame.data() + sizeof(FrameHead);
  Vault(nullptr, std::make_shared<Nonces>(root.segment_size()), key)
      .crypt(sizeof(FrameHead), {payload, input.size()}, payload);
  frame.resize(round_up_to_block(frame.size() + records.ByteSizeLong()));
  finish_frame(frame, 0, records, {}, {.sequence = 1, .payload_size = static_cast<uint32_t>(input.size())},
               kSalt);
  // The input says where the frame of this twin belongs.
  if (records.has_address()) return put(files, kAcknowledgedName, std::string(Twins::kStart, '\0') + frame);
  put(files, kDataName, frame);
  if (mode != 2) return;
  for (const char* name : {kDataName, kAcknowledgedName, kRootNames[0]}) put(files, name, input);
}

// Whatever the first start makes of it, the store must work, and a second start must agree.
void open_twice(const std::shared_ptr<FakeFileSystem>& files) {
  std::optional<std::pair<size_t, bool>> seen;
  for (uint64_t start = 0; start < 2; ++start) {
    auto owned = std::make_unique<FakeWorkers>(start);
    FakeWorkers& workers = *owned;
    const auto opened = open_store(files, std::move(owned), {segments::Settings::tiny(start), 0}, start);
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
  (data[0] % 6 < 3 ? keel::storage::plant_format_1 : keel::storage::plant)(
      *files, data[0] % 3, {reinterpret_cast<const char*>(data) + 1, size - 1});
  keel::storage::open_twice(files);
  return 0;
}
