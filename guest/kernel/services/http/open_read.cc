#include "kernel/services/http/open_read.h"

#include <array>
#include <utility>

#include "kernel/clocks.h"

namespace keel::kernel {
namespace {

constexpr int64_t kLate = 2 * kSecond / 5;

struct ByNumber {
  using type = uint64_t;
  uint64_t operator()(const OpenRead& read) const { return read.number(); }
};

struct Answered {
  size_t target = 0;
  uint64_t burst = 0;
  bool shows_poll = false;
  bool was_quick = false;
};

boost::intrusive::set<OpenRead, boost::intrusive::key_of_value<ByNumber>, SizeNotKept> reads;
uint64_t last_number = 0;
std::array<Answered, 64> answered;  // A ring. The renewal of one that it has lost counts as a step.
size_t answered_count = 0;

struct {
  uint64_t number = 1;
  uint64_t first_read = 1;
  uint64_t carries_from = 1;  // The first burst of the reads that have ended in it.
  bool has_payment = false;
  bool has_held = false;
} present;

}  // namespace

OpenRead::OpenRead(std::string_view target)
    : number_(++last_number),
      target_(std::hash<std::string_view>()(target)),
      first_burst_(present.carries_from) {
  const auto last = std::ranges::find_if(
      answered, [this](const Answered& one) { return one.burst == burst_ && one.target == target_; });
  if (last != answered.end()) {
    kind_ = last->shows_poll ? Kind::poll : Kind::renewal;
    follows_quick_answer_ = std::exchange(*last, {}).was_quick;
    if (follows_quick_answer_ && kind_ == Kind::renewal) gets_late_.set(began_ + kLate);
  }
  reads.push_back(*this);
}

OpenRead::~OpenRead() {
  if (may_hold_) present.carries_from = std::min(present.carries_from, first_burst_);
  if (!answered_) return;
  const bool was_quick = now() - began_ < kLate;
  const bool shows_poll = kind() == Kind::poll || (kind() == Kind::renewal && !may_hold_ && !was_quick);
  answered.at(answered_count++ % answered.size()) = {target_, burst(), shows_poll, was_quick};
}

uint64_t OpenRead::burst() { return present.number; }

void OpenRead::note_payment() { present.has_payment = true; }

void OpenRead::end_burst() {
  for (auto read = reads.lower_bound(present.first_read); read != reads.end(); ++read) {
    read->kind_ = read->kind();
    read->may_hold_ = read->kind_ != Kind::poll && (present.has_held || present.has_payment);
  }
  present = {present.number + 1, last_number + 1, present.number + 1};
}

// Beside a payment, one transfer may have had its answer while another asks the same.
OpenRead::Kind OpenRead::kind() const {
  return kind_ == Kind::renewal && burst_ == burst() && present.has_payment ? Kind::step : kind_;
}

bool OpenRead::holds(const Outcome& outcome, Record record) const {
  const bool follows = first_burst_ <= outcome.read_in && outcome.read_in <= burst_;
  if (kind() == Kind::step) return follows || (outcome.asked_in == burst_ && record == Record::none);
  const bool may_be_loop = follows_quick_answer_ && (record != Record::answers || now() - began_ < kLate);
  return kind() == Kind::renewal && follows && (record == Record::none || may_be_loop);
}

bool OpenRead::any_holds(Outcome& outcome, Record record) {
  const auto holds_it = [&](OpenRead& read) { return read.holds(outcome, record); };
  auto holder = reads.find(outcome.holder);
  if (holder == reads.end() || !holds_it(*holder))
    holder = std::find_if(reads.begin(), reads.end(), holds_it);
  outcome.holder = holder != reads.end() ? holder->number_ : 0;
  present.has_held = present.has_held || outcome.holder != 0;
  return outcome.holder != 0;
}

}  // namespace keel::kernel
