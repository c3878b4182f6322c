#include "storage/segments/writer.h"

#include <algorithm>

namespace keel::storage::segments {
namespace {

constexpr uint64_t kNonceBound = 9;
// Echoes that would take more than this share of a segment are left out, so that a frame always has room.
constexpr uint64_t kEchoesShare = 8;

// No less than the record takes in a frame, if the rest of its body is one more extent.
uint64_t record_bound(const Writer::Entry& entry) {
  constexpr uint64_t kExtentBound = 20;
  return entry.record.ByteSizeLong() + (entry.placed.size() + 2) * kExtentBound;
}

}  // namespace

void Writer::add(VmId vm, Entry entry) {
  queues_[vm].push_back(std::move(entry));
  go_on();
}

std::vector<std::function<void()>> Writer::abandon(VmId vm) {
  std::vector<std::function<void()>> abandoned;
  for (Entry& entry : std::exchange(queues_[vm], {})) {
    if (entry.record.has_remove()) {
      queues_[vm].push_back(std::move(entry));
    } else {
      abandoned.push_back(std::move(entry.done));
    }
  }
  return abandoned;
}

std::set<uint64_t> Writer::segments_in_use() const {
  std::set<uint64_t> numbers;
  const auto add_all = [&](const auto& entries) {
    for (const Entry& entry : entries) {
      for (const Extent& extent : entry.placed) numbers.insert(extent.address / pool_.segment_size());
    }
  };
  for (const auto& [vm, queue] : queues_) add_all(queue);
  for (const Frame& frame : in_flight_) {
    add_all(frame.finished);
    numbers.insert(frame.address / pool_.segment_size());
  }
  if (open_.end.address > 0) numbers.insert((open_.end.address - 1) / pool_.segment_size());
  return numbers;
}

// An idle log writes at once. A busy one first lets the core finish its present work, which often has more.
void Writer::go_on() {
  if (acknowledging_) return;
  if (in_flight_.empty()) return begin_frames();
  if (in_flight_.size() == settings_.frames || std::exchange(gathering_, true)) return;
  disk_.after({}, [this] {
    gathering_ = false;
    begin_frames();
  });
}

void Writer::pause() {
  paused_ = true;
  in_stretch_ = false;
  first_new_ = next_.sequence;
}

void Writer::resume() {
  paused_ = false;
  go_on();
}

void Writer::begin_frames() {
  while (!paused_ && in_flight_.size() < settings_.frames && begin_frame()) {
  }
  if (waiting_) hooks_.on_change();
}

// No sweep can free the log's own segment, so even an idle log moves on from a tainted one.
bool Writer::must_leave_segment() const {
  return next_.address > 0 && pool_.tainted().contains((next_.address - 1) / pool_.segment_size()) &&
         !pool_.tainted_and_free() && hooks_.may_take_segment() && hooks_.has_room({}, pool_.segment_size());
}

bool Writer::begin_frame() {
  const uint64_t size = pool_.segment_size();
  waiting_ = false;
  if (open_.echoes.size() > size / kEchoesShare) open_.echoes.clear();
  const bool leaving = must_leave_segment();
  if (leaving || (fill(next_.address, (size - next_.address % size) % size) && frame_.empty())) {
    if (!hooks_.may_take_segment()) {
      waiting_ = true;
      return false;
    }
    const uint64_t number = pool_.next(true);
    fill(number * size, size);
    if (frame_.empty() && !leaving) return false;
    pool_.take(number);
    in_stretch_ = false;
    pool_.keep_written(std::exchange(frames_in_segment_, 0) > size / settings_.small_frame);
  }
  if (frame_.empty() && !leaving) return false;
  write();
  return true;
}

// Says whether more would have gone into a larger frame.
bool Writer::fill(uint64_t address, uint64_t room) {
  frame_ = {.address = address,
            .left = room - std::min(room, sizeof(FrameHead) + kNonceBound + open_.echoes.size())};
  std::erase_if(queues_, [](const auto& queue) { return queue.second.empty(); });
  // The shortest queues go first, and leave what they do not need of their shares to the rest.
  std::vector<std::pair<uint64_t, VmId>> by_size;
  by_size.reserve(queues_.size());
  for (const auto& [vm, queue] : queues_) {
    uint64_t size = 0;
    for (auto entry = queue.begin(); entry != queue.end() && size < write_size(); ++entry)
      size += entry->left();
    by_size.emplace_back(size, vm);
  }
  std::ranges::sort(by_size);
  bool more = false;
  for (size_t others = by_size.size(); const auto& [size, vm] : by_size) {
    const uint64_t unused = write_size() - std::min(write_size(), frame_.payload_size);
    more = fill_from(vm, queues_.at(vm), std::max(kBlockSize, unused / others--)) || more;
  }
  return more;
}

bool Writer::fill_from(VmId vm, std::deque<Entry>& queue, uint64_t share) {
  for (bool first = true; !queue.empty(); queue.pop_front(), first = false) {
    Entry& entry = queue.front();
    if (entry.left() > 0 && !hooks_.has_room(vm, entry.left())) {
      waiting_ = true;
      return false;
    }
    const uint64_t bound = record_bound(entry);
    if (bound > frame_.left) return true;
    const bool in_one_piece = entry.in_one_piece && entry.left() <= pool_.segment_size() / 2;
    if (in_one_piece && first) share = std::max(share, entry.left());
    const uint64_t size = std::min({entry.left(), share, frame_.left - bound});
    if (size < entry.left() && in_one_piece) return true;
    place(entry, size);
    share -= size;
    if (entry.left() > 0) return true;

    frame_.left -= bound;
    stored::Record& record = *frame_.records.add_records() = entry.record;
    add_extents(*record.mutable_body(), entry.placed);
    frame_.finished.push_back(std::move(entry));
  }
  return false;
}

void Writer::place(Entry& entry, uint64_t size) {
  if (size == 0) return;
  entry.placed.push_back(
      {frame_.address + sizeof(FrameHead) + frame_.payload_size, static_cast<uint32_t>(size)});
  frame_.payload_size += size;
  frame_.left -= size;
  uint64_t skip = std::exchange(entry.placed_size, entry.placed_size + size);
  for (const Bytes& part : entry.body) {
    const uint64_t skipped = std::min(skip, part.size());
    const Bytes bytes = part.slice(skipped, size);
    skip -= skipped;
    size -= bytes.size();
    if (!bytes.empty()) frame_.pieces.push_back({bytes, entry.vault});
  }
}

void Writer::encode(Frame& frame, const FrameHead& head, std::string& bytes) const {
  size_t at = sizeof(FrameHead);
  bytes.resize(at + frame.payload_size);
  for (const Piece& piece : frame.pieces) {
    piece.vault->crypt(frame.address + at, piece.bytes.view(), bytes.data() + at);
    at += piece.bytes.size();
  }
  frame.echo = finish_frame(bytes, frame.address, frame.records, frame.echoes, head, open_.salt);
}

void Writer::write() {
  Frame& frame = in_flight_.emplace_back(std::exchange(frame_, {}));
  if (!std::exchange(in_stretch_, true)) frame.records.set_nonce(pool_.begin_stretch(frame.address));
  frame.echoes = std::exchange(open_.echoes, {});
  if (std::exchange(first_unechoed_, open_.end.sequence) < first_new_ && !pool_.tainted().empty())
    pool_.taint(frame.address / pool_.segment_size());
  frame.size = round_up_to_block(sizeof(FrameHead) + frame.payload_size + frame.records.ByteSizeLong() +
                                 frame.echoes.size());
  const FrameHead head{next_.sequence, open_.end.sequence, open_.run, next_.run};
  next_ = {next_.sequence + 1, frame.address + frame.size, open_.run};
  ++frames_in_segment_;
  pool_.write(
      frame.address, [this, &frame, head](std::string& bytes) { encode(frame, head, bytes); },
      [this, &frame, head] { return acknowledged_.add(head, frame.echo); },
      [this, &frame, began = disk_.now()](Pool::Written written) {
        write_size_.took(disk_.now() - began);
        frame.written = written;
        acknowledge();
      });
}

void Writer::acknowledge() {
  acknowledging_ = true;
  while (!in_flight_.empty() && in_flight_.front().written) {
    const Frame frame = std::move(in_flight_.front());
    in_flight_.pop_front();
    pool_.note(*frame.written);
    open_.end = {open_.end.sequence + 1, frame.address + frame.size, open_.run};
    open_.echoes += frame.echo;
    logged_ += frame.size;
    for (const Entry& entry : frame.finished) entry.enter(entry.placed);
    for (const Entry& entry : frame.finished) entry.done();
  }
  acknowledging_ = false;
  begin_frames();
  hooks_.on_change();
}

}  // namespace keel::storage::segments
