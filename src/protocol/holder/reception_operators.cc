// What operators ask about a VM's clients and requests.
#include "protocol/calls/call_list.h"
#include "protocol/calls/vm_calls.h"
#include "protocol/devices/inbox_tables.h"
#include "protocol/devices/secrets.h"
#include "protocol/holder/reception.h"
#include "protocol/holder/unrecorded.h"
#include "protocol/program/http_guest.h"

namespace keel {

template <class T>
void Reception::after_reading(std::function<void()> reads, Callback<T> done,
                              std::type_identity_t<std::function<void(Callback<T>)>> action) {
  auto attempt = [this, reads = std::move(reads), done, action = std::move(action)] {
    if (!inbox_.attempt(reads)) return Inbox::Wait::pages;
    action(done);
    return Inbox::Wait::nothing;
  };
  if (attempt() == Inbox::Wait::nothing) return;
  lobby_.add(
      {std::move(attempt), [done = std::move(done)](const Error& error) { done(tl::unexpected(error)); }});
  ask_for_pages();
}

void Reception::tell_of_call(const Submission& question, const Callback<std::string>& done) {
  const auto tell = [this, question, done] {
    trace(question, [done](const Result<Fate>& fate) { done(fate.map(encode_at_callee)); });
  };
  if (!closes_number(question)) return tell();
  Submission request = question;
  request.is_question = false;
  const auto closed = [tell, done](const Result<std::string>& answer) {
    answer || answer.error().code == Errc::too_old ? tell() : done(answer);
  };
  submit(std::move(request), closed, nullptr);
}

void Reception::trace(const Submission& submission, Callback<Fate> done) {
  const auto reads = [this, submission] { inbox_.fate(submission); };
  after_reading(reads, std::move(done), [this, submission](Callback<Fate> answer) {
    Fate fate = inbox_.fate(submission);
    fate.doubt = doubt_about(fate, journal_.state(), tenure_.record());
    const Secrets secrets(journal_.state());
    if (fate.reply) fate.reply = secrets.hide(*fate.reply);
    fate.swaps = ties::swaps_of(journal_.state(), submission.client, submission.number,
                                Activity::owner_key(submission.client, submission.owner));
    for (TiedSwap& swap : fate.swaps) swap.key = secrets.hide(swap.key);
    output_.after_commit([answer = std::move(answer), fate = std::move(fate)] { answer(fate); });
  });
}

// It may miss.
std::vector<TracedRequest> Reception::requests_with(const std::string& key,
                                                    const std::vector<std::string>& hostnames) {
  using enum TracedRequest::State;
  std::vector<TracedRequest> all;
  const std::vector<OpenRequest> open = hostnames.empty() ? std::vector<OpenRequest>() : open_requests();
  for (const std::string& hostname : hostnames) {
    const Idempotency wanted{.key = fmt::format("{} {}", hostname, key)};
    // A repeat may be waiting to be given the reply that is kept.
    if (const std::optional<KeyTable::Kept> kept = inbox_.tables().keys().find(wanted)) {
      const auto status = static_cast<uint32_t>(http_guest::status_of(kept->reply.value_or("")));
      all.push_back({hostname, kept->reply ? replied : abandoned, "", status});
    } else if (const auto first = std::ranges::find(open, wanted.key, &OpenRequest::key);
               first != open.end()) {
      all.push_back({hostname, first->taken ? TracedRequest::State::taken : queued, first->request});
    }
  }
  const Secrets secrets(journal_.state());
  for (TracedRequest& request : all) request.request = secrets.hide(request.request);
  return all;
}

void Reception::trace_key(const std::string& key, const std::vector<std::string>& hostnames,
                          const std::function<std::vector<TracedCall>()>& find_calls,
                          Callback<KeyTrace> done) {
  const auto trace = std::make_shared<KeyTrace>();
  std::vector<std::string> all = inbox_.hostnames().all_hostnames();
  std::ranges::copy(hostnames, std::back_inserter(all));
  std::ranges::sort(all);
  all.erase(std::ranges::unique(all).begin(), all.end());
  const auto reads = [=, this] {
    *trace = {requests_with(key, all), find_calls(), gap_in_record(journal_.state(), tenure_.record())};
  };
  after_reading(reads, std::move(done), [this, trace](Callback<KeyTrace> answer) {
    output_.commit_change([answer = std::move(answer), trace] { answer(*trace); });
  });
}

void Reception::list_clients(const std::string& after, Callback<ClientPage> done) {
  const auto reads = [this, after] { std::ignore = inbox_.list_clients(after); };
  after_reading(reads, std::move(done), [this, after](Callback<ClientPage> answer) {
    output_.commit_change([answer = std::move(answer), page = inbox_.list_clients(after)] { answer(page); });
  });
}

void Reception::assign_client(const std::string& client, const std::string& owner, Callback<> done) {
  // The import's end replaces the table of clients.
  if (journal_.state().import.open) return done(fail(Errc::conflict, "{}", hooks_.why_closed()));
  const auto reads = [this, client] { inbox_.prepare_change(client); };
  after_reading(reads, std::move(done), [this, client, owner](Callback<> answer) {
    output_.commit_change(inbox_.assign_client(client, owner), std::move(answer));
  });
}

void Reception::forget_client(const std::string& client, Callback<> done) {
  const auto reads = [this, client] { inbox_.prepare_change(client); };
  after_reading(reads, std::move(done), [this, client](Callback<> answer) {
    Result<> removed = inbox_.remove_client(client);
    if (removed) ties::forget(journal_, client);
    output_.commit_change(std::move(removed), std::move(answer));
  });
}

void Reception::settle_old_names(Callback<> done) {
  if (journal_.state().import.open) return done(fail(Errc::conflict, "{}", hooks_.why_closed()));
  output_.commit_change(inbox_.settle_old_names(), std::move(done));
}

std::vector<OpenRequest> Reception::unadmitted_requests() const {
  std::vector<OpenRequest> list;
  for (const auto& each : lobby_.keyed()) {
    if (inbox_.tables().keys().ticket_of(each->idempotency->key)) continue;
    list.push_back({each->client, each->number, each->owner, false, each->idempotency->held_for,
                    http_guest::method_and_path(each->body), each->idempotency->key});
  }
  return list;
}

std::vector<OpenRequest> Reception::open_requests() const {
  std::vector<OpenRequest> list = inbox_.list_open();
  std::ranges::move(unadmitted_requests(), std::back_inserter(list));
  return list;
}

void Reception::list_requests(Callback<std::vector<OpenRequest>> done) {
  const auto reads = [this] { inbox_.recall_owners(); };
  after_reading(reads, std::move(done), [this](Callback<std::vector<OpenRequest>> answer) {
    std::vector<OpenRequest> list = open_requests();
    const Secrets secrets(journal_.state());
    for (OpenRequest& each : list) {
      for (std::string* text : {&each.request, &each.key}) *text = secrets.hide(*text);
    }
    output_.after_commit([answer = std::move(answer), list = std::move(list)] { answer(list); });
  });
}

// A running guest could take a request, and pay it, just after its client was told that it had ended.
void Reception::abandon_requests(const RequestFilter& filter, Callback<size_t> done) {
  const auto reads = [this] { inbox_.recall_owners(); };
  after_reading(reads, std::move(done), [this, filter](Callback<size_t> answer) {
    std::vector<uint64_t> tickets = inbox_.tickets_of(filter);
    const auto matches = [&](const auto& each) {
      return filter.matches(each.client, each.number, each.owner);
    };
    const size_t unadmitted = std::ranges::count_if(unadmitted_requests(), matches);
    // A repeat that waits for one of the requests would run in its place.
    lobby_.refuse_keyed(
        [&](const Submission& each) {
          const auto first = inbox_.tables().keys().ticket_of(each.idempotency->key);
          return first ? std::ranges::count(tickets, *first) > 0 : matches(each);
        },
        {Errc::abandoned, "an operator ended this request"});
    if (tickets.empty())
      return output_.after_commit([answer = std::move(answer), unadmitted] { answer(unadmitted); });
    abandonments_.push_back(
        {std::move(tickets), [answer = std::move(answer), unadmitted](const Result<size_t>& ended) {
           answer(ended.map([&](size_t count) { return count + unadmitted; }));
         }});
  });
  tenure_.wake();
}

void Reception::settle_abandonments() {
  for (Abandonment& each : std::exchange(abandonments_, {})) {
    const size_t count = inbox_.abandon(each.tickets);
    tenure_.activity.abandoned(each.tickets);
    output_.commit_change([done = std::move(each.done), count] { done(count); });
  }
}

}  // namespace keel
