#include "host/event_log.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cinttypes>
#include <cstring>
#include <utility>

#include "client/json.h"
#include "host/durable_file.h"

namespace keel::host {
namespace {

namespace fs = std::filesystem;

fs::path older_name(const fs::path& file) { return file.string() + ".1"; }

// One of the two files. A cursor names it by inode, which a rename keeps.
class Reader {
 public:
  explicit Reader(const fs::path& file) : descriptor_(::open(file.c_str(), O_RDONLY | O_CLOEXEC)) {
    if (exists()) fstat(*descriptor_, &status_);
  }

  bool exists() const { return bool(descriptor_); }
  uint64_t size() const { return status_.st_size; }
  bool holds(uint64_t inode, uint64_t offset) const {
    return exists() && status_.st_ino == inode && offset <= size();
  }

  Result<EventPage> page(uint64_t offset) const {
    if (!exists()) return EventPage{"", "0-0"};
    auto lines = read_lines_at(*descriptor_, offset, std::min<uint64_t>(size() - offset, EventLog::kMaxPage));
    if (!lines) return fail(Errc::io, "cannot read the event log: {}", lines.error().message);
    return EventPage{std::move(lines->text), fmt::format("{}-{}", status_.st_ino, lines->end)};
  }

 private:
  Descriptor descriptor_;
  struct stat status_ {};
};

bool ends_mid_line(int descriptor) {
  char last = '\n';
  const off_t size = lseek(descriptor, 0, SEEK_END);
  return size > 0 && pread(descriptor, &last, 1, size - 1) == 1 && last != '\n';
}

}  // namespace

int64_t wall_clock_ns() { return Duration(std::chrono::system_clock::now().time_since_epoch()).count(); }

EventLog::EventLog(fs::path file, HostId host, BootId boot, size_t rotate_at)
    : file_(std::move(file)), host_(std::move(host)), boot_(boot), rotate_at_(rotate_at) {
  reopen();
  writer_ = std::thread([this] { write_until_closed(); });
}

void EventLog::reopen() {
  std::error_code ignored;  // The open says why.
  fs::create_directories(file_.parent_path(), ignored);
  Descriptor fresh(::open(file_.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0640));
  if (!fresh) return spdlog::error("cannot open {}: {}", file_.string(), std::strerror(errno));
  descriptor_ = std::move(fresh);
  mid_line_ = ends_mid_line(*descriptor_);
}

EventLog::~EventLog() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  queued_.notify_one();
  writer_.join();
}

void EventLog::record(const Event& event) {
  std::unique_lock lock(mutex_);
  const uint64_t number = ++last_recorded_;
  if (queue_.size() >= kMaxQueuedBytes) return;
  queue_ += fmt::format(
      R"({{"time_ns":{},"host":"{}","boot":"{}","seq":{},"kind":"{}","vm":{},"vm_id":"{}","replica":"{}",)"
      R"("generation":{},"detail":{}}})"
      "\n",
      wall_clock_ns(), host_, to_hex(boot_.value), number, to_string(event.kind), to_text(event.vm),
      to_hex(event.vm_id.value), to_hex(event.replica.value), event.generation, to_text(event.detail));
  queued_.notify_one();
  if (lagging_) return;
  lagging_ = !written_.wait_for(lock, kPatience, [&] { return last_written_ >= number; });
}

void EventLog::after_next_write(std::weak_ptr<const std::function<void()>> call) {
  const std::lock_guard lock(mutex_);
  std::erase_if(followers_, [](const auto& follower) { return follower.expired(); });
  followers_.push_back(std::move(call));
}

void EventLog::write_until_closed() {
  pthread_setname_np(pthread_self(), "keel-events");
  std::unique_lock lock(mutex_);
  while (true) {
    queued_.wait(lock, [this] { return closing_ || !queue_.empty(); });
    if (queue_.empty()) return;
    std::string lines = std::exchange(queue_, {});
    const uint64_t last = last_recorded_;
    lock.unlock();
    const Time began = std::chrono::steady_clock::now();
    append(std::move(lines));
    const bool prompt = std::chrono::steady_clock::now() - began < kPatience / 4;
    lock.lock();
    last_written_ = last;
    // A disk that is slow for every write must not cost the caller its patience for every event.
    lagging_ = !prompt || (lagging_ && !queue_.empty());
    written_.notify_all();
    for (const auto& follower : std::exchange(followers_, {})) {
      if (const auto call = follower.lock()) (*call)();
    }
  }
}

void EventLog::append(std::string lines) {
  if (struct stat status{}; fstat(*descriptor_, &status) != 0 || status.st_nlink == 0) reopen();
  if (mid_line_) lines.insert(lines.begin(), '\n');
  const ssize_t count = write(*descriptor_, lines.data(), lines.size());
  if (count > 0) mid_line_ = lines[count - 1] != '\n';
  if (count != std::ssize(lines)) spdlog::error("events were lost: cannot write all to {}", file_.string());
  if (lseek(*descriptor_, 0, SEEK_CUR) < static_cast<off_t>(rotate_at_)) return;

  const std::lock_guard lock(naming_);
  std::rename(file_.c_str(), older_name(file_).c_str());
  reopen();
}

Result<EventPage> EventLog::read(std::string_view cursor) const {
  std::unique_lock lock(naming_);
  const Reader older(older_name(file_));
  const Reader newer(file_);
  lock.unlock();
  if (cursor == "end") {
    // The last line may be half written, so find the end of the one before.
    return newer.page(newer.size() - std::min<uint64_t>(newer.size(), 64 * KiB)).map([](EventPage page) {
      return EventPage{"", std::move(page.cursor)};
    });
  }
  uint64_t inode = 0;
  uint64_t offset = 0;
  if (!cursor.empty() &&
      std::sscanf(std::string(cursor).c_str(), "%" SCNu64 "-%" SCNu64, &inode, &offset) != 2) {
    return fail(Errc::invalid, "`after` must be `end`, or the Keel-Cursor of an earlier answer");
  }
  if (newer.holds(inode, offset)) return newer.page(offset);
  if (older.exists()) {
    Result<EventPage> page = older.page(older.holds(inode, offset) ? offset : 0);
    if (!page || !page->lines.empty()) return page;
  }
  return newer.page(0);
}

}  // namespace keel::host
