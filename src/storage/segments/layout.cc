#include "storage/segments/layout.h"

#include <algorithm>
#include <cstring>

#include "storage/snapshot_files.h"
#include "storage/try.h"

namespace keel::storage::segments {
namespace {

struct RootHead {
  std::array<char, 8> magic{'K', 'E', 'E', 'L', 'R', 'O', 'O', 'T'};
  uint64_t version = 0;
  uint64_t size = 0;
  uint64_t sum = 0;  // Of the body, seeded with the version.
};

template <class Head>
std::string_view bytes_of(const Head& head) {
  return {reinterpret_cast<const char*>(&head), sizeof head};
}

template <class Head>
std::optional<Head> head_of(std::string_view bytes) {
  Head head;
  if (bytes.size() < sizeof head) return std::nullopt;
  std::memcpy(&head, bytes.data(), sizeof head);
  return head;
}

uint64_t sum_of(const FrameHead& head, uint64_t salt) {
  return hash64(bytes_of(head).substr(0, offsetof(FrameHead, head_sum)), salt);
}

template <class Message>
std::optional<Message> parse(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  return message;
}

void set(stored::Position& to, Position position) {
  to.set_generation(position.generation.value);
  to.set_number(position.number);
}

Position position_of(const stored::Position& stored) {
  return {Generation{stored.generation()}, stored.number()};
}

void set(stored::Record& to, const DiskIdentity& identity) {
  const auto& [id, boots] = identity;  // So that a new field cannot be forgotten.
  to.mutable_identity()->set_id(id.value);
  to.mutable_identity()->set_boots(boots);
}

using StoredSeats = google::protobuf::RepeatedPtrField<stored::Record::Seating::Seat>;

void set(StoredSeats& to, const std::vector<Seat>& seats) {
  for (const auto& [host, replica] : seats) {
    stored::Record::Seating::Seat& seat = *to.Add();
    seat.set_host(host.value);
    seat.set_replica(replica.value);
  }
}

void set(stored::Record::Seating& to, const Seating& seating) {
  const auto& [roster, generation, edition, newcomers, mark_is_void] = seating;
  to.set_mark_is_void(mark_is_void);
  to.set_roster(roster);
  to.set_generation(generation.value);
  to.set_edition(edition);
  set(*to.mutable_newcomers(), newcomers);
}

void set(stored::Record& to, const MetaRecord& record) {
  const auto& [vm, name, sizes, salt, promised, stamp, copying_over, seating, promised_to, log_lost, mendable,
               run_change, members, end_unknown, originals, rules_change] = record.meta;
  to.set_vm(vm.value);
  stored::Record::Meta& meta = *to.mutable_meta();
  meta.set_key(record.images);
  meta.set_name(name);
  meta.set_memory_pages(sizes.memory_pages);
  meta.set_disk_pages(sizes.disk_pages);
  meta.set_key_pages(sizes.key_pages);
  meta.set_salt(salt);
  meta.set_promised(promised.value);
  meta.set_promised_to(promised_to.value);
  meta.set_stamp(stamp.value);
  if (copying_over) meta.set_copying_over(*copying_over);
  meta.set_log_lost(log_lost);
  meta.set_mendable(mendable);
  meta.set_end_unknown(end_unknown);
  for (const VmId original : originals) meta.add_originals(original.value);
  meta.set_run_change_generation(run_change.generation.value);
  meta.set_run_change_revision(run_change.revision);
  meta.set_stopped(run_change.stopped);
  meta.set_rules_generation(rules_change.generation.value);
  meta.set_rules_revision(rules_change.revision);
  if (rules_change.rules != network::Rules{}) meta.set_rules(network::encode_rules(rules_change.rules));
  set(*meta.mutable_members(), members);
  if (seating != Seating{}) set(*meta.mutable_seating(), seating);
}

void set(stored::Record& to, const AppendRecord& record) {
  const auto& [position, guest, devices, unpacked_size, checksum] = record.entry.checkpoint;
  to.set_vm(record.vm.value);
  stored::Record::Append& append = *to.mutable_append();
  set(*append.mutable_position(), position);
  append.set_applied(record.applied);
  append.set_guest_size(guest.size());
  append.set_unpacked_size(unpacked_size);
  append.set_checksum(checksum);
}

void set(stored::Record& to, const CutRecord& record) {
  to.set_vm(record.vm.value);
  to.set_cut(record.last_kept);
}

void set(stored::Record& to, const ResetRecord& record) {
  to.set_vm(record.vm.value);
  set(record.images_synced ? *to.mutable_reset() : *to.mutable_begin_copy(), record.applied);
}

void set(stored::Record& to, const RemoveRecord& record) {
  to.set_vm(record.vm.value);
  to.mutable_remove();
}

std::vector<Seat> seats_of(const StoredSeats& stored) {
  std::vector<Seat> seats;
  for (const auto& seat : stored) seats.push_back({{seat.host()}, {seat.replica()}});
  return seats;
}

Seating seating_of(const stored::Record::Seating& stored) {
  return {stored.roster(),
          {stored.generation()},
          stored.edition(),
          seats_of(stored.newcomers()),
          stored.mark_is_void()};
}

// Rules that only a later version can read count as never seen, so that no rebuild goes by them.
RulesChange rules_change_of(const stored::Record::Meta& meta) {
  const Result<network::Rules> rules =
      meta.rules().empty() ? network::Rules{} : network::decode_rules(meta.rules());
  return rules ? RulesChange{{meta.rules_generation()}, meta.rules_revision(), *rules} : RulesChange{};
}

MetaRecord meta_of(VmId vm, const stored::Record::Meta& meta) {
  std::vector<VmId> originals;
  for (const uint64_t original : meta.originals()) originals.push_back({original});
  return {{vm,
           meta.name(),
           {meta.memory_pages(), meta.disk_pages(), meta.key_pages()},
           meta.salt(),
           Generation{meta.promised()},
           Generation{meta.stamp()},
           meta.has_copying_over() ? std::optional(meta.copying_over()) : std::nullopt,
           seating_of(meta.seating()),
           {meta.promised_to()},
           meta.log_lost(),
           meta.mendable(),
           {{meta.run_change_generation()}, meta.run_change_revision(), meta.stopped()},
           seats_of(meta.members()),
           meta.end_unknown(),
           std::move(originals),
           rules_change_of(meta)},
          meta.key()};
}

Result<std::optional<FoundRoot>> read_copy(FileSystem& files, size_t copy, bool& unreadable) {
  const char* const name = kRootNames[copy];
  const auto file = files.open(name, Access::read);
  if (!file && file.error().code == Errc::not_found) return std::nullopt;
  KEEL_TRY(file);
  (*file)->drop_cache();  // After a failed sync, the cache shows a root that the disk does not have.
  const auto bytes = read_whole(files, name, &unreadable);
  KEEL_TRY(bytes);
  const auto head = head_of<RootHead>(bytes->view());
  if (!head || head->magic != RootHead().magic) return std::nullopt;
  const std::string_view body = bytes->view().substr(sizeof *head, head->size);
  if (hash64(body, head->version) != head->sum) return std::nullopt;
  if (head->version < kFormatWithoutNonces || head->version > kFormatVersion) {
    return fail(Errc::invalid, "the data directory is of format version {}, and this release reads {}",
                head->version, kFormatVersion);
  }
  auto root = parse<stored::Root>(body);
  if (!root) return std::nullopt;
  return FoundRoot{std::move(*root), copy, static_cast<uint32_t>(head->version)};
}

}  // namespace

std::string finish_frame(std::span<char> frame, uint64_t address, const stored::Frame& records,
                         std::string_view echoes, FrameHead head, uint64_t salt) {
  std::string own = records.SerializeAsString();
  head.records_size = own.size() + echoes.size();
  KEEL_ASSERT(frame.size() == head.frame_size());
  char* const body = frame.data() + sizeof head;
  char* const end = std::ranges::copy(echoes, std::ranges::copy(own, body + head.payload_size).out).out;
  std::fill(end, frame.data() + frame.size(), 0);
  head.body_sum = hash64({body, end});
  head.head_sum = sum_of(head, salt);
  std::memcpy(frame.data(), &head, sizeof head);
  return encode_echo(address, bytes_of(head), std::move(own));
}

std::string encode_echo(uint64_t address, std::string_view frame, std::string records) {
  stored::Frame wrapper;
  stored::Frame::Echo& echo = *wrapper.add_echoes();
  echo.set_address(address);
  echo.set_head(frame.data(), sizeof(FrameHead));
  echo.set_frame(std::move(records));
  return wrapper.SerializeAsString();
}

std::optional<FrameHead> decode_head(std::string_view bytes, uint64_t salt) {
  const auto head = head_of<FrameHead>(bytes);
  return head && head->head_sum == sum_of(*head, salt) ? head : std::nullopt;
}

std::optional<stored::Frame> decode_records(const FrameHead& head, std::string_view bytes) {
  if (head.frame_size() > bytes.size()) return std::nullopt;
  const std::string_view body = bytes.substr(sizeof head, size_t{head.payload_size} + head.records_size);
  if (hash64(body) != head.body_sum) return std::nullopt;
  return parse<stored::Frame>(body.substr(head.payload_size));
}

stored::Record to_stored(const Record& record) {
  stored::Record stored;
  std::visit([&](const auto& chosen) { set(stored, chosen); }, record);
  return stored;
}

Checkpoint bodiless(const stored::Record::Append& append) {
  return {position_of(append.position()), {}, {}, append.unpacked_size(), append.checksum()};
}

std::optional<Record> from_stored(const stored::Record& record) {
  const VmId vm{record.vm()};
  const stored::Record::Append& append = record.append();
  switch (record.kind_case()) {
    case stored::Record::kIdentity:
      return DiskIdentity{DiskId{record.identity().id()}, record.identity().boots()};
    case stored::Record::kMeta:
      return meta_of(vm, record.meta());
    case stored::Record::kAppend:
      return AppendRecord{vm, {bodiless(append)}, append.applied()};
    case stored::Record::kCut:
      return CutRecord{vm, record.cut()};
    case stored::Record::kReset:
      return ResetRecord{vm, position_of(record.reset()), true};
    case stored::Record::kBeginCopy:
      return ResetRecord{vm, position_of(record.begin_copy())};
    case stored::Record::kRemove:
      return RemoveRecord{vm};
    default:
      return std::nullopt;
  }
}

void add_extents(StoredExtents& to, std::span<const Extent> extents) {
  for (const Extent& extent : extents) {
    stored::Extent& added = *to.Add();
    added.set_address(extent.address);
    added.set_size(extent.size);
  }
}

Extents extents_of(const StoredExtents& stored) {
  Extents extents;
  for (const stored::Extent& extent : stored) extents.push_back({extent.address(), extent.size()});
  return extents;
}

Result<std::optional<FoundRoot>> read_root(FileSystem& files) {
  const auto age = [](const FoundRoot& found) { return std::pair(found.root.serial(), found.format); };
  std::optional<FoundRoot> newest;
  bool unreadable = false;
  for (size_t copy = 0; copy < kRootNames.size(); ++copy) {
    auto found = read_copy(files, copy, unreadable);
    KEEL_TRY(found);
    if (*found && (!newest || age(**found) > age(*newest))) newest = std::move(*found);
  }
  if (!newest && unreadable) return fail(Errc::io, "the disk cannot read either root of the store");
  return newest;
}

Result<> mend_root(FileSystem& files, const stored::Root& root, uint32_t format) {
  for (size_t copy = 0; copy < kRootNames.size(); ++copy) {
    bool unreadable = false;
    const auto found = read_copy(files, copy, unreadable);
    KEEL_TRY(found);
    if (!*found) return write_root(files, root, format, 1 - copy);
  }
  return {};
}

Result<> write_root(FileSystem& files, const stored::Root& root, uint32_t format, size_t last) {
  const std::string body = root.SerializeAsString();
  const RootHead head{.version = format, .size = body.size(), .sum = hash64(body, format)};
  for (const size_t copy : {1 - last, last}) {
    const auto file = files.open(kRootNames[copy], Access::write);
    KEEL_TRY(file);
    // Room to grow into once the disk is full. Without it the write may still fit.
    std::ignore = (*file)->reserve(0, round_up_to_block(2 * (sizeof head + body.size())));
    // Zeros cover what is left of a longer root, which may name a key that is gone.
    std::string bytes(sizeof head, '\0');
    KEEL_TRY((*file)->read_what_is_left(0, bytes));
    const uint64_t before =
        std::min(sizeof head + head_of<RootHead>(bytes)->size, (*file)->size().value_or(0));
    bytes.assign(bytes_of(head)).append(body).resize(std::max(before, sizeof head + body.size()));
    KEEL_TRY((*file)->write_whole_blocks(std::move(bytes)));
    KEEL_TRY((*file)->sync());
  }
  return {};
}

}  // namespace keel::storage::segments
