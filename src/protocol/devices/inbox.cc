#include "protocol/devices/inbox.h"

#include <algorithm>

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
      last_ticket_(generation.value << kTicketBits) {}

std::optional<GuestRequest> Inbox::submit(Submission submission, Callback<std::string> done,
                                          const std::string& closed) {
  const RequestKey key{submission.client, submission.number};
  const uint64_t digest = hash64(submission.body);
  if (auto known = verdict(key, digest)) {
    answer(std::move(done), std::move(*known));
    return std::nullopt;
  }
  if (queued_.contains(key) || journal_.state().find(key) != nullptr) {
    wait(key, {digest, std::move(done)});
    return std::nullopt;
  }
  if (const auto room = closed.empty() ? check_room(submission) : fail(Errc::unavailable, "{}", closed);
      !room) {
    done(pass_on(room));
    return std::nullopt;
  }
  queued_[key] = digest;
  queued_bytes_ += submission.body.size();
  wait(key, {digest, std::move(done)});
  return GuestRequest{++last_ticket_, std::move(submission.client), submission.number,
                      std::move(submission.body)};
}

std::optional<Result<std::string>> Inbox::verdict(const RequestKey& key, uint64_t digest) const {
  const DeviceState& state = journal_.state();
  if (const DeviceState::Seen* seen = state.find(key)) {
    if (seen->digest != digest) {
      return fail(Errc::conflict, "client {} has used number {} for another request", key.client, key.number);
    }
    if (!seen->closed) return std::nullopt;
    if (seen->reply) return *seen->reply;
    return fail(Errc::conflict, "the guest took this request and ended without replying");
  }
  const auto client = state.clients.find(key.client);
  if (client == state.clients.end() || client->second.floor < key.number || queued_.contains(key))
    return std::nullopt;
  return fail(Errc::too_old, "number {} is too old to remember: client {} must use numbers above {}",
              key.number, key.client, *client->second.floor);
}

Result<> Inbox::check_room(const Submission& submission) const {
  if (open_requests() >= limits::kOpenRequests ||
      queued_bytes_ + submission.body.size() > limits::kQueuedRequestBytes) {
    return fail(Errc::busy, "the inbox is full");
  }
  const auto& clients = journal_.state().clients;
  if (clients.size() >= limits::kClients && !clients.contains(submission.client)) {
    return fail(Errc::too_large, "the VM already remembers {} clients; remove one first", limits::kClients);
  }
  return {};
}

void Inbox::wait(const RequestKey& key, Waiter waiter) {
  std::vector<Waiter>& waiters = waiters_[key];
  waiters.push_back(std::move(waiter));
  if (waiters.size() <= kWaitersPerRequest) return;
  const Waiter oldest = std::move(waiters.front());
  waiters.erase(waiters.begin());
  oldest.done(fail(Errc::unknown, "later tries of this request are waiting in its place"));
}

void Inbox::answer(Callback<std::string> done, Result<std::string> result) {
  after_commit_([done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
}

void Inbox::answer_waiters(const RequestKey& key) {
  auto waiting = waiters_.extract(key);
  if (!waiting) return;
  for (Waiter& waiter : waiting.mapped()) {
    if (auto known = verdict(key, waiter.digest)) {
      answer(std::move(waiter.done), std::move(*known));
    } else {
      waiters_[key].push_back(std::move(waiter));
    }
  }
}

void Inbox::taken(const GuestRequest& request) {
  const RequestKey key{request.client, request.number};
  journal_.record(device::Taken{request.ticket, key, queued_.extract(key).mapped()});
  queued_bytes_ -= request.body.size();
  if (const auto waiting = waiters_.find(key); waiting != waiters_.end() && waiting->second.size() > 1) {
    answer_waiters(key);
  }
}

void Inbox::replied(uint64_t ticket, std::optional<std::string> reply) {
  const RequestKey key = journal_.state().open.at(ticket);
  journal_.record(device::Replied{ticket, std::move(reply)});
  answer_waiters(key);
}

void Inbox::abandon_open() {
  const auto& open = journal_.state().open;
  while (!open.empty()) replied(open.begin()->first, std::nullopt);
}

Result<> Inbox::remove_client(const std::string& client) {
  const DeviceState& state = journal_.state();
  if (!state.clients.contains(client)) return fail(Errc::not_found, "the VM has no client named {}", client);
  const auto queued = queued_.lower_bound({client, 0});
  const auto is_theirs = [&](const auto& request) { return request.second.client == client; };
  if ((queued != queued_.end() && queued->first.client == client) ||
      std::ranges::any_of(state.open, is_theirs)) {
    return fail(Errc::conflict, "client {} still has requests open", client);
  }
  journal_.record(device::ClientRemoved{client});
  return {};
}

}  // namespace keel
