#include "protocol/devices/inbox.h"

#include "protocol/limits.h"

namespace keel {
namespace {

// A client that gave up leaves its waiter behind, so the oldest make way.
constexpr size_t kWaitersPerRequest = 16;
constexpr int kTicketBits = 40;  // For each generation.

}  // namespace

// No ticket is ever used twice, so a guest's second reply to a request cannot answer a later one.
Inbox::Inbox(Journal& journal, Generation generation, AfterCommit after_commit)
    : journal_(journal),
      after_commit_(std::move(after_commit)),
      last_ticket_(generation.value << kTicketBits) {
  recall_open();
}

void Inbox::recall_open() {
  for (const auto& [ticket, taken] : journal_.state().open) open_[taken.key] = {taken.digest, true};
}

std::optional<GuestRequest> Inbox::submit(Submission submission, Callback<std::string> done,
                                          const std::string& closed) {
  const RequestKey key{submission.client, submission.number};
  const uint64_t digest = hash64(submission.body);
  if (auto known = verdict(key, digest)) {
    answer(std::move(done), std::move(*known));
    return std::nullopt;
  }
  if (const auto request = open_.find(key); request != open_.end()) {
    wait(request->second, {digest, std::move(done)});
    return std::nullopt;
  }
  if (const auto room = closed.empty() ? check_room(submission) : fail(Errc::unavailable, "{}", closed);
      !room) {
    done(pass_on(room));
    return std::nullopt;
  }
  queued_bytes_ += submission.body.size();
  wait(open_[key] = {digest}, {digest, std::move(done)});
  return GuestRequest{++last_ticket_, std::move(submission.client), submission.number,
                      std::move(submission.body)};
}

std::optional<Result<std::string>> Inbox::verdict(const RequestKey& key, uint64_t digest) const {
  const auto reused = [&] {
    return fail(Errc::conflict, "client {} has used number {} for another request", key.client, key.number);
  };
  if (const auto request = open_.find(key); request != open_.end()) {
    if (request->second.taken && request->second.digest != digest) return reused();
    return std::nullopt;
  }
  const Replies& replies = journal_.state().replies;
  if (const auto reply = replies.find(key)) {
    if (reply->digest != digest) return reused();
    if (reply->text) return std::string(*reply->text);
    return fail(Errc::conflict, "the guest took this request and ended without replying");
  }
  const Replies::Client* client = replies.client(key.client);
  if (client == nullptr || client->floor < key.number) return std::nullopt;
  return fail(Errc::too_old, "number {} is too old to remember: client {} must use numbers above {}",
              key.number, key.client, *client->floor);
}

Result<> Inbox::check_room(const Submission& submission) const {
  if (open_requests() >= limits::kOpenRequests ||
      queued_bytes_ + submission.body.size() > limits::kQueuedRequestBytes) {
    return fail(Errc::busy, "the inbox is full");
  }
  const Replies& replies = journal_.state().replies;
  if (replies.client_count() >= limits::kClients && replies.client(submission.client) == nullptr) {
    return fail(Errc::too_large, "the VM already remembers {} clients; remove one first", limits::kClients);
  }
  return {};
}

void Inbox::wait(Open& request, Waiter waiter) {
  std::vector<Waiter>& waiters = request.waiters;
  waiters.push_back(std::move(waiter));
  if (waiters.size() <= kWaitersPerRequest) return;
  const Waiter oldest = std::move(waiters.front());
  waiters.erase(waiters.begin());
  oldest.done(fail(Errc::unknown, "later tries of this request are waiting in its place"));
}

void Inbox::answer(Callback<std::string> done, Result<std::string> result) {
  after_commit_([done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
}

void Inbox::answer_waiters(const RequestKey& key, std::vector<Waiter>& waiters) {
  std::erase_if(waiters, [&](Waiter& waiter) {
    auto known = verdict(key, waiter.digest);
    if (known) answer(std::move(waiter.done), std::move(*known));
    return known.has_value();
  });
}

void Inbox::taken(const GuestRequest& request) {
  const RequestKey key{request.client, request.number};
  Open& open = open_.at(key);
  open.taken = true;
  queued_bytes_ -= request.body.size();
  journal_.record(device::Taken{request.ticket, key, open.digest});
  answer_waiters(key, open.waiters);
}

void Inbox::replied(uint64_t ticket, std::optional<std::string> reply) {
  auto closed = open_.extract(journal_.state().open.at(ticket).key);
  journal_.record(device::Replied{ticket, std::move(reply)});
  answer_waiters(closed.key(), closed.mapped().waiters);
}

void Inbox::abandon_open() {
  const auto& open = journal_.state().open;
  while (!open.empty()) replied(open.begin()->first, std::nullopt);
}

Result<> Inbox::remove_client(const std::string& client) {
  if (const auto open = open_.lower_bound({client, 0}); open != open_.end() && open->first.client == client) {
    return fail(Errc::conflict, "client {} still has requests open", client);
  }
  if (journal_.state().replies.client(client) == nullptr)
    return fail(Errc::not_found, "the VM has no client named {}", client);
  journal_.record(device::ClientRemoved{client});
  return {};
}

}  // namespace keel
