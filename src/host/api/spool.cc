#include "host/api/spool.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "base/changes.h"
#include "net/run_after.h"

namespace keel::host {
namespace {

using Room = storage::ExportSink::Room;

constexpr size_t kPiece = 1 * MiB;
constexpr size_t kPiecesAhead = 16;
constexpr size_t kPiecesInMemory = 64;
constexpr size_t kKeepFree = 1 * GiB;  // The store may want it.

}  // namespace

Spool::Spool(std::filesystem::path folder, Executor files, std::shared_ptr<flow::CopyBudget> budget)
    : folder_(std::move(folder)),
      files_(std::move(files)),
      budget_(std::move(budget)),
      cipher_(nullptr, std::make_shared<storage::segments::Nonces>(GiB), storage::segments::random_key()) {}

Spool::~Spool() {
  if (descriptor_)
    run_soon(files_, [file = std::make_shared<Descriptor>(std::move(descriptor_))] { *file = {}; });
}

storage::ExportSink Spool::sink(Answer answer) {
  answer_ = std::move(answer);
  return {.begin = [self = shared_from_this()](Position at) { self->at_ = at; },
          .room = std::bind_front(&Spool::room, shared_from_this()),
          .take = std::bind_front(&Spool::append, shared_from_this())};
}

void Spool::end(const Result<Position>& result) {
  const std::lock_guard lock(mutex_);
  ended_ = result;
  answer(result);
  serve();
}

Result<Room> Spool::room() {
  const std::lock_guard lock(mutex_);
  if (!answer_ && client_.expired()) return fail(Errc::unavailable, "its client has left");
  if (pieces_.size() + filed_.size() < kPiecesAhead) return Room::for_any;
  answer(at_);
  return pieces_.size() < kPiecesInMemory || disk_has_room() ? Room::for_changed : Room::none;
}

Result<> Spool::append(Space space, uint32_t page, std::string_view bytes) {
  std::array<char, kMaxPatchSize> patch;
  const char* const end = write_page_patch(patch.data(), space, page, bytes.data());
  const std::lock_guard lock(mutex_);
  filling_.append(patch.data(), end - patch.data());
  if (filling_.size() < kPiece) return {};
  std::string piece = std::exchange(filling_, {});
  if (pieces_.size() >= kPiecesInMemory && disk_has_room()) return write_to_file(std::move(piece));
  pieces_.push_back(std::move(piece));
  serve();
  return {};
}

void Spool::answer(const Result<Position>& at) {
  if (!answer_) return;
  const auto client = std::make_shared<char>();
  client_ = client;
  std::exchange(answer_, nullptr)(at, [self = shared_from_this(), client](Callback<std::string> done) {
    run_soon(self->files_, [self, done = std::move(done)] { self->ask(done); });
  });
}

void Spool::ask(Callback<std::string> done) {
  run_after(files_, budget_->reserve(kPiece, steady_now()),
            [self = shared_from_this(), done = std::move(done)] {
              const std::lock_guard lock(self->mutex_);
              self->waiting_ = done;
              self->serve();
            });
}

bool Spool::disk_has_room() const {
  std::error_code error;
  return std::filesystem::space(folder_, error).available >= kKeepFree && !error;
}

Result<> Spool::write_to_file(std::string piece) {
  const Filed filed{keystream_used_, piece.size()};
  keystream_used_ += piece.size();
  cipher_.crypt(filed.in_keystream, piece, piece.data());
  if (!descriptor_) descriptor_ = Descriptor(open(folder_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!descriptor_ || pwrite(*descriptor_, piece.data(), piece.size(), file_size_) != std::ssize(piece))
    return fail(Errc::io, "cannot write a temporary file in {}: {}", folder_.string(), std::strerror(errno));
  filed_.push_back(filed);
  file_size_ += std::ssize(piece);
  return {};
}

// Memory goes first, so that the next pages need not go through the file. Empty at the end.
Result<std::string> Spool::take() {
  if (ended_ && !*ended_) return pass_on(*ended_);
  if (!pieces_.empty()) {
    std::string piece = std::move(pieces_.front());
    pieces_.pop_front();
    return piece;
  }
  if (filed_.empty()) return std::exchange(filling_, {});
  const Filed filed = filed_.back();
  std::string piece(filed.size, '\0');
  filed_.pop_back();
  file_size_ -= std::ssize(piece);
  if (pread(*descriptor_, piece.data(), piece.size(), file_size_) != std::ssize(piece))
    return fail(Errc::io, "cannot read a temporary file: {}", std::strerror(errno));
  cipher_.crypt(filed.in_keystream, piece, piece.data());
  return piece;
}

void Spool::serve() {
  if (waiting_ && (ended_ || !pieces_.empty() || !filed_.empty())) std::exchange(waiting_, nullptr)(take());
}

}  // namespace keel::host
