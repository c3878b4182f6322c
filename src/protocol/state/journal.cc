#include "protocol/state/journal.h"

#include "protocol/program/shelf.h"

namespace keel {
namespace {

constexpr uint8_t kFormat = 1;
constexpr size_t kShortRun = 256 * KiB;

bool to_journal(const PatchHeader& header) { return header.space == Space::state && !shelf::holds(header); }

void put_event(Encoder& encoder, const DeviceEvent& event) {
  encoder.put(kFormat);
  encoder.put(event);
  encoder.put(kFormat);  // So that no event ends in a page of zeros, which the store would leave out.
}

}  // namespace

Result<Journal> Journal::load(const Bytes& image) {
  Journal journal;
  journal.reach_ = image.size();
  return journal.read(image).map([&] { return std::move(journal); });
}

Result<Journal> Journal::replay(const Bytes& image, const std::vector<Checkpoint>& log) {
  std::string pages(image.view());
  for (const Checkpoint& checkpoint : log) {
    for (const Bytes& part : checkpoint.changes()) {
      std::string_view rest = part.view();
      while (const auto patch = take_patch(rest)) {
        if (!to_journal(patch->header) || patch->header.kind == PatchKind::clear) continue;
        const size_t offset = patch->header.page * kPageSize;
        pages.resize(std::max(pages.size(), offset + kPageSize));
        apply_patch(*patch, &pages[offset]);
      }
    }
  }
  return load(Bytes(std::move(pages)));
}

// `pages` start with the one that the run ends in so far.
Result<> Journal::read(const Bytes& pages) {
  const size_t start = length_ - last_page_.size();
  Decoder decoder(pages.slice(last_page_.size(), pages.size() - last_page_.size()));
  const Bulkhead bulkhead;
  while (const auto format = decoder.next<uint8_t>()) {
    auto event = decoder.next<DeviceEvent>();
    if (format != kFormat || decoder.next<uint8_t>() != kFormat) {
      return fail(Errc::invalid, "the state image is malformed, or has a format ({}) newer than this version",
                  format);
    }
    length_ = start + pages.size() - decoder.left();
    if (std::holds_alternative<device::SnapshotEnd>(event)) snapshot_length_ = length_;
    // Backups read journals too, outside any primary.
    if (!bulkhead.run([&] { state_.apply(std::move(event)); }))
      return fail(Errc::invalid, "the state image is malformed: {}", *bulkhead.fault());
  }
  const size_t in_last_page = length_ % kPageSize;
  last_page_ = pages.view().substr(length_ - start - in_last_page, in_last_page);
  return {};
}

// A checkpoint patches consecutive pages, from the run's last or, if it rewrites the run, from the first.
Result<> Journal::follow(const Checkpoint& checkpoint) {
  std::string pages;
  for (const Bytes& part : checkpoint.changes()) {
    std::string_view rest = part.view();
    while (const auto patch = take_patch(rest)) {
      const PatchHeader& header = patch->header;
      if (!to_journal(header)) continue;
      if (header.page == 0 && header.kind != PatchKind::ranges) {
        const size_t reach = std::max(reach_, length_);
        *this = {};
        reach_ = reach;
      }
      const size_t offset = pages.size();
      if (header.page != (length_ + offset) / kPageSize || header.kind == PatchKind::clear)
        return fail(Errc::invalid, "the checkpoint does not continue the state image");
      if (offset == 0) pages = last_page_;
      pages.resize(offset + kPageSize);
      apply_patch(*patch, &pages[offset]);
      if (page_sum(&pages[offset]) != header.sum)
        return fail(Errc::corrupt, "page {} of the state image fails its checksum", header.page);
    }
  }
  return pages.empty() ? Result<>() : read(Bytes(std::move(pages)));
}

void Journal::record(DeviceEvent event) {
  put_event(recorded_, event);
  changed_ = true;
  state_.apply(std::move(event));
}

Bytes Journal::take_changes() {
  if (!std::exchange(changed_, false)) return {};
  const std::string events = std::exchange(recorded_, {}).flat();
  const size_t longest =
      std::min(3 * snapshot_length_ + kShortRun, (ImageSizes::kStatePages - 1) * kPageSize);
  const bool forgets = std::exchange(forgets_, false);
  if (!forgets && length_ + events.size() <= longest) return write(events);
  Encoder encoder;
  state_.snapshot([&](const DeviceEvent& event) { put_event(encoder, event); });
  const std::string snapshot = std::move(encoder).flat();
  snapshot_length_ = snapshot.size();
  reach_ = std::max(reach_, std::exchange(length_, 0));
  last_page_.clear();
  Bytes written = write(snapshot);
  // A takeover reads up to the last page that is not zeros, however long ago the run was that long.
  if (!forgets && reach_ <= 2 * (3 * snapshot_length_ + kShortRun)) return written;
  std::string changes(written.view());
  const std::array<char, kPageSize> zeros{};
  std::array<char, kMaxPatchSize> patch{};
  const size_t end = std::exchange(reach_, 0);
  for (auto page = static_cast<uint32_t>(length_ / kPageSize + 1); page * kPageSize < end; ++page)
    changes.append(patch.data(), write_page_patch(patch.data(), Space::state, page, zeros.data()));
  return Bytes(std::move(changes));
}

// A page is written whole when the run first reaches it, which clears what an older run left there and so
// supplies the closing zero.
Bytes Journal::write(std::string_view events) {
  std::string changes;
  changes.reserve(events.size() + KiB);
  std::array<char, kMaxPatchSize> patch;
  char* const out = patch.data();
  for (bool more = true; more;) {
    const auto page = static_cast<uint32_t>(length_ / kPageSize);
    const size_t offset = last_page_.size();
    const size_t count = std::min(events.size(), kPageSize - offset);
    last_page_.append(events.substr(0, count)).resize(kPageSize);
    changes.append(out, offset == 0
                            ? write_page_patch(out, Space::state, page, last_page_.data())
                            : write_range_patch(out, Space::state, page, last_page_.data(), offset, count));
    events.remove_prefix(count);
    length_ += count;
    last_page_.resize(length_ % kPageSize);
    more = offset + count == kPageSize;
  }
  return Bytes(std::move(changes));
}

}  // namespace keel
