#include "vm/runner/image.h"

#include <cstring>

#include "vm/runner/system.h"

namespace keel::vm {
namespace {

// A resumed guest asks about twenty before its first answer, so it looks early, until that has once been in
// vain.
constexpr uint64_t kFewQuestions = 2;
constexpr uint64_t kManyQuestions = 16;

}  // namespace

void Image::read(PageRun run, char* out) const {
  for (uint32_t first = run.first; first < run.end; first += kMaxRead) {
    const PageRun piece = run.within({first, first + kMaxRead});
    const Answer answer = ask(piece);
    for (uint32_t i = 0; i < piece.count(); ++i, out += kPageSize) answer.copy(i, out);
  }
}

void Image::Answer::copy(uint32_t index, char* out) const {
  if ((with_data >> index & 1) != 0) {
    std::memcpy(out, pages + address_of(index), kPageSize);
  } else {
    std::memset(out, 0, kPageSize);
  }
}

std::optional<Image::Answer> Image::Batch::find(PageRun run) const {
  const uint32_t skipped = run.first - order.first;
  if (skipped >= PageBatch::kPages || (order.parts >> skipped / kMaxRead & 1) == 0) return std::nullopt;
  return Answer{given->with_data[skipped / kMaxRead], run.end, given->pages.data() + address_of(skipped)};
}

void Image::send_orders() {
  PageDesk& desk = channel().desk;
  if (desk.turn == PageDesk::kDaemons) return;  // It is about to look.
  desk.wanted = {};
  desk.pass(PageDesk::kDaemons);
}

Image::Answer Image::ask(PageRun run) const {
  PageDesk& desk = channel().desk;
  desk.wait_out(PageDesk::kDaemons, false);  // It may hold an order.
  const Time asked_at = host_now();
  questions_in_a_row_ = asked_at - answered_at_ < PageDesk::kLookFor ? questions_in_a_row_ + 1 : 0;
  const bool in_a_row = questions_in_a_row_ >= (looked_in_vain_ ? kManyQuestions : kFewQuestions);
  desk.wanted = {run.first, static_cast<uint16_t>(run.count()), space_, in_a_row};
  desk.pass(PageDesk::kDaemons);
  desk.wait_out(PageDesk::kDaemons, in_a_row);
  answered_at_ = host_now();
  // The disk is slow or the processors are busy, so looking only wastes their time.
  if (in_a_row && answered_at_ - asked_at > PageDesk::kLookFor) {
    questions_in_a_row_ = 0;
    looked_in_vain_ = true;
  }
  if (desk.given.failed) give_up(desk.given.code, "%s", desk.given.why.data());
  return {desk.given.with_data, desk.given.zeros_until, desk.pages.data()};
}

}  // namespace keel::vm
