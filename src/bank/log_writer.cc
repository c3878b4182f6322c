#include "bank/log_writer.h"

#include <fcntl.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "bank/segment_file.h"
#include "base/codec.h"

namespace keel::bank {
namespace {

// After this long with nothing to write, an empty frame records when the last one became durable.
constexpr Duration kIdle = 100ms;

class Writer final : public LogWriter {
 public:
  Writer(const LogFiles& files, File lock, const std::optional<Frame>& last,
         std::function<void(Error)> on_failure)
      : lock_(std::move(lock)),
        segment_size_(files.segment_size),
        segment_(files, last ? last->header.offset / segment_size_ : 0),
        last_(last ? last->header : FrameHeader{}),
        end_(last ? last->end() : 0),
        on_failure_(std::move(on_failure)) {
    if (last) write_again(*last);
    write_frame({});
    thread_ = std::thread([this] { run(); });
    ::pthread_setname_np(thread_.native_handle(), "bank-log");
  }

  ~Writer() override {
    sync([] {});
    {
      const std::lock_guard held(mutex_);
      stopping_ = true;
    }
    wake_.notify_one();
    thread_.join();
  }

  void append(const AuditEntry& entry) override { appended_.put(entry); }

  void sync(Done done) override {
    std::string entries = take_appended();
    std::unique_lock held(mutex_);
    if (entries.empty() && backlog_ == 0) {
      held.unlock();
      return done();
    }
    enqueue(std::move(held), {std::move(entries), std::move(done)});
  }

  void publish(Done done) override {
    enqueue(std::unique_lock(mutex_), {take_appended(), std::move(done), true});
  }

  size_t backlog_bytes() const override {
    const std::lock_guard held(mutex_);
    return backlog_;
  }

 private:
  struct Job {
    std::string entries;
    Done done;
    bool publish = false;
  };

  std::string take_appended() { return std::exchange(appended_, {}).flat(); }

  void enqueue(std::unique_lock<std::mutex> held, Job job) {
    backlog_ += job.entries.size();
    queue_.push_back(std::move(job));
    held.unlock();
    wake_.notify_one();
  }

  // The jobs for one frame. None means that the writer is idle or stopping.
  std::vector<Job> take_jobs() {
    std::unique_lock held(mutex_);
    const auto ready = [this] { return !queue_.empty() || stopping_; };
    if (last_.size > 0) {
      wake_.wait_for(held, kIdle, ready);
    } else {
      wake_.wait(held, ready);
    }
    std::vector<Job> jobs;
    for (size_t bytes = 0; !queue_.empty() && bytes < segment_size_ / 8; queue_.pop_front()) {
      bytes += jobs.emplace_back(std::move(queue_.front())).entries.size();
    }
    return jobs;
  }

  void run() {
    try {
      for (auto jobs = take_jobs(); !jobs.empty() || last_.size > 0; jobs = take_jobs()) commit(jobs);
    } catch (const std::system_error& error) {
      on_failure_({Errc::io, error.what()});
    }
  }

  void commit(std::vector<Job>& jobs) {
    std::string entries;
    for (const Job& job : jobs) entries += job.entries;
    if (!entries.empty() || jobs.empty()) write_frame(entries);
    std::unique_lock held(mutex_);
    backlog_ -= entries.size();
    held.unlock();
    for (Job& job : jobs) {
      if (!job.publish) job.done();
    }
    for (Job& job : jobs) {
      if (!job.publish) continue;
      if (last_.size > 0) write_frame({});
      job.done();
    }
  }

  // The last frame's sync may have failed. Linux then keeps the frame readable, but marks its pages clean, so
  // only writing it again gets it to the disk. Every earlier frame was synced before the next was begun.
  void write_again(const Frame& frame) {
    FrameHeader header = frame.header;
    const std::string bytes = encode_frame(header, std::string(frame.entries.view()));
    if (header.checksum != frame.header.checksum) {
      throw std::system_error(EIO, std::generic_category(), "the log's last frame left the cache unwritten");
    }
    segment_.write(bytes, header.offset);
    durable_ns_ = wall_clock_ns();
  }

  void write_frame(std::string_view entries) {
    const size_t room = segment_size_ - end_ % segment_size_;
    FrameHeader header{.offset = frame_size(entries.size()) <= room ? end_ : end_ + room,
                       .previous_checksum = last_.checksum,
                       .previous_durable_ns = durable_ns_};
    const std::string frame = encode_frame(header, entries);
    segment_.write(frame, header.offset);
    durable_ns_ = wall_clock_ns();
    last_ = header;
    end_ = header.offset + frame.size();
  }

  const File lock_;
  const size_t segment_size_;
  Encoder appended_;  // The caller's thread only.

  // The writer's thread only.
  SegmentFile segment_;
  FrameHeader last_;
  uint64_t end_;
  int64_t durable_ns_ = wall_clock_ns();
  std::function<void(Error)> on_failure_;

  mutable std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<Job> queue_;
  size_t backlog_ = 0;  // Queued or being written. It never returns to 0 after a failure to write entries.
  bool stopping_ = false;

  std::thread thread_;
};

}  // namespace

int64_t wall_clock_ns() { return Duration(std::chrono::system_clock::now().time_since_epoch()).count(); }

Result<std::unique_ptr<LogWriter>> LogWriter::open(const LogFiles& files,
                                                   const std::function<Result<>(const AuditEntry&)>& replay,
                                                   std::function<void(Error)> on_failure) {
  namespace fs = std::filesystem;
  try {
    if (fs::create_directories(files.directory)) fs::permissions(files.directory, fs::perms::owner_all);
    File(files.directory / "..", O_RDONLY).sync();
    File lock(files.directory, O_RDONLY);
    if (!lock.try_lock()) return fail(Errc::conflict, "another bank is using {}", files.directory.string());
    const auto last = LogReader(files).recover(replay);
    if (!last) return pass_on(last);
    return std::make_unique<Writer>(files, std::move(lock), *last, std::move(on_failure));
  } catch (const std::system_error& error) {
    return fail(Errc::io, "{}", error.what());
  }
}

}  // namespace keel::bank
