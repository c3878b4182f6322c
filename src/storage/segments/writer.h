// The log: frames, each with one sync for all the replicas that have something to write. A few are written at
// once, and they are acknowledged in order.
#pragma once

#include "storage/segments/acknowledged.h"
#include "storage/segments/log_queue.h"
#include "storage/segments/pool.h"
#include "storage/segments/right_of_way.h"
#include "storage/segments/twins.h"

namespace keel::storage::segments {

struct LogEnd {
  uint64_t sequence = 1;
  uint64_t address = 0;  // At a segment's start, the log has no segment to go on in.
  uint32_t run = 0;      // Of the frame before.
};

struct OpenLog {
  LogEnd end;
  uint64_t salt = 0;
  uint32_t run = 0;
  std::unique_ptr<File> acknowledged;
  uint64_t replayed = 0;  // The bytes that the start had to read.
  std::string echoes;     // Of the acknowledged frames, those that no frame has yet.
};

// For the core thread. A large body goes out in many frames, with its record in the last, and holds no other
// VM up. What an output waits for goes in a hurried frame, which takes no bulk along and waits for no turn.
class Writer {
 public:
  using Entry = LogQueue::Entry;

  struct Hooks {
    std::function<bool(VmId vm, uint64_t bytes)> has_room;  // For the rest of a body.
    std::function<uint64_t(VmId vm)> may_log;               // Of that, now. After none, `go_on` is called.
    std::function<void(VmId vm, uint64_t bytes)> on_placed;
    std::function<bool()> may_take_segment;
    std::function<bool()> is_help_coming;  // The refusal that was just given may be a passing one.
    std::function<void()> on_change;       // The log has grown, or something waits for room.
  };

  Writer(Disk& disk, Pool& pool, OpenLog open, const Settings& settings, Hooks hooks)
      : disk_(disk), pool_(pool), open_(std::move(open)), settings_(settings), hooks_(std::move(hooks)) {}

  void add(VmId vm, Entry entry);
  void hurry(VmId vm, CheckpointNumber through);
  // Takes back all of the VM's entries that no frame has finished, except removals, and returns their `done`.
  std::vector<std::function<void()>> abandon(VmId vm) { return queue_.abandon(vm); }
  void go_on();
  // Between these it begins no frame, and the next one begins a stretch.
  void pause();
  void resume();
  // Writes a sweep's bytes, in their turn among the frames.
  void write_beside(uint64_t address, std::string bytes, std::function<void()> done);
  // The roots on the disk are now of this format.
  void take_format(uint32_t format) { format_ = format; }

  LogEnd end() const { return open_.end; }  // Of what has been acknowledged.
  uint64_t salt() const { return open_.salt; }
  uint64_t logged() const { return open_.replayed + logged_; }
  uint64_t written_bytes() const { return logged_; }
  uint64_t slowed_bytes() const { return slowed_; }  // Those of them that left more waiting for a slow disk.
  bool waiting() const { return waits_ != Waits::no; }
  bool waits_for_room() const { return waits_ == Waits::for_room; }
  // The segments that it is writing, or that hold part of a body whose record is not yet durable.
  std::set<uint64_t> segments_in_use() const;

 private:
  enum class Waits : uint8_t { no, for_a_while, for_room };

  struct Piece {
    Bytes bytes;
    std::shared_ptr<const Vault> vault;
  };

  enum class Kind : uint8_t { plain, hurried };

  struct Frame {
    Kind kind = Kind::plain;
    uint64_t address = 0;
    uint64_t payload_size = 0;
    uint64_t size = 0;
    uint64_t left = 0;           // Of its segment, allowing for the records.
    uint64_t acknowledged = 0;   // As in its head.
    bool full = false;           // More would have gone into it.
    bool proves_itself = false;  // Its worker goes on to the mark, which saves a hand-off.
    std::optional<Pool::Twin> twin;
    std::vector<Piece> pieces;
    stored::Frame records;
    std::string echoes;  // Of earlier frames.
    std::string echo;    // Its own, from the worker.
    std::vector<Entry> finished;
    std::optional<Pool::Written> written;

    uint64_t size_with(uint64_t more) const {
      return round_up_to_block(sizeof(FrameHead) + payload_size + records.ByteSizeLong() + echoes.size() +
                               more);
    }
    bool empty() const { return pieces.empty() && finished.empty(); }
  };

  struct Stored {
    Pool::Written written;
    uint64_t proven = 0;
  };

  size_t being_written(Kind kind) const;
  void begin_frames();
  void note_refusal();
  bool must_leave_segment() const;
  bool may_begin(Kind kind, std::span<LogQueue::Line* const> lines) const;
  bool begin_frame(Kind kind);
  bool fill(Kind kind, std::span<LogQueue::Line* const> lines, uint64_t address, uint64_t room);
  bool fill_from(LogQueue::Line& line, uint64_t share);
  void place(Entry& entry, uint64_t size);
  Result<Stored> store(Frame& frame, const FrameHead& head);
  void place_twin(Frame& frame);
  void write();
  bool mark_may_wait() const;
  void acknowledge(uint64_t proven);

  Disk& disk_;
  Pool& pool_;
  OpenLog open_;
  const Settings& settings_;
  const Hooks hooks_;
  Acknowledged acknowledged_{pool_, *open_.acknowledged, open_.end.sequence, open_.salt};
  LogQueue queue_{settings_.frames * settings_.write};
  RightOfWay right_of_way_{pool_, settings_.frames};
  uint32_t format_ = pool_.format();
  Twins twins_{settings_.frames * settings_.write};
  Frame frame_;                     // The one being filled.
  std::deque<Frame> in_flight_;     // A worker reads each until it is durable.
  LogEnd next_ = open_.end;         // After those.
  uint64_t frames_in_segment_ = 0;  // Since the last that was as large as it could be.
  bool in_stretch_ = false;
  uint64_t first_new_ = next_.sequence;  // The echo of an earlier frame may be of format 2.
  uint64_t first_unechoed_ = 0;
  uint64_t proven_ = 0;  // Frames before this one need no further mark.
  bool marking_ = false;
  bool paused_ = false;
  bool acknowledging_ = false;
  bool gathering_ = false;
  Waits waits_ = Waits::no;
  uint64_t logged_ = 0;
  uint64_t slowed_ = 0;
};

}  // namespace keel::storage::segments
