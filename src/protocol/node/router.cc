#include "protocol/node/router.h"

#include "base/codec.h"
#include "base/hash.h"
#include "protocol/devices/key_table.h"
#include "protocol/limits.h"
#include "protocol/program/http_guest.h"
#include "protocol/records/names.h"
#include "protocol/wire/reasons.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

constexpr size_t kMaxCallsPerVm = 2 * limits::kOpenRequests;
constexpr size_t kFewCalls = limits::kOpenRequests / 8;
constexpr size_t kMaxBytes = 256 * MiB;
constexpr size_t kCallOverhead = 1 * KiB;
constexpr Duration kResend = 500ms;
// A caller that was waiting is taken to wait for this long. An origin sends ten reminders meanwhile.
constexpr Duration kStillAwaited = 10 * kResend;
// The VM's own hosts usually know first; the lease store is for when all that this host knew of have gone.
constexpr Duration kAskStore = 2s;

// For the host that was sent a call to say that it never gave it to a primary.
constexpr Duration kAwaitDecline = 400ms;

// These come from what the VM has committed about the number, so they speak for every try.
bool is_final(Errc code) {
  return code == Errc::conflict || code == Errc::too_old || code == Errc::abandoned;
}

bool keeps_key(const Submission& submission) {
  return submission.idempotency && !submission.idempotency->only_reads;
}

// If two agree by chance, a repeat is only sent where it could have waited.
uint64_t hash_of_number(const Submission& submission) {
  return hash64(submission.client, hash64(submission.vm, submission.number));
}

uint64_t hash_of_key(const Submission& submission) {
  return hash64(submission.idempotency->key, hash64(submission.vm));
}

Result<> check(const Submission& submission) {
  if (!limits::valid_name(submission.vm)) return fail(Errc::invalid, "a VM's name is {}", limits::kNameRule);
  if (!limits::valid_name(submission.client) && !senders::is_keels(submission.owner))
    return fail(Errc::invalid, "a client's name is {}", limits::kNameRule);
  const size_t most =
      submission.body.starts_with(http_guest::kWholeMark) ? limits::kWholeMessage : limits::kRequest;
  if (submission.body.size() > most) return fail(Errc::too_large, "a request has at most {} bytes", most);
  return {};
}

}  // namespace

// Calls start at a random number, so that an answer to this host's earlier life matches none.
Router::Router(Context& context, FindPrimary local_primary)
    : context_(context),
      local_primary_(std::move(local_primary)),
      last_call_(context.ports.clock.random() / 2) {
  context.submit = [this](Submission submission, Callback<std::string> done, std::function<bool()> has_left) {
    const auto answered = [done = std::move(done)](Result<Answer> answer) {
      done(std::move(answer).map([](Answer&& given) { return std::move(given.reply); }));
    };
    submit(std::move(submission), answered, std::move(has_left));
  };
}

void Router::submit(Submission submission, Callback<Answer> done, std::function<bool()> caller_has_left) {
  add({.submission = std::move(submission),
       .done = std::move(done),
       .caller_has_left = std::move(caller_has_left)});
}

void Router::on(const HostId& from, Submit submit) {
  if (origins_.contains({from, submit.call})) {
    if (restarts_here(submit.submission.vm)) context_.send(from, Restarting{submit.submission.vm});
    return;
  }
  auto answer = [this, from, call = submit.call, name = submit.submission.vm,
                 at_hand = submit.reply_at_hand](Result<Answer> result) {
    Submitted submitted{.call = call, .name = name};
    if (result) {
      submitted.is_at_hand = at_hand && *at_hand == hash64(result->reply, call);
      if (!submitted.is_at_hand) submitted.answer = std::move(result->reply);
    } else {
      submitted.answer = std::move(result.error());
    }
    context_.send(from, std::move(submitted));
  };
  const bool needs_age = submit.tells_age && submit.submission.idempotency;
  const std::optional<Duration> on_link = link_times_.time_since(submit.last_question, context_.now());
  if (on_link) submit.submission.count_wait(*on_link);
  bool asks_age = needs_age && (!on_link || *on_link > LinkTimes::kFresh);
  if (asks_age) {
    // Behind a backlog every bound is stale, and one question renews it for all that follow.
    Time& questioned_at = questioned_at_.try_emplace(from, kLongAgo).first->second;
    asks_age = !on_link || context_.now() - questioned_at >= LinkTimes::kFresh / 4;
    if (asks_age) questioned_at = context_.now();
  }
  add({.submission = std::move(submit.submission),
       .done = std::move(answer),
       .origin = Origin{from, submit.call},
       .expected = submit.generation,
       .awaits_age = needs_age && !on_link,
       .asks_age = asks_age});
}

void Router::on(const HostId& from, Submitted submitted) {
  const auto found = calls_.find(submitted.call);
  if (found == calls_.end()) return;
  const std::set<uint64_t> repeats = std::move(found->second.repeats);
  const std::set<uint64_t> behind = std::move(found->second.behind);
  if (auto* reply = std::get_if<std::string>(&submitted.answer)) {
    Waiting& waiting = *found->second.waiting;
    waiting.last_replied = std::max(waiting.last_replied, submitted.call);
    waiting.replied_at = context_.now();
    if (submitted.is_at_hand) *reply = found->second.submission.reply_at_hand.view();
    const Bytes at_hand = behind.empty() ? Bytes() : Bytes(std::string(*reply));
    for (const uint64_t id : repeats) finish(id, Answer{*reply, from});
    finish(submitted.call, Answer{std::move(*reply), from});
    for (const uint64_t id : behind) {
      // The answer to an earlier try would be about the reply that it had then.
      if (const auto next = calls_.find(id); next != calls_.end() && next->second.tries == 0)
        next->second.submission.reply_at_hand = at_hand;
      route(id);
    }
    return;
  }
  const Error error = std::get<Error>(std::move(submitted.answer));
  finish(submitted.call, tl::unexpected(error));
  // If an operator has ended it before it ran, a repeat would run in its place.
  for (const uint64_t id : behind)
    error.code == Errc::abandoned ? finish(id, tl::unexpected(error)) : route(id);
  // A refusal speaks only for its own try.
  for (const uint64_t id : repeats) route(id);
}

void Router::on(const HostId& from, const Remind& remind) {
  const auto found = origins_.find({from, remind.call});
  if (found == origins_.end()) return context_.send(from, Missing{remind.call, remind.tries, remind.name});
  calls_.at(found->second).awaited_at = context_.now();
  ask_age(found->second);  // The question or its answer may have been lost.
  if (restarts_here(remind.name)) context_.send(from, Restarting{remind.name});
}

void Router::on(const HostId&, const Missing& missing) {
  const auto found = calls_.find(missing.call);
  if (found == calls_.end() || found->second.tries != missing.tries) return;
  found->second.missing = true;
  route(missing.call);
}

void Router::on(const HostId&, const Declined& declined) {
  const auto found = calls_.find(declined.call);
  if (found == calls_.end()) return;
  found->second.declined = true;
  route(declined.call);
}

void Router::ask_age(uint64_t id) {
  if (Call& call = calls_.at(id); std::exchange(call.asks_age, false) || call.awaits_age)
    context_.send(call.origin->first, AskAge{call.origin->second, id});
}

void Router::on(const HostId& from, const AskAge& ask) {
  last_questions_[from] = ask.question;
  Age age{ask.question};
  if (const auto found = calls_.find(ask.call); found != calls_.end() && found->second.submission.idempotency)
    age.held_for = found->second.submission.idempotency->held_for + (context_.now() - found->second.began);
  context_.send(from, age);
}

// The origin measured it after the request had come here, so it includes all of the time on the link.
void Router::on(const HostId&, const Age& age) {
  const auto found = calls_.find(age.question);
  if (found == calls_.end() || !std::exchange(found->second.awaits_age, false)) return;
  if (!age.held_for) return void(remove(age.question));
  found->second.submission.idempotency->held_for = *age.held_for;
  route(age.question);
}

void Router::on(const HostId&, const Restarting& restarting) {
  if (const auto found = waiting_.find(restarting.name); found != waiting_.end())
    found->second.restarting_at = context_.now();
}

bool Router::restarts_here(const std::string& name) const {
  const Primary* primary = local_primary_(name);
  return primary != nullptr && primary->holds_requests();
}

void Router::add(Call&& call) {
  if (const auto valid = check(call.submission); !valid) return call.done(pass_on(valid));
  Waiting& waiting = waiting_[call.submission.vm];
  // One owner's repeats can use up a limit, so an owner with few calls may go a little past it.
  const auto own = waiting.by_owner.find(call.submission.owner);
  const size_t eighths = own == waiting.by_owner.end() || own->second < kFewCalls ? 9 : 8;
  if (waiting.calls.size() >= kMaxCallsPerVm / 8 * eighths || bytes_ >= kMaxBytes / 8 * eighths) {
    return call.done(fail(Errc::busy, "too many requests are waiting on this host"));
  }
  const uint64_t id = ++last_call_;
  call.began = context_.now();
  call.waiting = &waiting;
  if (call.asks_age) link_times_.note(id, call.began);
  bytes_ += call.submission.body.size() + kCallOverhead;
  if (call.origin) origins_.emplace(*call.origin, id);
  waiting.calls.insert(waiting.calls.end(), id);
  ++waiting.by_owner[call.submission.owner];
  // A first try that need not wait is made whatever the caller does next.
  auto has_left = std::exchange(call.caller_has_left, {});
  calls_.emplace(id, std::move(call));
  ask_age(id);
  route(id);
  if (const auto found = calls_.find(id); found != calls_.end())
    found->second.caller_has_left = std::move(has_left);
}

void Router::route(uint64_t id) {
  const auto found = calls_.find(id);
  if (found == calls_.end()) return;
  Call& call = found->second;
  const std::string& name = call.submission.vm;
  const VmRecord* record = context_.directory.find(name);
  const bool known = record != nullptr && !record->goal.deleted;
  const bool for_earlier_vm = known && call.origin && call.submission.vm_id &&
                              call.submission.vm_id != record->id && call.expected < record->generation;
  if (for_earlier_vm) return decline(id, *record);
  if (known && call.tried_on && call.tried_on != record->id) {
    if (call.may_have_run()) return end_with_its_vm(id);
    call = {.submission = std::move(call.submission),
            .done = std::move(call.done),
            .origin = call.origin,
            .expected = call.expected,
            .began = call.began,
            .caller_has_left = std::move(call.caller_has_left),
            .awaits_age = call.awaits_age,
            .waiting = call.waiting};
  }
  if (Primary* primary = local_primary_(name)) return give(id, call, *primary, record);
  if (!known) return look_for(name, *call.waiting);
  // Its takeover or hand-over is under way.
  if (record->holder == context_.self() || record->generation < call.expected) return;
  if (!call.origin) return send_on(id, call, *record);
  decline(id, *record);
}

void Router::give(uint64_t id, Call& call, Primary& primary, const VmRecord* record) {
  const Generation generation = primary.generation();
  if (call.sent_to == generation || call.awaits_age) return;
  call.sent_to = generation;
  if (!begin_try(id, call)) return;
  if (record != nullptr) call.tried_on = record->id;
  const auto answered = [this, id](Result<std::string> reply) {
    finish(id, std::move(reply).map([&](std::string&& text) {
      return Answer{std::move(text), context_.self()};
    }));
  };
  primary.submit(next_try(call), answered, [this, id] { return !calls_.contains(id); });
}

Submission Router::next_try(const Call& call) const {
  Submission submission = call.submission;
  submission.count_wait(context_.now() - call.began);
  return submission;
}

// A repeat would do no harm, but nobody would hear its answer.
bool Router::begin_try(uint64_t id, Call& call) {
  if (call.caller_has_left && call.caller_has_left()) {
    finish(id,
           fail(call.may_have_run() ? Errc::unknown : Errc::unavailable, "its caller has stopped waiting"));
    return false;
  }
  ++call.tries;
  return true;
}

// Its origin then decides what to do in the light of the record.
void Router::decline(uint64_t id, const VmRecord& record) {
  const Call& call = calls_.at(id);
  if (call.tries == 0) context_.send(call.origin->first, Declined{call.origin->second});
  context_.send(call.origin->first, Announce{record});
  remove(id);
}

// A request can wait long for its guest, and repeats of its body would fill the link meanwhile.
void Router::send_on(uint64_t id, Call& call, const VmRecord& record) {
  const Time now = context_.now();
  if (call.sent_to == record.generation && !call.missing) {
    if (now - call.reminded_at < kResend) return;
    call.reminded_at = now;
    return context_.send(record.holder, Remind{id, record.name, call.tries});
  }
  if (const Result<> named = check_names_its_vm(call.submission, record.name_reused); !named)
    return finish(id, pass_on(named));
  if (waits_for_same_call(id, call, record) || waits_for_same_key(id, call, record) || !begin_try(id, call))
    return;
  sent_on_[hash_of_number(call.submission)] = id;
  if (keeps_key(call.submission)) sent_with_key_[hash_of_key(call.submission)] = id;
  call.tried_on = record.id;
  call.sent_to = record.generation;
  call.sent_at = call.reminded_at = now;
  call.missing = false;
  Submit submit{.call = id, .submission = next_try(call), .generation = record.generation, .tells_age = true};
  if (call.submission.idempotency) submit.last_question = last_questions_[record.holder];
  if (const Bytes at_hand = std::exchange(submit.submission.reply_at_hand, {}); !at_hand.empty())
    submit.reply_at_hand = hash64(at_hand.view(), id);
  // It may arrive so late that another VM has the name.
  submit.submission.id_is_the_hosts = !call.submission.vm_id;
  if (!call.submission.vm_id) submit.submission.vm_id = record.id;
  context_.send(record.holder, std::move(submit));
}

// Clients repeat a request whose reply is late. If a narrow link is the cause, a reply to each would jam it.
bool Router::waits_for_same_call(uint64_t id, const Call& call, const VmRecord& record) {
  const auto found = sent_on_.find(hash_of_number(call.submission));
  if (found == sent_on_.end() || found->second == id || call.submission.is_question) return false;
  Call& first = calls_.at(found->second);
  if (first.tried_on != record.id || first.sent_to != record.generation ||
      encode(first.submission) != encode(call.submission))
    return false;
  // That one may have been lost.
  if (first.repeats.insert(id).second)
    context_.send(record.holder, Remind{found->second, record.name, first.tries});
  return true;
}

// Only the VM can say whether a repeat has a right to the first one's reply. So it asks too, but only once
// that reply is at hand.
bool Router::waits_for_same_key(uint64_t id, const Call& call, const VmRecord& record) {
  if (!keeps_key(call.submission) || call.tries > 0 || !call.submission.reply_at_hand.empty()) return false;
  const auto found = sent_with_key_.find(hash_of_key(call.submission));
  if (found == sent_with_key_.end()) return false;
  Call& first = calls_.at(found->second);
  if (first.tried_on != record.id || first.sent_to != record.generation ||
      first.submission.idempotency->key != call.submission.idempotency->key ||
      !KeyTable::is_repeat(*first.submission.idempotency, *call.submission.idempotency))
    return false;
  // That one may have been lost.
  if (first.behind.insert(id).second)
    context_.send(record.holder, Remind{found->second, record.name, first.tries});
  return true;
}

void Router::end_with_its_vm(uint64_t id) {
  const auto found = calls_.find(id);
  if (found == calls_.end()) return;
  const Call& call = found->second;
  const std::string& name = call.submission.vm;
  if (!call.may_have_run()) return finish(id, fail(Errc::not_found, "there is no VM named {}", name));
  if (call.tries == 1 && context_.now() - call.sent_at < kAwaitDecline) return;
  finish(id, fail(Errc::unknown, "the VM {} was deleted, and may have run the request before that", name));
}

std::vector<uint64_t> Router::calls_for(const std::string& name) const {
  const auto found = waiting_.find(name);
  if (found == waiting_.end()) return {};
  return {found->second.calls.begin(), found->second.calls.end()};
}

void Router::reroute(const std::string& name) {
  for (const uint64_t id : calls_for(name)) route(id);
}

bool Router::is_awaited(Call& call, Time now) {
  if (now - call.awaited_at < kStillAwaited) return true;
  if (call.origin || (call.caller_has_left && call.caller_has_left())) return false;
  call.awaited_at = now;
  return true;
}

// A restart can wait for ever, so the attempts that their callers have given up must not wait with it.
void Router::expire_calls() {
  const Time now = context_.now();
  std::vector<std::pair<uint64_t, Error>> expired;
  for (auto& [name, waiting] : waiting_) {
    if (restarts_here(name)) waiting.restarting_at = now;
    for (const uint64_t id : waiting.calls) {
      Call& call = calls_.at(id);
      if (now - call.began <= timing::kSubmit) break;
      if (now - waiting.restarting_at <= timing::kSubmit && is_awaited(call, now)) continue;
      expired.emplace_back(
          id,
          Error{call.sent_to && !call.submission.is_question ? Errc::unknown : Errc::unavailable,
                fmt::format("no reply from VM {} in time{}", name,
                            !call.submission.is_question ? "; sending the same number again is safe" : ""),
                std::string(reason::kNoReplyInTime.name)});
    }
  }
  for (auto& [id, error] : expired) finish(id, tl::unexpected(std::move(error)));
}

void Router::tick() {
  const Time now = context_.now();
  expire_calls();
  const bool sweeps = now - swept_at_ >= timing::kRetry;
  if (sweeps) swept_at_ = now;
  std::erase_if(waiting_, [](const auto& waiting) { return waiting.second.calls.empty(); });
  for (auto& [name, waiting] : waiting_) {
    if (waiting.calls.empty() || now - calls_.at(*waiting.calls.begin()).began < timing::kTick ||
        local_primary_(name) != nullptr) {
      continue;
    }
    if (now - unheard_since(waiting) >= timing::kTick) look_for(name, waiting);
    if (sweeps) sweep(waiting);
  }
}

// While a VM works through a backlog, the calls that no later one has passed are only waiting for their turn.
// Reminders of them all would take the more of both hosts, the further behind they were.
void Router::sweep(const Waiting& waiting) {
  const Time now = context_.now();
  const bool replies = now - waiting.replied_at < kResend;
  std::vector<uint64_t> ids;
  for (const uint64_t id : waiting.calls) {
    // An old one must be known to be awaited by the time that it could expire.
    if (replies && id > waiting.last_replied && now - calls_.at(id).began < timing::kSubmit - kStillAwaited)
      break;
    ids.push_back(id);
  }
  for (const uint64_t id : ids) route(id);
}

// A reply shows where the VM's primary is, however long other calls have waited.
Time Router::unheard_since(const Waiting& waiting) const {
  return std::max(calls_.at(*waiting.calls.begin()).began, waiting.replied_at);
}

void Router::look_for(const std::string& name, Waiting& waiting) {
  const Time now = context_.now();
  const VmRecord* record = context_.directory.find(name);
  const bool known = record != nullptr && !record->goal.deleted;
  const Time waiting_since = unheard_since(waiting);
  // Each will also tell this host of the VM's next record.
  if (known && now - waiting.asked_at >= timing::kRetry) {
    waiting.asked_at = now;
    for (const HostId& host : record->hosts()) context_.send(host, Where{name, record->revision});
  }
  // Running VMs stay reachable while the lease store is down, or hangs, whatever this host last knew.
  if (now - waiting_since >= (known ? kAskStore : timing::kRetry) &&
      now - waiting.asked_all_at >= kAskStore) {
    waiting.asked_all_at = now;
    const Where where{name, record != nullptr ? record->revision : 0};
    for (const HostId& host : context_.ports.network.hosts()) context_.send(host, where);
  }
  if (now < waiting.next_read || (known && now - waiting_since < kAskStore)) return;
  waiting.next_read = now + kAskStore;
  context_.directory.read(name,
                          life_.guard([this, name, last_call = last_call_](const Result<VmRecord>& read) {
                            on_read(name, last_call, read);
                          }));
}

void Router::on_read(const std::string& name, uint64_t last_call, const Result<VmRecord>& record) {
  if (record ? !record->goal.deleted : record.error().code != Errc::not_found) return;
  // A call made after the read may be for a VM created since.
  waiting_[name].next_read = kLongAgo;
  for (const uint64_t id : calls_for(name)) id <= last_call ? end_with_its_vm(id) : route(id);
}

std::unordered_map<uint64_t, Router::Call>::node_type Router::remove(uint64_t id) {
  auto node = calls_.extract(id);
  if (!node) return node;
  const Call& call = node.mapped();
  Waiting& waiting = *call.waiting;
  waiting.calls.erase(id);
  const auto forget = [id](auto& sent, uint64_t key) {
    if (const auto found = sent.find(key); found != sent.end() && found->second == id) sent.erase(found);
  };
  if (call.origin) {
    origins_.erase(*call.origin);
  } else {
    forget(sent_on_, hash_of_number(call.submission));
    if (call.submission.idempotency) forget(sent_with_key_, hash_of_key(call.submission));
  }
  if (const auto own = waiting.by_owner.find(call.submission.owner); --own->second == 0)
    waiting.by_owner.erase(own);
  bytes_ -= call.submission.body.size() + kCallOverhead;
  return node;
}

void Router::finish(uint64_t id, Result<Answer> answer) {
  const auto removed = remove(id);
  if (!removed) return;
  const Call& call = removed.mapped();
  // A refusal speaks for one try, and another may have run or may yet.
  const bool was_repeated = !call.submission.is_question && call.tries > 1;
  if (!answer && was_repeated && answer.error().is(reason::kOnlyTry)) answer.error().reason.clear();
  if (!answer && was_repeated && answer.error().code != Errc::unknown && !is_final(answer.error().code)) {
    answer = fail(Errc::unknown, "{}; another try may have been taken, so send the same number again",
                  answer.error().message);
  }
  call.done(std::move(answer));
}

}  // namespace keel
