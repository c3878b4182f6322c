#include "bank/ledger.h"

#include "bank/payments.h"
#include "protocol/limits.h"

namespace keel::bank {
namespace {

Result<> check_stream(const std::string& name) {
  if (!limits::valid_name(name)) return fail(Errc::invalid, "a stream's name is {}", limits::kNameRule);
  return {};
}

Result<> check_batch(const Batch& batch) {
  if (batch.first == 0 && !batch.requests.empty()) return fail(Errc::invalid, "requests count from 1");
  if (batch.requests.size() > kMaxBatchRequests) {
    return fail(Errc::too_large, "a batch has at most {} requests", kMaxBatchRequests);
  }
  for (const SwapRequest& request : batch.requests) {
    if (request.key.size() > limits::kKey || request.value.size() > limits::kValue ||
        (request.expected && request.expected->size() > limits::kValue)) {
      return fail(Errc::too_large, "a key has at most {} bytes, and a value {}", limits::kKey,
                  limits::kValue);
    }
  }
  return {};
}

}  // namespace

void Ledger::Stream::settle(uint64_t number) {
  while (!unsettled.empty() && unsettled.front().number <= number) unsettled.pop_front();
}

Result<> Ledger::replay(const AuditEntry& entry) {
  if (entry.kind == AuditKind::applied && entry.number != last_applied(entry.stream) + 1) {
    return fail(Errc::corrupt, "the log has request {} of stream {} after request {}", entry.number,
                entry.stream, last_applied(entry.stream));
  }
  change_state(entry);
  return {};
}

Result<Opened> Ledger::open(const std::string& name, Token token) {
  if (auto valid = check_stream(name); !valid) return pass_on(valid);
  const auto [place, created] = streams_.try_emplace(name);
  Stream& stream = place->second;
  if (token < stream.token) return refuse_stale(name, token, 0, 1);
  if (const Token before = stream.token; created || token > before) {
    commit({.kind = AuditKind::opened, .stream = name, .token = token, .number = stream.last_applied});
    if (auto waiting = early_.extract(name)) {
      for (auto& [first, early] : waiting.mapped()) {
        early.done(refuse_stale(name, before, first, early.batch.requests.size()));
      }
    }
  }
  return Opened{stream.last_applied, {stream.unsettled.begin(), stream.unsettled.end()}};
}

void Ledger::send(const std::string& name, Token token, Batch batch, Time now,
                  Callback<std::vector<Outcome>> done) {
  if (auto valid = check_stream(name).and_then([&] { return check_batch(batch); }); !valid) {
    return done(pass_on(valid));
  }
  const auto found = streams_.find(name);
  if (found == streams_.end() || token > found->second.token) {
    return done(fail(Errc::conflict, "stream {} was not opened with this token", name));
  }
  Stream& stream = found->second;
  if (token < stream.token) return done(refuse_stale(name, token, batch.first, batch.requests.size()));
  if (batch.settled > stream.last_applied) {
    return done(fail(Errc::conflict, "stream {} has applied only {} requests, so {} cannot be settled", name,
                     stream.last_applied, batch.settled));
  }

  if (batch.requests.empty() || batch.first <= stream.last_applied + 1) {
    done(decide(name, stream, std::move(batch)));
    return wake_early(name, stream);
  }
  auto& waiting = early_[name];
  if (waiting.size() >= kMaxBatchesInFlight) {
    return done(fail(Errc::busy, "stream {} has {} batches waiting for their turn", name, waiting.size()));
  }
  const uint64_t first = batch.first;
  waiting.emplace(first, Early{std::move(batch), now + kTurnWait, std::move(done)});
}

Result<> Ledger::pay(const std::string& account, const std::string& key, std::string paid) {
  std::string stream = payments_stream(account);
  std::string whole_key = stream + '/' + key;
  if (!limits::valid_name(account) || key.empty() || whole_key.size() > limits::kKey)
    return fail(Errc::invalid, "a payment needs a valid account, and a short Idempotency-Key");
  if (const std::optional<std::string> first = value(whole_key))
    return *first == paid ? Result<>() : fail(Errc::conflict, "the key was first used for another payment");
  const uint64_t last = last_applied(stream);
  commit({.kind = AuditKind::applied,
          .stream = std::move(stream),
          .number = last + 1,
          .settled = last,
          .key = std::move(whole_key),
          .value = std::move(paid),
          .swapped = true});
  return {};
}

void Ledger::expire(Time now) {
  for (auto stream = early_.begin(); stream != early_.end();) {
    auto& [name, waiting] = *stream;
    for (auto early = waiting.begin(); early != waiting.end();) {
      if (early->second.deadline > now) {
        ++early;
        continue;
      }
      early->second.done(fail(Errc::conflict, "stream {} is still waiting for request {}, not {}", name,
                              last_applied(name) + 1, early->first));
      early = waiting.erase(early);
    }
    stream = waiting.empty() ? early_.erase(stream) : std::next(stream);
  }
}

std::optional<std::string> Ledger::value(const std::string& key) const {
  const auto& table = values_[table_of(key)];
  const auto found = table.find(key);
  return found == table.end() ? std::nullopt : std::optional(found->second);
}

uint64_t Ledger::last_applied(const std::string& stream) const {
  const auto found = streams_.find(stream);
  return found == streams_.end() ? 0 : found->second.last_applied;
}

bool Ledger::has_token(const std::string& stream, Token token) const {
  const auto found = streams_.find(stream);
  return found != streams_.end() && found->second.token == token;
}

// The only place where keys, tokens and numbers change, so that a replay cannot differ from the first run.
void Ledger::change_state(const AuditEntry& entry) {
  if (entry.kind == AuditKind::opened) streams_[entry.stream].token = entry.token;
  if (entry.kind != AuditKind::applied) return;
  Stream& stream = streams_[entry.stream];
  stream.settle(entry.settled);
  stream.last_applied = entry.number;
  stream.unsettled.push_back({entry.number, entry.swapped, entry.found});
  if (entry.swapped) values_[table_of(entry.key)][entry.key] = entry.value;
}

void Ledger::commit(AuditEntry entry) {
  change_state(entry);
  record_(std::move(entry));
}

tl::unexpected<Error> Ledger::refuse_stale(const std::string& name, Token token, uint64_t first,
                                           size_t count) {
  const Token current = streams_.at(name).token;
  const auto kind =
      token.generation < current.generation ? AuditKind::stale_generation : AuditKind::stale_attempt;
  for (size_t i = 0; i < count; ++i) {
    commit({.kind = kind, .stream = name, .token = token, .number = first + i});
  }
  return fail(Errc::fenced, "stream {} is at generation {}, attempt {}", name, current.generation,
              current.attempt);
}

Result<std::vector<Outcome>> Ledger::decide(const std::string& name, Stream& stream, Batch batch) {
  stream.settle(batch.settled);
  if (batch.requests.empty()) return {};

  const uint64_t end = batch.first + batch.requests.size();
  for (uint64_t number = batch.first; number < end && number <= stream.last_applied; ++number) {
    commit({.kind = AuditKind::resent, .stream = name, .token = stream.token, .number = number});
  }
  if (batch.first <= stream.settled()) {
    return fail(Errc::too_old, "request {} of stream {} is already settled", batch.first, name);
  }
  if (end - 1 - stream.settled() > kMaxUnsettled) {
    return fail(Errc::busy, "stream {} has {} outcomes that are not settled", name, stream.unsettled.size());
  }

  for (uint64_t number = stream.last_applied + 1; number < end; ++number) {
    SwapRequest& request = batch.requests[number - batch.first];
    std::optional<std::string> held = value(request.key);
    const bool swapped = held == request.expected;
    commit({.kind = AuditKind::applied,
            .stream = name,
            .token = stream.token,
            .number = number,
            .settled = stream.settled(),
            .key = std::move(request.key),
            .value = std::move(request.value),
            .swapped = swapped,
            .found = swapped ? std::nullopt : std::move(held)});
  }
  const auto from = stream.unsettled.begin() + static_cast<ptrdiff_t>(batch.first - stream.settled() - 1);
  return std::vector<Outcome>(from, from + static_cast<ptrdiff_t>(batch.requests.size()));
}

void Ledger::wake_early(const std::string& name, Stream& stream) {
  const auto found = early_.find(name);
  if (found == early_.end()) return;
  auto& waiting = found->second;
  while (!waiting.empty() && waiting.begin()->first <= stream.last_applied + 1) {
    Early early = std::move(waiting.extract(waiting.begin()).mapped());
    early.done(decide(name, stream, std::move(early.batch)));
  }
  if (waiting.empty()) early_.erase(found);
}

}  // namespace keel::bank
