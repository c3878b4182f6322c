#include "outlet/etcd_stream.h"

#include <charconv>

namespace keel {
namespace {

// Guests' keys have a folder of their own, so that no guest can write a stream's keys or the lease store's.
const std::string kKeys = "/keel-outlet/v1/keys/";
const std::string kStreams = "/keel-outlet/v1/streams/";

constexpr std::string_view kSwapped = "swapped";
constexpr std::string_view kAbsent = "absent";
constexpr std::string_view kFound = "found ";
constexpr std::string_view kTooLarge = "too large";

// etcd compares and sorts bytes, so numbers have one width.
std::string sortable(uint64_t number) { return fmt::format("{:020}", number); }

std::optional<std::string> value_in(const etcd::RangeResponse& found) {
  if (found.kvs().empty()) return std::nullopt;
  return found.kvs(0).value();
}

uint64_t leading_number(std::string_view text) {
  uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// No guest sees any of such a value, so none of it is kept.
std::string too_large_value() { return std::string(Outcome::kMaxFound, '\0'); }  // NOLINT(*-braced-init-list)

Guess guess_from(const etcd::RangeResponse& found) {
  if (found.kvs().empty() || found.kvs(0).value().size() <= limits::kValue) return {value_in(found)};
  return {too_large_value(), found.kvs(0).mod_revision()};
}

Outcome outcome_of(const SwapRun& run, size_t index) {
  const bool swapped = run.guesses[index].value == run.requests[index].expected;
  return {run.first + index, swapped, swapped ? std::nullopt : run.guesses[index].value};
}

uint64_t last_dropped(const SwapRun& run) { return std::min(run.settled, run.first - 1); }

std::string text_of(const Outcome& outcome) {
  if (outcome.too_large()) return std::string(kTooLarge);
  if (outcome.found) return std::string(kFound) + *outcome.found;
  return std::string(outcome.swapped ? kSwapped : kAbsent);
}

std::optional<Outcome> parse_outcome(uint64_t number, const std::string& text) {
  if (text.starts_with(kFound)) return Outcome{number, false, text.substr(kFound.size(), Outcome::kMaxFound)};
  if (text == kTooLarge) return Outcome{number, false, too_large_value()};
  if (text != kSwapped && text != kAbsent) return std::nullopt;
  return Outcome{number, text == kSwapped};
}

}  // namespace

EtcdStream::EtcdStream(const std::string& name, Token token)
    : name_(name),
      token_(sortable(token.generation.value) + "." + sortable(token.attempt)),
      folder_(kStreams + name + "/") {}

std::string EtcdStream::outcome_key(uint64_t number) const {
  return folder_ + "outcomes/" + sortable(number);
}

etcd::TxnRequest EtcdStream::ping() {
  etcd::TxnRequest txn;
  set_get(txn.add_success(), kStreams);
  return txn;
}

// The condition is that the stream is fenced, since a missing key fails every comparison of values.
etcd::TxnRequest EtcdStream::open() const {
  etcd::TxnRequest txn;
  etcd::Compare& higher = add_condition(txn, token_key_, etcd::Compare::VALUE);
  higher.set_result(etcd::Compare::GREATER);
  higher.set_value(token_);
  set_get(txn.add_success(), token_key_);
  set_get(txn.add_failure(), last_key_);
  set_get(txn.add_failure(), outcome_key(0), outcome_key(UINT64_MAX));
  set_put(txn.add_failure(), token_key_, token_);
  return txn;
}

Result<Opened> EtcdStream::opened(const etcd::TxnResponse& response) const {
  if (response.succeeded()) return wrong_token(found_at(response, 0));
  const etcd::RangeResponse& unsettled = found_at(response, 1);
  return last_in(found_at(response, 0)).and_then([&](uint64_t last) {
    return outcomes_in(unsettled, last + 1 - unsettled.kvs_size()).map([&](std::vector<Outcome> outcomes) {
      return Opened{last, std::move(outcomes)};
    });
  });
}

etcd::TxnRequest EtcdStream::decide(const SwapRun& run) const {
  etcd::TxnRequest txn;
  const uint64_t end = run.first + run.requests.size();
  require_value(txn, token_key_, token_);
  set_get(txn.add_failure(), token_key_);
  set_get(txn.add_failure(), last_key_);
  set_get(txn.add_failure(), outcome_key(run.first), outcome_key(end));
  if (last_dropped(run) > run.dropped) {
    set_delete(txn.add_success(), outcome_key(run.dropped + 1), outcome_key(last_dropped(run) + 1));
  }
  if (run.requests.empty()) return txn;

  require_value(txn, last_key_, run.first == 1 ? std::nullopt : std::optional(sortable(run.first - 1)));
  set_put(txn.add_success(), last_key_, sortable(end - 1));
  // A later refusal cannot be dated back, since it would then come before a swap that it follows.
  size_t refused = 0;
  while (run.read_at != 0 && refused < run.requests.size() && !outcome_of(run, refused).swapped) ++refused;
  if (refused > 0) {
    set_put(txn.add_success(), folder_ + "read",
            sortable(run.read_at) + " " + sortable(run.first + refused - 1));
  }
  for (size_t i = 0; i < run.requests.size(); ++i) {
    const std::string key = kKeys + run.requests[i].key;
    const Outcome outcome = outcome_of(run, i);
    const Guess& guess = run.guesses[i];
    if (i >= refused)
      guess.revision != 0 ? require_revision(txn, key, guess.revision) : require_value(txn, key, guess.value);
    if (outcome.swapped) set_put(txn.add_success(), key, run.requests[i].value);
    set_put(txn.add_success(), outcome_key(outcome.number), text_of(outcome));
    set_get(txn.add_failure(), key);
  }
  return txn;
}

Result<RunResult> EtcdStream::decided(const SwapRun& run, const etcd::TxnResponse& response) const {
  RunResult result;
  if (response.succeeded()) {
    for (size_t i = 0; i < run.requests.size(); ++i) result.outcomes.push_back(outcome_of(run, i));
    // A run with no request does not compare `last`, and may be ahead of outcomes that are yet to be written.
    if (!run.requests.empty()) result.dropped = last_dropped(run);
    return result;
  }
  if (value_in(found_at(response, 0)) != token_) return wrong_token(found_at(response, 0));
  const auto last = last_in(found_at(response, 1));
  if (!last) return pass_on(last);
  if (*last >= run.first) {
    auto stored = outcomes_in(found_at(response, 2), run.first);
    if (!stored || stored->empty()) return fail(Errc::conflict, "{} has settled number {}", name_, run.first);
    result.outcomes = std::move(*stored);
    return result;
  }
  result.early = *last + 1 < run.first;
  result.read_at = response.header().revision();
  for (size_t i = 0; i < run.requests.size() && !result.early; ++i) {
    result.values[run.requests[i].key] = guess_from(found_at(response, 3 + i));
  }
  return result;
}

etcd::TxnRequest EtcdStream::look(uint64_t first, size_t count, int64_t revision) const {
  etcd::TxnRequest txn;
  set_get(txn.add_success(), token_key_).set_revision(revision);
  set_get(txn.add_success(), last_key_).set_revision(revision);
  set_get(txn.add_success(), outcome_key(first), outcome_key(first + count)).set_revision(revision);
  return txn;
}

Result<StreamHistory> EtcdStream::seen(const etcd::TxnResponse& response) const {
  const Generation generation{leading_number(value_in(found_at(response, 0)).value_or(""))};
  const Result<uint64_t> last = last_in(found_at(response, 1));
  if (!last) return pass_on(last);
  const etcd::RangeResponse& found = found_at(response, 2);
  const std::string_view first_key = found.kvs().empty() ? std::string_view() : found.kvs(0).key();
  return outcomes_in(found, leading_number(first_key.substr(first_key.rfind('/') + 1)))
      .map([&](std::vector<Outcome> outcomes) {
        StreamHistory history{*last};
        for (Outcome& outcome : outcomes) history.decisions.push_back({std::move(outcome), {}, generation});
        return history;
      });
}

Result<std::vector<Outcome>> EtcdStream::outcomes_in(const etcd::RangeResponse& found, uint64_t first) const {
  std::vector<Outcome> outcomes;
  for (const mvccpb::KeyValue& pair : found.kvs()) {
    const uint64_t number = first + outcomes.size();
    const auto outcome = parse_outcome(number, pair.value());
    if (!outcome || pair.key() != outcome_key(number)) {
      return fail(Errc::corrupt, "{} is missing or damaged", outcome_key(number));
    }
    outcomes.push_back(*outcome);
  }
  return outcomes;
}

Result<uint64_t> EtcdStream::last_in(const etcd::RangeResponse& found) const {
  const std::string text = value_in(found).value_or(sortable(0));
  const uint64_t last = leading_number(text);
  if (text != sortable(last)) return fail(Errc::corrupt, "{} is damaged", last_key_);
  return last;
}

tl::unexpected<Error> EtcdStream::wrong_token(const etcd::RangeResponse& found) const {
  if (value_in(found) > token_) return fail(Errc::fenced, "stream {} has a higher token", name_);
  return fail(Errc::conflict, "stream {} was not opened with this token", name_);
}

}  // namespace keel
