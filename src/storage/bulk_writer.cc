#include "storage/bulk_writer.h"

#include <array>
#include <set>

#include "storage/format.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

// Bodies that wait together share one sync. A second group keeps the worker busy while the core answers.
constexpr size_t kGroupBytes = 4 * MiB;
constexpr int kGroupsUnderWay = 2;

Result<Bytes> read_body(FileSystem& files, const BulkPlace& place) {
  const auto file = files.open(bulk_name(place.file), Access::read);
  KEEL_TRY(file);
  const auto file_size = (*file)->size();
  KEEL_TRY(file_size);
  const uint64_t size = place.guest_size + place.devices_size;
  if (std::max({place.offset, place.guest_size, place.devices_size}) > *file_size ||
      place.offset + size > *file_size) {
    return fail(Errc::corrupt, "{} is cut short", bulk_name(place.file));
  }
  std::string body(size, '\0');
  KEEL_TRY((*file)->read(place.offset, body));
  return Bytes(std::move(body));
}

}  // namespace

BulkWriter::BulkWriter(Disk& disk, Eraser& eraser, const LogSizes& sizes, const std::vector<uint64_t>& files,
                       uint64_t live_bytes)
    : disk_(disk), eraser_(eraser), sizes_(sizes), live_bytes_(live_bytes) {
  for (const uint64_t file : files) {
    used_.try_emplace(file);
    highest_ = std::max(highest_, file);
  }
}

void BulkWriter::write(const Checkpoint& checkpoint, std::function<void(BulkPlace)> done) {
  waiting_.push_back({checkpoint, std::move(done)});
  start_waiting();
}

void BulkWriter::start_waiting() {
  while (!waiting_.empty() && live_bytes_ < sizes_.bulk && gauge_.under_way() < kGroupsUnderWay) {
    const uint64_t before = bytes_written_;
    const auto group = std::make_shared<const std::vector<Body>>(take_group());
    gauge_.began(bytes_written_ - before, disk_.now());
    disk_.run(
        Crew::bulk,
        [this, group, listed = used_.at(current_).listed] {
          return write_group(disk_.files(), *group, listed);
        },
        [this, group] {
          gauge_.ended(disk_.now());
          used_.at(group->front().place.file).listed = true;
          for (const Body& body : *group) body.done(body.place);
          start_waiting();
        });
  }
}

std::vector<BulkWriter::Body> BulkWriter::take_group() {
  choose_file();
  const uint64_t limit = std::min(used_.at(current_).end + kGroupBytes, sizes_.bulk_file);
  std::vector<Body> group;
  do {
    group.push_back(std::move(waiting_.front()));
    waiting_.pop_front();
    group.back().place = allocate(group.back().checkpoint);
  } while (!waiting_.empty() && used_.at(current_).end + waiting_.front().checkpoint.size() <= limit);
  return group;
}

Result<> BulkWriter::write_group(FileSystem& files, const std::vector<Body>& group, bool listed) {
  static constexpr std::array<char, kBlockSize> kPadding{};
  std::vector<std::string_view> pieces;
  for (const Body& body : group) {
    const Checkpoint& checkpoint = body.checkpoint;
    pieces.push_back(checkpoint.guest.view());
    pieces.push_back(checkpoint.devices.view());
    pieces.emplace_back(kPadding.data(), round_up_to_block(checkpoint.size()) - checkpoint.size());
  }
  const BulkPlace& start = group.front().place;
  const auto file = files.open(bulk_name(start.file), Access::direct);
  KEEL_TRY(file);
  KEEL_TRY((*file)->write(start.offset, pieces));
  KEEL_TRY((*file)->sync());
  return listed ? Result<>{} : files.sync();
}

void BulkWriter::choose_file() {
  if (current_ != 0 && used_.at(current_).end < sizes_.bulk_file) return;
  const bool reused = !spares_.empty();
  current_ = reused ? spares_.back() : ++highest_;
  if (reused) spares_.pop_back();
  used_[current_] = {.listed = reused};
}

BulkPlace BulkWriter::allocate(const Checkpoint& checkpoint) {
  UsedFile& file = used_.at(current_);
  const BulkPlace place{current_, file.end, checkpoint.guest.size(), checkpoint.devices.size()};
  const uint64_t size = round_up_to_block(checkpoint.size());
  ++file.unlogged;
  file.end += size;
  live_bytes_ += size;
  bytes_written_ += size;
  return place;
}

BulkWriter::Release BulkWriter::prepare_release(const Snapshot& snapshot) {
  std::set<uint64_t> needed;
  for (const SnapshotReplica& replica : snapshot.replicas) {
    for (const LogEntry& entry : replica.log) {
      if (entry.bulk) needed.insert(entry.bulk->file);
    }
  }
  current_ = 0;
  Release release{.bytes = live_bytes_};
  for (const auto& [number, file] : used_) {
    if (file.unlogged == 0 && !needed.contains(number)) release.files.push_back(number);
  }
  return release;
}

void BulkWriter::release(const Release& release) {
  // Rewriting a file is cheaper than making one, so spares that the load has not called for go one by one.
  if (!spares_.empty()) {
    eraser_.erase(bulk_name(spares_.back()));
    spares_.pop_back();
  }
  for (const uint64_t file : release.files) {
    const bool oversized = used_.extract(file).mapped().end > 2 * sizes_.bulk_file;
    oversized ? eraser_.erase(bulk_name(file)) : spares_.push_back(file);
  }
  live_bytes_ -= release.bytes;
  start_waiting();
}

void BulkWriter::erase_spares() {
  for (const uint64_t file : std::exchange(spares_, {})) eraser_.erase(bulk_name(file));
}

Result<> load_body(FileSystem& files, LogEntry& entry, const ImageSizes& sizes) {
  Checkpoint& checkpoint = entry.checkpoint;
  if (entry.bulk) {
    const auto body = read_body(files, *entry.bulk);
    KEEL_TRY(body);
    checkpoint.guest = body->slice(0, entry.bulk->guest_size);
    checkpoint.devices = body->slice(entry.bulk->guest_size);
  }
  if (checkpoint.intact(sizes)) return {};
  return fail(Errc::corrupt, "checkpoint {} fails its checksum", checkpoint.position.number);
}

}  // namespace keel::storage
