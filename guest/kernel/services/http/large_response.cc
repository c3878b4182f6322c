#include "kernel/services/http/large_response.h"

namespace keel::kernel {
namespace {

constexpr uint32_t kLeastPart = 4 * KiB;
constexpr uint32_t kLargestPart = 64 * KiB;
constexpr size_t kRoomForALine = 32;

// Each has its own room, so that responses which lie unread do not slow the one that is being read.
UnreadBytes unread_wholes;
UnreadBytes unread_parts;

}  // namespace

void LargeResponse::on_answer(const vm::AnswerHeader& header, std::string_view piece) {
  if (header.offset == 0 && !is_stored_) {
    part_.clear();
    received_ = 0;
  }
  total_ = static_cast<uint32_t>(header.total);
  if (piece.empty()) {  // An offer, from a holder that knows of no earlier wish.
    asked_ = received_;
    if (part_.empty()) ask();
    return;
  }
  // A new holder may get a wish that was meant for the old one, and then the same again.
  const auto end = static_cast<uint32_t>(header.offset + piece.size());
  if (!is_given_up_ && end > received_) {
    if (asked_ == 0) part_.reserve(total_ + kRoomForALine);  // Below the eighth level it comes unasked.
    if (!charge_) charge_ = unread_wholes.add(total_ - received_);
    part_.append(piece.substr(received_ - header.offset));
  }
  received_ = std::max(received_, end);
  is_stored_ |= header.is_stored != 0;
}

void LargeResponse::ask() {
  WantedPart wanted{.first = is_given_up_ ? WantedPart::kEnd : received_};
  if (!is_given_up_) {
    charge_.reset();
    uint32_t size = total_ - received_;
    const bool is_whole = unread_wholes.has_room_for(size);
    if (!is_whole) size = std::min(size, unread_parts.has_room_for(kLargestPart) ? kLargestPart : kLeastPart);
    part_.reserve(size + kRoomForALine);
    charge_ = (is_whole ? unread_wholes : unread_parts).add(size);
    asked_ = received_ + size;
    if (asked_ < total_) wanted.end = asked_;
  }
  const vm::CallOrder order{
      {.ticket = ticket_, .serial = wanted.pack(), .step = static_cast<uint32_t>(CallStep::wants)}};
  call_runner(vm::KernelCall::outlet_call, &order);
}

size_t LargeResponse::begin(std::string_view line) {
  part_.insert(part_.find('\n') + 1, line);
  return total_ + line.size();
}

bool LargeResponse::send_to(Socket& socket) {
  if (!socket.peer_has_read_all()) return false;
  if (has_part()) {
    socket.send_whole(ByteQueue(std::exchange(part_, {})), std::move(charge_));
    return has_all_come();
  }
  if (received_ >= asked_) ask();
  return false;
}

void LargeResponse::give_up() {
  is_given_up_ = true;
  std::string().swap(part_);
  charge_.reset();
  if (!has_all_come() && asked_ > 0 && asked_ < total_) ask();
}

}  // namespace keel::kernel
