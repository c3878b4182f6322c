#include "net/frames.h"

#include <sys/mman.h>

namespace keel {
namespace {

constexpr size_t kTurn = 32 * KiB;
// A class that has waited this many turns takes the next, and works its wait off at the same ratio.
constexpr size_t kTurnsToWait = 7;
constexpr size_t kHugePage = 2 * MiB;

std::shared_ptr<char[]> allocate(size_t size) {
  if (size < 4 * kHugePage) return std::make_shared_for_overwrite<char[]>(size);
  // Fresh memory costs more in page faults than its contents cost to decrypt.
  void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return nullptr;
  ::madvise(memory, size, MADV_HUGEPAGE);
  return {static_cast<char*>(memory), [size](char* start) { ::munmap(start, size); }};
}

}  // namespace

bool FrameQueue::push(const Flow& flow, std::vector<Bytes> message) {
  size_t left = 0;
  for (const Bytes& bytes : message) left += bytes.size();
  KEEL_ASSERT(left > 0);
  if (messages_ >= limits_.messages || left > limits_.bytes - bytes_) return false;
  auto& [pieces, hurried, queued] = flows_[flow.id];
  if (queued >= limits_.flow_bytes) return false;
  queued += left;
  bytes_ += left;
  ++messages_;
  if (pieces.empty()) classes_[flow.background ? kBackground : kFresh].flows.push_back(flow.id);
  for (Bytes& bytes : message) {
    left -= bytes.size();
    if (!bytes.empty()) pieces.push_back({std::move(bytes), left});
  }
  if (flow.hurried) {
    hurried = pieces.size();
    if (std::erase(classes_[kSteady].flows, flow.id) > 0) classes_[kFresh].flows.push_back(flow.id);
  }
  return true;
}

std::vector<Frame> FrameQueue::take(size_t budget) {
  std::vector<Frame> frames;
  while (budget > 0 && bytes_ > 0) {
    const size_t chosen = next_class();
    const size_t taken = take_turn(chosen, std::min(budget, kTurn), frames);
    budget -= taken;
    for (Class& other : classes_) other.passed_over = other.flows.empty() ? 0 : other.passed_over + taken;
    Class& served = classes_[chosen];
    served.passed_over -= std::min(served.passed_over, taken * (kTurnsToWait + 1));
  }
  return frames;
}

size_t FrameQueue::next_class() const {
  for (const size_t low : {kSteady, kBackground}) {
    // A class that is owed a turn may have lost its last flow to a hurried message.
    if (!classes_[low].flows.empty() && classes_[low].passed_over >= kTurnsToWait * kTurn) return low;
  }
  size_t first = kFresh;
  while (classes_[first].flows.empty()) ++first;
  return first;
}

size_t FrameQueue::take_turn(size_t from, size_t budget, std::vector<Frame>& out) {
  const uint64_t flow = classes_[from].flows.front();
  classes_[from].flows.pop_front();
  auto& [pieces, hurried, queued] = flows_.at(flow);
  size_t taken = 0;
  while (taken < budget && !pieces.empty()) {
    Piece& piece = pieces.front();
    const size_t size = std::min(piece.bytes.size(), budget - taken);
    out.push_back(
        {{flow, static_cast<uint32_t>(piece.bytes.size() + piece.after), static_cast<uint32_t>(size)},
         piece.bytes.slice(0, size)});
    taken += size;
    piece.bytes = piece.bytes.slice(size);
    if (!piece.bytes.empty()) break;
    if (piece.after == 0) --messages_;
    pieces.pop_front();
    if (hurried > 0) --hurried;
  }
  queued -= taken;
  bytes_ -= taken;
  if (pieces.empty()) {
    flows_.erase(flow);
  } else {
    classes_[from == kFresh && hurried == 0 ? kSteady : from].flows.push_back(flow);
  }
  return taken;
}

std::span<char> FrameReader::space() {
  if (current_) return {current_->buffer.get() + current_->filled, header_.size};
  return {reinterpret_cast<char*>(&header_) + header_filled_, sizeof header_ - header_filled_};
}

Result<std::optional<Bytes>> FrameReader::filled(size_t count) {
  if (!current_) {
    header_filled_ = (header_filled_ + count) % sizeof header_;
    if (header_filled_ > 0) return std::nullopt;
    return begin_frame().map([] { return std::optional<Bytes>(); });
  }
  Partial& partial = *current_;
  partial.filled += count;
  awaited_ -= count;
  header_.size -= count;
  if (header_.size == 0) current_ = nullptr;
  if (partial.filled < partial.size) return std::nullopt;
  Bytes message(partial.buffer, {partial.buffer.get(), partial.size});
  reserved_ -= partial.size;
  partials_.erase(header_.flow);
  return message;
}

Result<> FrameReader::begin_frame() {
  if (header_.size == 0 || header_.size > header_.left) return fail(Errc::invalid, "a frame has a bad size");
  Partial& partial = partials_[header_.flow];
  if (partial.size == 0) {
    if (partials_.size() > limits_.messages || header_.left > limits_.bytes - reserved_) {
      return fail(Errc::too_large, "too much is partly received");
    }
    partial = {allocate(header_.left), header_.left};
    if (!partial.buffer) return fail(Errc::io, "no memory for a message of {} bytes", header_.left);
    reserved_ += partial.size;
    awaited_ += partial.size;
  }
  if (header_.left != partial.size - partial.filled) return fail(Errc::invalid, "a frame is out of place");
  current_ = &partial;
  return {};
}

}  // namespace keel
