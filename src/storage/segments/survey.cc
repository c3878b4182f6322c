#include "storage/segments/survey.h"

#include "storage/format.h"
#include "storage/snapshot_files.h"
#include "storage/try.h"

namespace keel::storage::segments {
namespace {

constexpr uint64_t kLargestSegment = 1 * GiB;
constexpr uint64_t kSegmentsInTask = 64;
// In segments. It bounds what a twin can make a start allocate.
constexpr uint64_t kMostUndoneGrowth = 4096;

class Surveyor {
 public:
  Surveyor(FileSystem& files, Workers* workers, Survey& survey)
      : files_(files), workers_(workers), survey_(survey), root_(survey.found->root) {}

  Result<> run() {
    KEEL_TRY(DataFiles::open(files_, survey_.layout, Access::read).map([this](auto data) { data_ = data; }));
    KEEL_TRY(data_->end().map([this](uint64_t end) { data_size_ = end * size_; }));
    KEEL_TRY(read_heads());
    take_root();
    if (survey_.damage.empty()) KEEL_TRY(follow_log());
    for (uint64_t number = 0; number < heads_.size(); ++number) {
      if (survey_.pool.used.contains(number)) continue;
      const auto held = is_held(number);
      KEEL_TRY(held);
      if (*held) survey_.pool.free.insert(number);
    }
    return {};
  }

 private:
  struct Head {
    std::array<char, kWitnessSize> bytes{};
    uint64_t last_address = UINT64_MAX;  // Of the last write that the root knows.
    uint64_t last_sum = 0;
    bool readable = true;
    bool last_readable = true;

    std::string_view view() const { return {bytes.data(), bytes.size()}; }
  };

  struct Twin {
    FrameHead head;
    uint64_t address = 0;  // Of its frame.
    Bytes bytes;
  };

  void damaged(std::string why) {
    if (survey_.damage.empty()) survey_.damage = std::move(why);
  }

  // With only zeros it may be kept in reserve, which a full disk would not grant again.
  Result<bool> is_held(uint64_t number) const {
    auto covered = data_->is_covered(number);
    if (!covered || !*covered || heads_[number].bytes != Head().bytes) return covered;
    return data_->has_blocks(number);
  }

  Result<> read_head(uint64_t number) {
    Head& head = heads_[number];
    KEEL_TRY(
        data_->read_what_is_left(number * size_, head.bytes).map([&](bool whole) { head.readable = whole; }));
    if (head.last_address / size_ != number) return {};
    std::array<char, kWitnessSize> last;
    return data_->read_what_is_left(head.last_address, last).map([&](bool whole) {
      head.last_readable = whole;
      head.last_sum = witness({last.data(), last.size()});
    });
  }

  Result<> read_heads() {
    heads_.resize(data_size_ / size_);
    for (const stored::Root::Segment& segment : root_.segments()) {
      if (segment.number() < heads_.size()) heads_[segment.number()].last_address = segment.last_address();
    }
    std::deque<Result<>> results;
    std::vector<Workers::Task> tasks;
    for (uint64_t first = 0; first < heads_.size(); first += kSegmentsInTask) {
      tasks.emplace_back([this, first, &result = results.emplace_back()] {
        const uint64_t end = std::min(first + kSegmentsInTask, heads_.size());
        for (uint64_t number = first; number < end && result; ++number) result = read_head(number);
      });
    }
    if (workers_ != nullptr) {
      workers_->run_now(tasks);
    } else {
      for (const Workers::Task& task : tasks) task();
    }
    for (const Result<>& result : results) KEEL_TRY(result);
    return {};
  }

  bool in_place(const StoredExtents& extents) const {
    uint64_t total = 0;
    return std::ranges::all_of(extents, [&](const stored::Extent& extent) {
      total += extent.size();
      return extent.size() > 0 && extent.address() % size_ + extent.size() <= size_ && total <= data_size_;
    });
  }

  void take_root() {
    for (const stored::Root::Segment& stored : root_.segments()) {
      const uint64_t number = stored.number();
      if (number >= heads_.size() || !data_->has_file_for(number * size_)) {
        damaged("a data file is missing or cut short");
        continue;
      }
      const Head& head = heads_[number];
      // An unreadable block says nothing of the file's age. Any pages in it are found out when they are read.
      const uint64_t first_sum = head.readable ? witness(head.view()) : stored.first_sum();
      const uint64_t last_sum = head.last_readable ? head.last_sum : stored.last_sum();
      if (first_sum != stored.first_sum() || last_sum != stored.last_sum()) {
        damaged(fmt::format("segment {} is damaged, or of another age than the root", number));
      }
      const uint64_t last = head.last_address / size_ == number ? head.last_address : number * size_;
      survey_.pool.used[number] = {stored.live(), true, first_sum, last,
                                   last == head.last_address ? last_sum : first_sum};
      for (const stored::Root::Stretch& stretch : stored.stretches()) {
        if (stretch.address() / size_ == number)
          survey_.pool.nonces->begin({stretch.address(), stretch.nonce()});
      }
    }
    for (const stored::Record& record : root_.records()) {
      if (!add(record)) damaged("the root contradicts itself");
    }
    for (const stored::Root::Replica& replica : root_.replicas()) {
      const auto replay = survey_.replays.find(VmId{replica.vm()});
      const bool sound = std::ranges::all_of(replica.leaves(), [this](const stored::Root::LeafPlace& leaf) {
        return leaf.number() < page_key(kSpaces.back(), UINT32_MAX) / kLeafPages && !leaf.extents().empty() &&
               in_place(leaf.extents()) && in_place(leaf.mirror());
      });
      if (replay != survey_.replays.end() && sound && replica.pages() <= kLeafPages * replica.leaves_size()) {
        replay->second.leaves = leaves_of(replica);
      } else {
        damaged("the root contradicts itself");
      }
    }
    for (auto& [vm, replica] : survey_.contents.catalog.replicas) {
      const auto mix = std::ranges::find(root_.mixes(), vm.value, &stored::Root::Mix::vm);
      replica.mixed_until = mix != root_.mixes().end() ? mix->until() : replica.last();
    }
    survey_.contents.catalog.position = root_.position();
    survey_.contents.catalog.damage = root_.damage();
    survey_.end = {root_.sequence(), root_.address(), root_.run()};
    const bool goes_on = root_.address() % size_ != 0;
    if (root_.address() % kBlockSize != 0 ||
        (goes_on && !survey_.pool.used.contains(root_.address() / size_))) {
      damaged("the root names a log that is not there");
    }
  }

  void commit(VmId vm, CheckpointNumber number) {
    const auto replica = survey_.contents.catalog.replicas.find(vm);
    if (replica == survey_.contents.catalog.replicas.end()) return;
    Replay& replay = survey_.replays.at(vm);
    for (; replica->second.applied.number < number && !replay.logged.empty(); replay.logged.pop_front()) {
      replay.committed.push_back(std::move(replay.logged.front()));
      survey_.contents.mark_applied(vm);
    }
  }

  bool fill_hole(VmId vm, const Unread& unread) {
    if (!survey_.contents.fill_hole(vm, *unread.checkpoint, unread.body)) return false;
    std::deque<Unread>& logged = survey_.replays.at(vm).logged;
    logged.at(unread.checkpoint->position.number - logged.front().checkpoint->position.number) = unread;
    return true;
  }

  bool add(const stored::Record& stored) {
    const VmId vm{stored.vm()};
    const Extents body = extents_of(stored.body());
    if (!in_place(stored.body())) return false;
    const size_t index = survey_.records.size();
    survey_.records.push_back(stored);
    if (stored.has_fills())
      return fill_hole(vm, {bodiless(stored.fills()), stored.fills().guest_size(), body, index});
    if (stored.has_pages()) {
      const auto replay = survey_.replays.find(vm);
      if (replay != survey_.replays.end())
        replay->second.committed.push_back({.body = body, .record = index});
      return replay != survey_.replays.end();
    }
    const auto record = from_stored(stored);
    if (stored.has_begin_copy()) commit(vm, UINT64_MAX);
    if (!record || !survey_.contents.add(*record, body)) return false;
    if (stored.has_identity()) return true;
    if (stored.has_remove()) {
      survey_.replays.erase(vm);
      return true;
    }
    Replay& replay = survey_.replays[vm];
    std::deque<Unread>& logged = replay.logged;
    if (const auto* reset = std::get_if<ResetRecord>(&*record)) {
      replay.base = reset->applied;
      replay.before_base = replay.committed.size();
    }
    if (const auto* append = std::get_if<AppendRecord>(&*record)) {
      logged.push_back({append->entry.checkpoint, stored.append().guest_size(), body, index});
      commit(vm, append->applied);
    }
    logged.resize(survey_.contents.replicas.at(vm).bodies.size());
    return true;
  }

  bool is_next(const std::optional<FrameHead>& head) const {
    return head && head->sequence == survey_.end.sequence && head->run_before == survey_.end.run;
  }

  void take(const FrameHead& head, const stored::Frame& frame, uint64_t address, const Bytes& bytes) {
    for (const stored::Record& record : frame.records()) {
      if (!add(record))
        damaged(fmt::format("frame {} of the log contradicts the ones before it", head.sequence));
    }
    if (frame.nonce() != 0) survey_.pool.nonces->begin({address, frame.nonce()});
    survey_.pool.used[address / size_].note_write(address, witness(bytes.view()));
    survey_.end = {head.sequence + 1, address + head.frame_size(), head.run};
    survey_.replayed += head.frame_size();
  }

  // Takes the frame at `address` if it is the next one. `rest` is its segment from there on.
  bool take_frame(uint64_t address, const Bytes& rest) {
    const auto head = decode_head(rest.view(), root_.salt());
    auto frame = is_next(head) ? decode_records(*head, rest.view()) : std::nullopt;
    if (!frame) return false;
    take(*head, *frame, address, rest);
    frame->clear_echoes();
    survey_.unsure.push_back({address, rest.slice(0, head->frame_size()),
                              encode_echo(address, rest.view(), frame->SerializeAsString())});
    while (survey_.unsure.size() - 1 > head->sequence - head->acknowledged) survey_.unsure.pop_front();
    return true;
  }

  void hear_twins(const Bytes& file) {
    for (uint64_t offset = Twins::kStart; offset < file.size(); offset += kBlockSize) {
      const Bytes rest = file.slice(offset);
      const auto head = decode_head(rest.view(), root_.salt());
      if (!head) continue;
      reached_ = std::max(reached_, head->acknowledged);
      const auto frame = decode_records(*head, rest.view());
      if (!frame || !frame->has_address()) continue;
      hear_echoes(*frame);
      twins_.push_back({*head, frame->address(), rest.slice(0, head->frame_size())});
    }
  }

  // A crash may have undone the growth of the file. But if the root has other bytes there, it is too old.
  bool has_its_place(const Twin& twin) const {
    if (!data_->has_file_for(twin.address) || twin.address % size_ + twin.bytes.size() > size_) return false;
    if (twin.address % size_ != 0) return twin.address == survey_.end.address;
    const auto used = survey_.pool.used.find(twin.address / size_);
    if (used != survey_.pool.used.end()) return used->second.first_sum == witness(twin.bytes.view());
    return twin.address < data_size_ + kMostUndoneGrowth * size_;
  }

  // Takes the next frame from its twin, if there is one.
  bool take_twin() {
    const auto twin = std::ranges::find_if(twins_, [this](const Twin& one) { return is_next(one.head); });
    if (twin == twins_.end()) return false;
    if (!has_its_place(*twin))
      damaged(fmt::format("the twin of frame {} has no place in the data file", twin->head.sequence));
    if (!survey_.damage.empty() || !take_frame(twin->address, twin->bytes)) return false;
    survey_.restored.push_back({twin->address, twin->bytes});
    return true;
  }

  // Takes the next frame from its echo, if there is one.
  Result<bool> take_echo() {
    const auto echo = echoes_.extract(survey_.end.sequence);
    if (!echo || !survey_.damage.empty()) return false;
    const uint64_t address = echo.mapped().address();
    const auto head = decode_head(echo.mapped().head(), root_.salt());
    stored::Frame frame;
    if (!is_next(head) || !frame.ParseFromString(echo.mapped().frame())) return false;
    const bool follows = address == survey_.end.address || address % size_ == 0;
    if (!follows || address % size_ + head->frame_size() > size_) return false;
    auto covered = data_->is_covered(address / size_);
    if (!covered || !*covered) return covered;
    std::string bytes(head->frame_size(), '\0');
    KEEL_TRY(data_->read_what_is_left(address, bytes));
    echo.mapped().head().copy(bytes.data(), sizeof *head);
    take(*head, frame, address,
         survey_.mended.emplace_back(FoundFrame{address, Bytes(std::move(bytes))}).bytes);
    return true;
  }

  void hear_echoes(const stored::Frame& frame) {
    for (const stored::Frame::Echo& echo : frame.echoes()) {
      const auto head = decode_head(echo.head(), root_.salt());
      if (head && head->sequence >= survey_.end.sequence) echoes_.emplace(head->sequence, echo);
    }
  }

  // Follows the log from `address` for as long as it goes on in that segment, and looks at what lies beyond.
  Result<> follow_segment(uint64_t address) {
    std::string bytes(size_ - address % size_, '\0');
    KEEL_TRY(data_->read_what_is_left(address, bytes));
    Bytes rest(std::move(bytes));
    for (; survey_.damage.empty() && take_frame(address, rest); address = survey_.end.address) {
      rest = rest.slice(survey_.end.address - address);
    }
    for (std::string_view blocks = rest.view(); !blocks.empty(); blocks.remove_prefix(kBlockSize)) {
      const auto head = decode_head(blocks, root_.salt());
      if (!head || head->acknowledged <= survey_.end.sequence) continue;
      reached_ = std::max(reached_, head->acknowledged);
      if (const auto frame = decode_records(*head, blocks)) hear_echoes(*frame);
    }
    return {};
  }

  // Several segments may start with one number, since each crash can leave a torn attempt.
  using SegmentsByFrame = std::multimap<uint64_t, uint64_t>;

  // Each frame is next in its segment, or first in another.
  Result<> follow_intact_frames(SegmentsByFrame& starting_with) {
    if (survey_.end.address % size_ != 0) KEEL_TRY(follow_segment(survey_.end.address));
    while (const auto next = starting_with.extract(survey_.end.sequence)) {
      KEEL_TRY(follow_segment(next.mapped() * size_));
    }
    // Any frame of a later segment may show that the log went further.
    for (auto later = starting_with.upper_bound(survey_.end.sequence); later != starting_with.end();
         ++later) {
      if (!echoes_.contains(survey_.end.sequence)) KEEL_TRY(follow_segment(later->second * size_));
    }
    return {};
  }

  Result<> follow_log() {
    SegmentsByFrame starting_with;
    for (uint64_t number = 0; number < heads_.size(); ++number) {
      if (!heads_[number].readable) starting_with.emplace(UINT64_MAX, number);  // It may be any later one.
      const auto head = decode_head(heads_[number].view(), root_.salt());
      if (!head) continue;
      starting_with.emplace(head->sequence, number);
      reached_ = std::max(reached_, head->acknowledged);
    }
    const auto file = read_whole(files_, kAcknowledgedName);
    if (!file && file.error().code != Errc::not_found) return pass_on(file);
    if (file) {
      const Mark mark = decode_acknowledged(file->view(), root_.salt());
      reached_ = std::max(reached_, mark.next);
      if (stored::Frame frame; frame.ParseFromString(mark.echoes)) hear_echoes(frame);
      hear_twins(*file);
    }
    for (Result<bool> mended = true; *mended;) {
      KEEL_TRY(follow_intact_frames(starting_with));
      if (!take_twin()) KEEL_TRY(mended = take_echo());
    }

    // The next frame is not there. That is a torn tail unless something proves that it was once durable.
    if (reached_ > survey_.end.sequence) {
      damaged(fmt::format("frame {} of the log is damaged or missing, and {} had been acknowledged",
                          survey_.end.sequence, reached_ - 1));
    }
    return {};
  }

  FileSystem& files_;
  Workers* workers_;
  Survey& survey_;
  const stored::Root& root_;
  const uint64_t size_ = root_.segment_size();
  std::shared_ptr<DataFiles> data_;
  uint64_t data_size_ = 0;  // In whole segments. Some files may end before that.
  std::vector<Head> heads_;
  std::vector<Twin> twins_;                         // Those that are intact.
  uint64_t reached_ = 0;                            // Every frame before this one was acknowledged.
  std::map<uint64_t, stored::Frame::Echo> echoes_;  // Of frames that are yet to be taken, by sequence.
};

}  // namespace

Result<Survey> survey(FileSystem& files, size_t new_segment_size, Workers* workers) {
  auto found = read_root(files);
  KEEL_TRY(found);
  Survey survey;
  survey.found = std::move(*found);
  const uint64_t size = survey.found ? survey.found->root.segment_size() : new_segment_size;
  if (size % kBlockSize != 0 || size < 4 * kBlockSize || size > kLargestSegment) {
    return fail(Errc::invalid, "a segment must be a whole number of blocks, from 16 KiB to 1 GiB");
  }
  survey.pool.segment_size = size;
  survey.layout = survey.found ? survey.found->layout() : DataLayout{size};
  survey.pool.nonces = std::make_shared<Nonces>(size);
  if (survey.found) {
    survey.pool.format = survey.found->format;
    survey.pool.purged = survey.found->root.purged();
    KEEL_TRY(Surveyor(files, workers, survey).run());
    return survey;
  }
  // Formatting makes no other file until the root is durable.
  const auto names = files.list();
  KEEL_TRY(names);
  for (const std::string& name : *names) {
    if (std::ranges::count(kDataNames, name) > 0 || number_in(name, kKeyPrefix))
      survey.damage = "both roots are damaged or missing";
  }
  return survey;
}

}  // namespace keel::storage::segments
