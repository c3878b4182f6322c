#include "protocol/devices/journal.h"

namespace keel {
namespace {

constexpr uint8_t kFormat = 1;
constexpr size_t kShortRun = 256 * KiB;

void put_event(Encoder& encoder, const DeviceEvent& event) {
  encoder.put(kFormat);
  encoder.put(event);
  encoder.put(kFormat);  // So that no event ends in a page of zeros, which the store would leave out.
}

}  // namespace

Result<Journal> Journal::load(const Bytes& image) {
  Journal journal;
  Decoder decoder(image);
  while (const auto format = decoder.next<uint8_t>()) {
    auto event = decoder.next<DeviceEvent>();
    if (format != kFormat || decoder.next<uint8_t>() != kFormat) {
      return fail(Errc::invalid, "the state image is malformed, or has a format ({}) newer than this version",
                  format);
    }
    journal.length_ = image.size() - decoder.left();
    if (std::holds_alternative<device::SnapshotEnd>(event)) journal.snapshot_length_ = journal.length_;
    journal.state_.apply(std::move(event));
  }
  const size_t in_last_page = journal.length_ % kPageSize;
  journal.last_page_ = image.view().substr(journal.length_ - in_last_page, in_last_page);
  return journal;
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
  if (length_ + events.size() <= longest) return write(events);
  Encoder encoder;
  state_.snapshot([&](const DeviceEvent& event) { put_event(encoder, event); });
  const std::string snapshot = std::move(encoder).flat();
  snapshot_length_ = snapshot.size();
  length_ = 0;
  last_page_.clear();
  return write(snapshot);
}

// A page is written whole when the run first reaches it, which clears what an older run left there and so
// supplies the closing zero.
Bytes Journal::write(std::string_view events) {
  std::string changes((events.size() / kPageSize + 2) * kMaxPatchSize, '\0');
  char* out = changes.data();
  for (bool more = true; more;) {
    const auto page = static_cast<uint32_t>(length_ / kPageSize);
    const size_t offset = last_page_.size();
    const size_t count = std::min(events.size(), kPageSize - offset);
    last_page_.append(events.substr(0, count)).resize(kPageSize);
    out = offset == 0 ? write_page_patch(out, Space::state, page, last_page_.data())
                      : write_range_patch(out, Space::state, page, last_page_.data(), offset, count);
    events.remove_prefix(count);
    length_ += count;
    last_page_.resize(length_ % kPageSize);
    more = offset + count == kPageSize;
  }
  return Bytes(changes.substr(0, out - changes.data()));
}

}  // namespace keel
