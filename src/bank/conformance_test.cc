// The conformance suite can fail: each of these services breaks one rule of the protocol.
#include "outlet/conformance.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>

#include "bank/ledger.h"
#include "net/timer.h"

namespace keel::bank {
namespace {

enum class Flaw {
  none,
  ignores_attempts,
  never_fences_sends,
  checks_then_applies,
  takes_empty_for_absent,
  cuts_values_at_nul,
  settles_at_once,
  renumbers_batches,
  refuses_early_batches,
  keeps_keys_by_stream,
  refuses_attempt_zero,
  has_32_bit_generations,
  refuses_dots,
  keeps_few_outcomes,
  reads_nothing,
};

class FlawedOutlet final : public Outlet {
 public:
  FlawedOutlet(const Executor& executor, Flaw flaw) : executor_(executor), expiry_(executor), flaw_(flaw) {}

  void open(const std::string& stream, Token token, Callback<Opened> done) override {
    if (flaw_ == Flaw::ignores_attempts) token.attempt = 0;
    if (flaw_ == Flaw::has_32_bit_generations) token.generation.value &= UINT32_MAX;
    auto opened = ledger_.open(stream, token);
    if ((flaw_ == Flaw::refuses_attempt_zero && token.attempt == 0) ||
        (flaw_ == Flaw::refuses_dots && stream.find('.') != std::string::npos))
      opened = fail(Errc::invalid, "malformed");
    if (opened && flaw_ == Flaw::keeps_few_outcomes && opened->outcomes.size() > 100)
      opened->outcomes.erase(opened->outcomes.begin(), opened->outcomes.end() - 100);
    if (opened) latest_[stream] = token;
    if (opened && flaw_ == Flaw::settles_at_once) opened->outcomes.clear();
    run_soon(executor_, [done, opened] { done(opened); });
  }

  void send(const std::string& stream, Token token, Batch batch,
            Callback<std::vector<Outcome>> done) override {
    if (flaw_ != Flaw::checks_then_applies || token != latest_[stream])
      return apply(stream, token, batch, done);
    run_soon(executor_, [=, this] { apply(stream, latest_[stream], batch, done); });
  }

  void read(const std::string& stream, uint64_t first, size_t count, Callback<StreamHistory> done) override {
    flaw_ == Flaw::reads_nothing ? done(StreamHistory{}) : Outlet::read(stream, first, count, done);
  }

  void ping(Callback<> done) override {
    run_soon(executor_, [done] { done({}); });
  }

 private:
  void apply(const std::string& stream, Token token, Batch batch,
             const Callback<std::vector<Outcome>>& done) {
    if (flaw_ == Flaw::ignores_attempts) token.attempt = 0;
    if (flaw_ == Flaw::never_fences_sends) token = latest_[stream];
    if (flaw_ == Flaw::renumbers_batches) batch.first = ledger_.last_applied(stream) + 1;
    for (SwapRequest& request : batch.requests) {
      if (flaw_ == Flaw::takes_empty_for_absent && request.expected == "") request.expected.reset();
      if (flaw_ == Flaw::cuts_values_at_nul) request.value.resize(std::strlen(request.value.c_str()));
      if (flaw_ == Flaw::keeps_keys_by_stream) request.key.replace(0, stream.size(), stream);
    }
    ledger_.send(stream, token, std::move(batch), Time{}, [this, done](const auto& outcomes) {
      run_soon(executor_, [done, outcomes] { done(outcomes); });
    });
    expiry_.after(flaw_ == Flaw::refuses_early_batches ? 0ms : 500ms,
                  [this] { ledger_.expire(Time::max()); });
  }

  Executor executor_;
  Timer expiry_;
  Flaw flaw_;
  Ledger ledger_{[](const AuditEntry&) {}};
  std::map<std::string, Token> latest_;
};

std::vector<std::string_view> broken_rules(Flaw flaw) {
  boost::asio::io_context context;
  FlawedOutlet outlet(context.get_executor(), flaw);
  std::vector<std::string_view> rules;
  for (const Verdict& verdict : check_conformance(context, outlet)) {
    if (!verdict.failure.empty()) rules.push_back(verdict.rule);
  }
  return rules;
}

TEST(Conformance, NamesTheRuleThatEachFlawBreaks) {
  EXPECT_THAT(broken_rules(Flaw::none), testing::IsEmpty());
  const std::pair<Flaw, std::string> expected[] = {
      {Flaw::ignores_attempts, "attempts are fenced"},    {Flaw::never_fences_sends, "are fenced"},
      {Flaw::checks_then_applies, "an open reports all"}, {Flaw::takes_empty_for_absent, "an empty value"},
      {Flaw::cuts_values_at_nul, "binary keys"},          {Flaw::settles_at_once, "outcomes are kept"},
      {Flaw::renumbers_batches, "decided twice"},         {Flaw::refuses_early_batches, "an early batch"},
      {Flaw::keeps_keys_by_stream, "race for a key"},     {Flaw::refuses_attempt_zero, "attempt 0"},
      {Flaw::has_32_bit_generations, "keep their order"}, {Flaw::refuses_dots, "allowed name"},
      {Flaw::keeps_few_outcomes, "thousands of"},         {Flaw::reads_nothing, "reading a stream"}};
  for (const auto& [flaw, rule] : expected) {
    EXPECT_THAT(broken_rules(flaw), testing::Contains(testing::HasSubstr(rule)));
  }
}

}  // namespace
}  // namespace keel::bank
