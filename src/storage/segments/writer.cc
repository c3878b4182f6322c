#include "storage/segments/writer.h"

#include <algorithm>

#include "storage/try.h"

namespace keel::storage::segments {
namespace {

constexpr uint64_t kNonceBound = 9;
constexpr uint64_t kAddressBound = 12;
// A twin takes up to this share of the largest write, which is sized by the disk's speed.
constexpr uint64_t kTwinShare = 16;
// Echoes that would take more than this share of a segment are left out, so that a frame always has room.
constexpr uint64_t kEchoesShare = 8;
// A VM that has more than this to write has bulk.
constexpr uint64_t kLittle = 2 * kBlockSize;

// Full frames share a mark until they have this many bytes, of which it is then a small part.
constexpr uint64_t kBytesForMark = 32 * kBlockSize;

bool has_bulk(const LogQueue::Line* line) { return line->size > kLittle; }

// No less than the record takes in a frame, if the rest of its body is one more extent.
uint64_t record_bound(const Writer::Entry& entry) {
  constexpr uint64_t kExtentBound = 20;
  return entry.record.ByteSizeLong() + (entry.placed.size() + 2) * kExtentBound;
}

}  // namespace

void Writer::add(VmId vm, Entry entry) {
  queue_.add(vm, std::move(entry));
  go_on();
}

void Writer::hurry(VmId vm, CheckpointNumber through) {
  queue_.hurry(vm, through);
  if (!queue_.lines().empty()) go_on();
}

std::set<uint64_t> Writer::segments_in_use() const {
  std::set<uint64_t> numbers;
  const auto add_all = [&](const auto& entries) {
    for (const Entry& entry : entries) {
      for (const Extent& extent : entry.placed) numbers.insert(extent.address / pool_.segment_size());
    }
  };
  for (const LogQueue::Line* line : queue_.lines()) add_all(line->entries);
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
  if (std::exchange(gathering_, true)) return;
  disk_.after({}, [this] {
    gathering_ = false;
    begin_frames();
  });
}

void Writer::write_beside(uint64_t address, std::string bytes, std::function<void()> done) {
  right_of_way_.queue_sweep([this, address, bytes = std::move(bytes), done = std::move(done)]() mutable {
    disk_.run(
        Crew::log, [this, address, bytes = std::move(bytes)] { return pool_.write(address, bytes); },
        [this, done = std::move(done)](Pool::Written written) {
          pool_.note(written);
          right_of_way_.sweep_ended();
          done();
          begin_frames();
        });
  });
  right_of_way_.let_sweeps_go();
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
  while (!paused_ && begin_frame(Kind::hurried)) {
  }
  right_of_way_.let_sweeps_go();
  while (!paused_ && begin_frame(Kind::plain)) {
  }
  if (waiting()) hooks_.on_change();
}

// The reason is asked for now. By the time that the sweeper looks, a passing one would have gone.
void Writer::note_refusal() {
  waits_ = std::max(waits_, hooks_.is_help_coming() ? Waits::for_a_while : Waits::for_room);
}

// No sweep can free the log's own segment, so even an idle log moves on from a tainted one.
bool Writer::must_leave_segment() const {
  return next_.address > 0 && pool_.tainted().contains((next_.address - 1) / pool_.segment_size()) &&
         !pool_.tainted_and_free() && hooks_.may_take_segment() && hooks_.has_room({}, pool_.segment_size());
}

size_t Writer::being_written(Kind kind) const {
  return std::ranges::count_if(in_flight_,
                               [kind](const Frame& frame) { return frame.kind == kind && !frame.written; });
}

// Each kind has its own number of frames in flight, so neither can keep the other out. But entries that are
// small and in no hurry are not worth a frame beyond the usual number.
bool Writer::may_begin(Kind kind, std::span<LogQueue::Line* const> lines) const {
  const size_t hurried = being_written(Kind::hurried);
  const size_t plain = being_written(Kind::plain);
  if (kind == Kind::hurried)
    return hurried < settings_.frames && !lines.empty() && lines.front()->hurried_size;
  if (plain >= right_of_way_.plain_places()) return false;
  const auto needs_plain = [](const LogQueue::Line* line) { return has_bulk(line) && !line->hurried_size; };
  return hurried + plain < settings_.frames || std::ranges::any_of(lines, needs_plain);
}

bool Writer::begin_frame(Kind kind) {
  const auto lines = queue_.in_order(pool_.write_size());
  if (!may_begin(kind, lines)) return false;
  const uint64_t size = pool_.segment_size();
  if (kind == Kind::plain) waits_ = Waits::no;  // Only this kind looks at every line.
  if (open_.echoes.size() > size / kEchoesShare) open_.echoes.clear();
  const bool leaving = must_leave_segment();
  if (leaving || (fill(kind, lines, next_.address, (size - next_.address % size) % size) && frame_.empty())) {
    if (!hooks_.may_take_segment()) {
      note_refusal();
      return false;
    }
    const uint64_t number = pool_.next(true);
    fill(kind, lines, number * size, size);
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
bool Writer::fill(Kind kind, std::span<LogQueue::Line* const> lines, uint64_t address, uint64_t room) {
  frame_ = {
      .kind = kind,
      .address = address,
      .left = room - std::min(room, sizeof(FrameHead) + kNonceBound + kAddressBound + open_.echoes.size())};
  const uint64_t most = std::max(pool_.write_size(), kMaxPatchSize);
  bool more = false;
  for (LogQueue::Line* line : lines) {
    uint64_t share = most - std::min(most, frame_.payload_size);
    if (kind == Kind::hurried && has_bulk(line)) {
      if (!line->hurried_size) continue;
      share = std::min(share, *line->hurried_size);
    }
    more = fill_from(*line, share) || more;
  }
  frame_.full = more && frame_.payload_size + kMaxPatchSize > most;
  // A slow disk makes all frames small, and has no time for zeros.
  if (frame_.full || pool_.is_slow()) frames_in_segment_ = 0;
  return more;
}

bool Writer::fill_from(LogQueue::Line& line, uint64_t share) {
  for (bool first = true; !line.entries.empty(); line.entries.pop_front(), first = false) {
    Entry& entry = line.entries.front();
    if (entry.left() > 0 && !hooks_.has_room(line.vm, entry.left())) {
      note_refusal();
      return false;
    }
    if (entry.left() > 0 && share == 0) return true;
    const uint64_t paced = entry.left() > 0 ? hooks_.may_log(line.vm) : share;
    if (entry.left() > 0 && paced == 0) return false;
    share = std::min(share, paced);
    const uint64_t bound = record_bound(entry);
    if (bound > frame_.left) return true;
    const bool in_one_piece = entry.packed && entry.left() <= pool_.segment_size() / 2;
    if (in_one_piece && first) share = std::max(share, entry.left());
    const uint64_t size = entry.fitting(std::min(share, frame_.left - bound));
    if (size < entry.left() && in_one_piece) return true;
    place(entry, size);
    queue_.charge(line, size);
    if (size > 0) hooks_.on_placed(line.vm, size);
    share -= size;
    if (entry.left() > 0) return true;

    frame_.left -= bound;
    stored::Record& record = *frame_.records.add_records() = std::move(entry.record);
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

// On a worker.
Result<Writer::Stored> Writer::store(Frame& frame, const FrameHead& head) {
  thread_local std::string buffer;  // A new one would cost a fault for each page, and growing clears it.
  buffer.resize(std::max(buffer.size(), frame.size));
  size_t at = sizeof(FrameHead);
  for (const Piece& piece : frame.pieces) {
    piece.vault->crypt(frame.address + at, piece.bytes.view(), buffer.data() + at);
    at += piece.bytes.size();
  }
  frame.echo =
      finish_frame({buffer.data(), frame.size}, frame.address, frame.records, frame.echoes, head, open_.salt);
  const std::string_view bytes(buffer.data(), frame.size);
  auto written = pool_.write(frame.address, bytes, frame.twin);
  // A full disk may have no room for the twin. The mark has its own.
  if (!written && written.error().code == Errc::busy && std::exchange(frame.twin, std::nullopt))
    written = pool_.write(frame.address, bytes);
  KEEL_TRY(written);
  acknowledged_.add(head, frame.echo, frame.twin.has_value());
  if (!frame.proves_itself) return Stored{*written};
  return acknowledged_.prove().map([&](uint64_t proven) { return Stored{*written, proven}; });
}

// Only after a purge, which would not reach an echo of format 2 in a twin.
void Writer::place_twin(Frame& frame) {
  if (frame.kind != Kind::hurried || format_ <= kFormatWithoutTwins || !pool_.purged()) return;
  // It would wait for the mark of that bulk in any case.
  if (std::ranges::any_of(in_flight_, &Frame::full)) return;
  const uint64_t size = frame.size_with(kAddressBound);
  if (size > std::max(kLittle, pool_.write_size() / kTwinShare)) return;
  if (const auto offset = twins_.place(next_.sequence, size)) {
    frame.twin = {open_.acknowledged.get(), *offset};
    frame.records.set_address(frame.address);
  }
}

void Writer::write() {
  Frame& frame = in_flight_.emplace_back(std::exchange(frame_, {}));
  if (!std::exchange(in_stretch_, true)) frame.records.set_nonce(pool_.begin_stretch(frame.address));
  frame.echoes = std::exchange(open_.echoes, {});
  if (std::exchange(first_unechoed_, open_.end.sequence) < first_new_ && !pool_.tainted().empty())
    pool_.taint(frame.address / pool_.segment_size());
  place_twin(frame);
  frame.proves_itself =
      frame.kind == Kind::hurried ? !frame.full : std::ranges::none_of(in_flight_, &Frame::full);
  frame.size = frame.size_with(0);
  frame.kind == Kind::hurried ? right_of_way_.hurried_began(frame.size) : right_of_way_.plain_began();
  const FrameHead head{next_.sequence, open_.end.sequence, open_.run, next_.run,
                       static_cast<uint32_t>(frame.payload_size)};
  frame.acknowledged = head.acknowledged;
  next_ = {next_.sequence + 1, frame.address + frame.size, open_.run};
  ++frames_in_segment_;
  disk_.run(
      Crew::log, [this, &frame, head] { return store(frame, head); },
      [this, &frame](Stored stored) {
        frame.written = stored.written;
        acknowledge(stored.proven);
      });
}

// Whether the frames that lack only a mark can share that of one which is still being written.
bool Writer::mark_may_wait() const {
  uint64_t bytes = 0;
  auto frame = in_flight_.begin();
  for (; frame != in_flight_.end() && frame->written; ++frame) {
    if (!frame->full || frame->kind == Kind::hurried) return false;
    bytes += frame->size;
  }
  return frame != in_flight_.end() && bytes < kBytesForMark;
}

void Writer::acknowledge(uint64_t proven) {
  proven_ = std::max(proven_, proven);
  acknowledging_ = true;
  while (!in_flight_.empty() && in_flight_.front().written && open_.end.sequence < proven_) {
    const Frame frame = std::move(in_flight_.front());
    in_flight_.pop_front();
    pool_.note(*frame.written);
    if (frame.kind == Kind::hurried) right_of_way_.hurried_ended();
    twins_.release_before(frame.acknowledged);
    open_.end = {open_.end.sequence + 1, frame.address + frame.size, open_.run};
    open_.echoes += frame.echo;
    logged_ += frame.size;
    if (frame.full && pool_.is_slow()) slowed_ += frame.size;
    for (const Entry& entry : frame.finished) entry.enter(entry.placed);
    for (const Entry& entry : frame.finished) entry.done();
  }
  acknowledging_ = false;
  if (!in_flight_.empty() && in_flight_.front().written && !mark_may_wait() &&
      !std::exchange(marking_, true)) {
    disk_.run(
        Crew::log, [this] { return acknowledged_.prove(); },
        [this](uint64_t marked) {
          marking_ = false;
          acknowledge(marked);
        });
  }
  begin_frames();
  hooks_.on_change();
}

}  // namespace keel::storage::segments
