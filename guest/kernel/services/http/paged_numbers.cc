#include "kernel/services/http/paged_numbers.h"

#include "kernel/services/http/holder_notes.h"

namespace keel::kernel {
namespace {

using kernel_notes::Order;
using Kind = kernel_notes::Note::Kind;

constexpr size_t kMostAnswers = 2 * limits::kOpenRequests;
constexpr int kBitsForEach = 4;

uint64_t added = 0;  // At all outlets.
uint64_t last_serial = 0;

}  // namespace

std::pair<uint64_t&, uint64_t> PagedNumbers::word_and_bits(uint64_t number) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  const uint64_t mixed = (number ^ number >> 32) * kGoldenRatio;
  uint64_t bits = 0;
  for (int each = 1; each <= kBitsForEach; ++each) bits |= uint64_t{1} << (mixed >> (64 - 6 * each)) % 64;
  return {filter_[(mixed >> 16) % filter_.size()], bits};
}

bool PagedNumbers::add(uint64_t number) {
  if (added >= limits::kPagedSwapNumbers) return false;
  if (filter_.empty()) {
    if (!holder_takes_notes() || call_runner(vm::KernelCall::can_back, 2 * filter_bytes_) == 0) return false;
    try {
      filter_.resize(filter_bytes_ / sizeof(uint64_t));
    } catch (const std::bad_alloc&) {
      return false;
    }
  }
  const auto [word, bits] = word_and_bits(number);
  word |= bits;
  tell_holder(outlet_, {Kind::used_number, number, added++});
  return true;
}

std::optional<NumberSet::Has> PagedNumbers::has(uint64_t number) {
  if (filter_.empty()) return NumberSet::Has::no;
  if (const auto [word, bits] = word_and_bits(number); (word & bits) != bits) return NumberSet::Has::no;
  if (const auto asked = questions_.find(number); asked != questions_.end()) return asked->second.answer;
  if (questions_.size() >= kMostAnswers)
    std::erase_if(questions_, [](const auto& each) { return each.second.answer.has_value(); });
  questions_[number].serial = ++last_serial;
  tell_holder(outlet_, {Kind::is_number_used, number, last_serial});
  return std::nullopt;
}

bool PagedNumbers::obey(Order order, uint64_t serial) {
  using enum NumberSet::Has;
  if (order == Order::ask_again)
    return std::erase_if(questions_, [](const auto& each) { return !each.second.answer; }) > 0;
  if (order != Order::number_is_new && order != Order::number_is_used && order != Order::number_is_unknown)
    return false;
  for (auto& [number, question] : questions_) {
    if (question.serial != serial) continue;
    question.answer = order == Order::number_is_new ? no : order == Order::number_is_used ? yes : unsure;
    return true;
  }
  return false;
}

}  // namespace keel::kernel
