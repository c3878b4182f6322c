#include "outlet/conformance.h"

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <numeric>
#include <random>

#include "base/time.h"
#include "protocol/limits.h"

namespace keel {
namespace {

using Outcomes = std::vector<Outcome>;

constexpr Token kFirst{{2}, 5};
constexpr Token kRetry{{2}, 6};
constexpr Token kNextHost{{3}, 1};
constexpr Token kFence{{(1ULL << 53) - 1}, 1};
constexpr Duration kAnswerWait = 15s;

void require(bool condition, const char* failure) {
  if (!condition) throw std::runtime_error(failure);
}

template <class T>
T accepted(Result<T> result) {
  if (!result) throw std::runtime_error("a valid call failed: " + result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <class T>
bool fenced(const Result<T>& result) {
  return !result && result.error().code == Errc::fenced;
}

// A fresh stream and fresh keys, with calls that can be waited for.
class Trial {
 public:
  template <class T>
  using Pending = std::shared_ptr<std::optional<Result<T>>>;

  Trial(boost::asio::io_context& context, Outlet& outlet) : context_(context), outlet_(outlet) {
    std::random_device random;
    stream_ = fmt::format("keel-conform-{:08x}{:08x}", random(), random());
  }

  Trial another() const { return {context_, outlet_}; }
  Trial with_suffix(std::string_view suffix) const {
    Trial other = *this;
    other.stream_ += suffix;
    return other;
  }
  std::string key(std::string_view name = "key") const { return fmt::format("{}/{}", stream_, name); }
  // Requests that all succeed only if each is applied once, after the one before.
  Batch chain(uint64_t first, uint64_t count, uint64_t settled = 0) const {
    Batch batch{.first = first, .settled = settled};
    for (uint64_t number = first; number < first + count; ++number) {
      const auto before = number == 1 ? std::nullopt : std::optional(std::to_string(number - 1));
      batch.requests.push_back({key(), before, std::to_string(number)});
    }
    return batch;
  }

  Pending<Opened> start_open(Token token) {
    return start<Opened>([&](auto done) { outlet_.open(stream_, token, done); });
  }
  Pending<Outcomes> start_send(Token token, const Batch& batch) {
    return start<Outcomes>([&](auto done) { outlet_.send(stream_, token, batch, done); });
  }
  Result<Opened> open(Token token) { return wait(start_open(token)); }
  Result<Outcomes> send(Token token, const Batch& batch) { return wait(start_send(token, batch)); }
  Result<StreamHistory> read(uint64_t first, size_t count) {
    return wait(start<StreamHistory>([&](auto done) { outlet_.read(stream_, first, count, done); }));
  }
  Result<> ping() {
    return wait(start<void>([&](auto done) { outlet_.ping(done); }));
  }

  template <class T>
  Result<T> wait(const Pending<T>& pending) {
    const Time deadline = std::chrono::steady_clock::now() + kAnswerWait;
    context_.restart();
    while (!*pending) require(context_.run_one_until(deadline) > 0, "a call was never answered");
    return **pending;
  }
  void pass(Duration time) {
    context_.restart();
    context_.run_for(time);
  }

 private:
  template <class T, class Call>
  static Pending<T> start(Call call) {
    auto pending = std::make_shared<std::optional<Result<T>>>();
    call([pending](Result<T> result) { *pending = std::move(result); });
    return pending;
  }

  boost::asio::io_context& context_;
  Outlet& outlet_;
  std::string stream_;
};

Outcomes all_swapped(uint64_t first, uint64_t count) {
  Outcomes outcomes;
  for (uint64_t i = 0; i < count; ++i) outcomes.push_back({first + i, true});
  return outcomes;
}

void new_stream_is_empty(Trial& trial) {
  accepted(trial.ping());
  for (int repeat = 0; repeat < 2; ++repeat) {
    const Opened opened = accepted(trial.open(kFirst));
    require(opened.last_applied == 0 && opened.outcomes.empty(), "a new stream has a history");
  }
}

void swaps_compare(Trial& trial) {
  accepted(trial.open(kFirst));
  const std::string key = trial.key();
  const Batch batch{1, {{key, "", "x"}, {key, {}, ""}, {key, {}, "x"}, {key, "", "a"}, {key, "b", "c"}}};
  const Outcomes expected{{1, false}, {2, true}, {3, false, ""}, {4, true}, {5, false, "a"}};
  require(accepted(trial.send(kFirst, batch)) == expected, "the outcomes are wrong");
  require(accepted(trial.open(kRetry)).outcomes == expected, "an open gives other outcomes");
}

void largest_batch_keeps_its_bytes(Trial& trial) {
  accepted(trial.open(kFirst));
  std::string value(limits::kValue, '\0');
  std::iota(value.begin(), value.end(), '\0');
  const std::string key = trial.key(value).substr(0, limits::kKey);
  Batch batch{1, std::vector(kMaxBatchRequests, SwapRequest{key, value, value})};
  batch.requests.front().expected.reset();
  batch.requests.back().expected->back() = 'x';
  Outcomes expected = all_swapped(1, kMaxBatchRequests - 1);
  expected.push_back({kMaxBatchRequests, false, value});
  require(accepted(trial.send(kFirst, batch)) == expected, "binary keys or values were changed");
}

void lower_tokens_are_fenced(Trial& trial) {
  for (const Token token : {kFirst, kRetry}) accepted(trial.open(token));
  require(fenced(trial.send(kFirst, trial.chain(1, 1))), "a lower attempt's send was not fenced");
  require(fenced(trial.open(kFirst)), "a lower attempt's open was not fenced");
  accepted(trial.open(kNextHost));
  require(fenced(trial.send(kRetry, trial.chain(1, 1))), "a lower generation's send was not fenced");
  require(fenced(trial.open(kRetry)), "a lower generation's open was not fenced");
  require(accepted(trial.send(kNextHost, trial.chain(1, 1))) == all_swapped(1, 1), "a fenced send applied");
}

void attempt_zero_asks(Trial& trial) {
  accepted(trial.open({kFirst.generation, 0}));
  accepted(trial.open(kFirst));
  require(fenced(trial.open({kFirst.generation, 0})),
          "attempt 0 of a generation that has opened was not fenced");
  accepted(trial.open({kNextHost.generation, 0}));
}

// They stand on both sides of what 31 and 32 bits hold. A copy signs with an attempt of up to 31 bits.
void large_tokens_keep_their_order(Trial& trial) {
  const Token rising[] = {{{1}, INT32_MAX - 1},
                          {{1}, INT32_MAX},
                          {{INT32_MAX}, 1},
                          {{1ULL << 31}, 1},
                          {{1ULL << 32}, 1},
                          {{kFence.generation.value - 1}, 1},
                          kFence};
  std::optional<Token> before;
  for (const Token token : rising) {
    accepted(trial.open(token));
    require(!before || fenced(trial.open(*before)), "a lower token's open was not fenced");
    before = token;
  }
}

void every_name_is_its_own_stream(Trial& trial) {
  accepted(trial.open(kNextHost));
  accepted(trial.send(kNextHost, trial.chain(1, 1)));
  const std::string longest(63 - trial.key("").size() + 1, 'x');
  for (const std::string& suffix : {std::string(".copied"), std::string(".copier"), std::string("_A-z"),
                                    longest, longest.substr(1) + "y"}) {
    Trial other = trial.with_suffix(suffix);
    require(accepted(other.open(kFirst)).last_applied == 0, "two names share a stream");
    accepted(other.open(kRetry));
  }
}

// A guest may take outcomes, and issue as many swaps again, before the checkpoint that settles them commits.
void many_outcomes_stay(Trial& trial) {
  constexpr uint64_t kCount = 2 * limits::kOpenSwaps;
  accepted(trial.open(kFirst));
  for (uint64_t first = 1; first <= kCount; first += kMaxBatchRequests) {
    Batch batch{.first = first};
    for (uint64_t i = 0; i < kMaxBatchRequests; ++i)
      batch.requests.push_back({trial.key(std::to_string(first + i)), {}, "v"});
    accepted(trial.send(kFirst, batch));
  }
  require(accepted(trial.open(kNextHost)).outcomes == all_swapped(1, kCount),
          "an unsettled outcome was dropped");
}

// The call is optional, so only an answer can be wrong.
void reading_tells_the_truth(Trial& trial) {
  const Result<StreamHistory> unknown = trial.read(1, 4);
  require(!unknown || (unknown->last_applied == 0 && unknown->decisions.empty()),
          "a new stream has a history");
  accepted(trial.open(kFirst));
  const Batch batch{1, {{trial.key(), {}, "a"}, {trial.key(), "b", "c"}, {trial.key(), "a", "d"}}};
  const Outcomes outcomes = accepted(trial.send(kFirst, batch));
  const Result<StreamHistory> history = trial.read(2, 4);
  require(!history || history->last_applied == 3, "the last applied number is wrong");
  for (const Decision& each : history.value_or(StreamHistory{}).decisions) {
    const uint64_t index = each.outcome.number - 1;
    require(index < outcomes.size() && each.outcome == outcomes[index], "an outcome differs from the send's");
    const SwapRequest& sent = batch.requests.at(index);
    require(!each.request || (each.request->key == sent.key && each.request->value == sent.value),
            "a request differs from the one that was sent");
  }
  require(accepted(trial.open(kFirst)).outcomes == outcomes, "reading changed the stream");
}

void send_needs_open(Trial& trial) {
  require(!trial.send(kFirst, trial.chain(1, 1)), "a send to an unopened stream was accepted");
  accepted(trial.open(kFirst));
  require(!trial.send(kNextHost, trial.chain(1, 1)), "a send under an unopened token was accepted");
  require(accepted(trial.open(kNextHost)).last_applied == 0, "a refused send was applied");
}

void outcomes_stay_until_settled(Trial& trial) {
  accepted(trial.open(kFirst));
  accepted(trial.send(kFirst, trial.chain(1, 4)));
  accepted(trial.send(kFirst, trial.chain(5, 2, 3)));
  const Opened opened = accepted(trial.open(kNextHost));
  const size_t kept = opened.outcomes.size();
  require(opened.last_applied == 6, "the last applied number is wrong");
  require(kept >= 3 && opened.outcomes == all_swapped(7 - kept, kept), "an unsettled outcome was dropped");
  require(accepted(trial.send(kNextHost, trial.chain(7, 0, 6))).empty(), "an empty batch has outcomes");
  require(accepted(trial.open(kNextHost)).last_applied == 6, "settling changed the last applied number");
}

void repeats_are_not_decided_again(Trial& trial) {
  accepted(trial.open(kFirst));
  const Batch there{1, {{trial.key(), {}, "a"}, {trial.key(), "a", "b"}}};
  accepted(trial.send(kFirst, there));
  accepted(trial.send(kFirst, {3, {{trial.key(), "b", "a"}}}));
  const auto repeated = trial.send(kFirst, there);
  require(!repeated || *repeated == all_swapped(1, 2), "a repeat got other outcomes");
  require(accepted(trial.open(kRetry)).last_applied == 3, "a repeat changed the last applied number");
  require(accepted(trial.send(kRetry, {4, {{trial.key(), "a", "c"}}})) == all_swapped(4, 1),
          "a repeat was applied");
}

void early_batch_waits(Trial& trial) {
  accepted(trial.open(kFirst));
  const auto early = trial.start_send(kFirst, trial.chain(3, 2));
  trial.pass(20ms);
  require(accepted(trial.send(kFirst, trial.chain(1, 2))) == all_swapped(1, 2), "the order was not kept");
  require(accepted(trial.wait(early)) == all_swapped(3, 2), "the order was not kept");
}

void overlapping_batches_keep_order(Trial& trial) {
  accepted(trial.open(kFirst));
  std::vector<Trial::Pending<Outcomes>> answers;
  for (size_t i = 0; i < kMaxBatchesInFlight; ++i) {
    answers.push_back(trial.start_send(kFirst, trial.chain(3 * i + 1, 3)));
  }
  for (size_t i = 0; i < answers.size(); ++i) {
    require(accepted(trial.wait(answers[i])) == all_swapped(3 * i + 1, 3), "the order was not kept");
  }
}

void gap_is_refused(Trial& trial) {
  accepted(trial.open(kFirst));
  require(!trial.send(kFirst, trial.chain(2, 1)), "a batch after a gap was accepted");
  require(accepted(trial.open(kRetry)).last_applied == 0, "a batch after a gap was applied");
}

void open_fences_waiting_batch(Trial& trial) {
  accepted(trial.open(kFirst));
  const auto early = trial.start_send(kFirst, trial.chain(2, 1));
  trial.pass(20ms);
  accepted(trial.open(kNextHost));
  accepted(trial.send(kNextHost, trial.chain(1, 1)));
  require(!trial.wait(early), "a batch that waited across an open was accepted");
  require(accepted(trial.open(kNextHost)).last_applied == 1, "a batch was applied after it was fenced");
}

void own_token_changes_nothing(Trial& trial) {
  accepted(trial.open(kFirst));
  accepted(trial.send(kFirst, trial.chain(1, 2)));
  require(accepted(trial.open(kFirst)).outcomes == all_swapped(1, 2), "it does not give the outcomes");
  require(accepted(trial.send(kFirst, trial.chain(3, 1))) == all_swapped(3, 1), "the stream does not go on");
}

void open_is_atomic(Trial& trial) {
  for (int round = 0; round < 20; ++round) {
    Trial race = trial.another();
    accepted(race.open(kFirst));
    const auto sent = race.start_send(kFirst, race.chain(1, 4));
    const uint64_t reported = accepted(race.open(kNextHost)).last_applied;
    require(!race.wait(sent) || reported == 4, "an open missed a batch that was accepted");
    require(accepted(race.open(kNextHost)).last_applied == reported, "a batch was applied after an open");
  }
}

void streams_share_keys(Trial& trial) {
  std::vector<Trial> rivals;
  for (int i = 0; i < 8; ++i) accepted(rivals.emplace_back(trial.another()).open(kFirst));
  std::vector<Trial::Pending<Outcomes>> answers;
  answers.reserve(rivals.size());
  for (Trial& rival : rivals) answers.push_back(rival.start_send(kFirst, trial.chain(1, 1)));
  const auto winners = std::ranges::count_if(
      answers, [&](auto& answer) { return accepted(trial.wait(answer)).at(0).swapped; });
  require(winners == 1, "not exactly one stream won the key");
}

const std::pair<std::string_view, void (*)(Trial&)> kRules[] = {
    {"a new stream is empty, and an open can be repeated", new_stream_is_empty},
    {"a swap compares, and an empty value is not an absent one", swaps_compare},
    {"the largest batch of binary keys and values arrives unchanged", largest_batch_keeps_its_bytes},
    {"lower generations and attempts are fenced", lower_tokens_are_fenced},
    {"an open may have attempt 0", attempt_zero_asks},
    {"generations up to 2^53 - 1 keep their order", large_tokens_keep_their_order},
    {"every allowed name is a stream of its own", every_name_is_its_own_stream},
    {"thousands of unsettled outcomes are kept", many_outcomes_stay},
    {"reading a stream, if it is offered, tells the truth and changes nothing", reading_tells_the_truth},
    {"a send needs the token that opened the stream", send_needs_open},
    {"outcomes are kept until they are settled", outcomes_stay_until_settled},
    {"no number is decided twice", repeats_are_not_decided_again},
    {"an early batch waits for its turn", early_batch_waits},
    {"overlapping batches are decided in order", overlapping_batches_keep_order},
    {"a batch after a gap is refused", gap_is_refused},
    {"an open fences a batch that is waiting", open_fences_waiting_batch},
    {"an open with the stream's own token changes nothing", own_token_changes_nothing},
    {"an open reports all that the old token will ever apply", open_is_atomic},
    {"of several streams that race for a key, one wins", streams_share_keys},
};

}  // namespace

std::vector<Verdict> check_conformance(boost::asio::io_context& context, Outlet& outlet) {
  const auto busy = boost::asio::make_work_guard(context);
  std::vector<Verdict> verdicts;
  for (const auto& [rule, check] : kRules) {
    Verdict& verdict = verdicts.emplace_back(Verdict{rule});
    try {
      Trial trial(context, outlet);
      check(trial);
    } catch (const std::exception& error) {
      verdict.failure = error.what();
    }
  }
  return verdicts;
}

}  // namespace keel
