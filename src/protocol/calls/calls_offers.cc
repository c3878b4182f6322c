// A large response waits here, outside the guest's memory, until the kernel asks for it
// (ports/guest_calls.h).
//
// The kernel shows the program a whole response only once it has all of it, so a failover may still replace
// that. A part is shown at once. So a response that goes in parts is stored first, and every later holder
// offers the same bytes.
#include "protocol/calls/calls.h"

namespace keel {
namespace {

constexpr size_t kStoredForEachCommit = 1 * MiB;

}  // namespace

void Calls::offer(const CallAnswer& whole) {
  offers_[whole.ticket] = {whole};
  hooks_.deliver({.ticket = whole.ticket, .total = static_cast<uint32_t>(whole.piece.size())});
}

// A wish may be for an earlier holder's offer. The kernel then makes another when it has this one's.
void Calls::hear_wish(uint64_t ticket, WantedPart part) {
  const auto found = offers_.find(ticket);
  if (found == offers_.end()) return;
  Offer& offer = found->second;
  if (offer.whole.is_stored || part.end == WantedPart::kEnd) return grant(offer, part);
  if (!std::exchange(offer.wish, part)) to_store_.push_back(ticket);
}

void Calls::grant(Offer& offer, WantedPart part) {
  offer.wish.reset();
  if (offer.untaken_bytes > 2 * offer.whole.piece.size()) return;  // No sound kernel asks for so much.
  for (CallAnswer& piece : in_pieces(offer.whole, part)) {
    offer.untaken_bytes += piece.piece.size();
    hooks_.deliver(std::move(piece));
  }
}

void Calls::note_piece_taken(const CallAnswer& piece) {
  const auto found = offers_.find(piece.ticket);
  if (found == offers_.end()) return;
  found->second.untaken_bytes -= piece.piece.size();
  if (piece.is_last()) offers_.erase(found);
}

void Calls::store_offered() {
  for (; !to_store_.empty() && storing_ < kStoredForEachCommit; to_store_.pop_front()) {
    const auto found = offers_.find(to_store_.front());
    if (found == offers_.end() || !found->second.wish) continue;
    if (!store_response(book_.with_ticket(found->first)->id)) return;
    found->second.whole.is_stored = true;
    grant(found->second, *found->second.wish);
  }
}

// False while there is no room for it.
bool Calls::store_response(CallId id) {
  const auto open = open_.find(id);
  if (open == open_.end()) return true;
  KEEL_ASSERT_VM(open->second.state == Open::State::answered);
  const Bytes response = open->second.last.response;
  Call call = *book_.find(id);
  if (!book_.has_room_for_response(response.size())) {
    if (!pages_->add_response(id, response.view())) return false;
    call.paged_bytes = static_cast<uint32_t>(response.size());
  }
  store_answer(std::move(call));
  storing_ += response.size();
  storing_uncut_ += response.size();
  return true;
}

}  // namespace keel
