#include "etcd/etcd_client.h"

#include <algorithm>
#include <random>
#include "net/names.h"

namespace keel {
namespace {

// A request is overdue after twice what the slowest recent one took, within these limits.
constexpr Duration kLeastPatience = 40ms;
constexpr Duration kMostPatience = 500ms;
constexpr Duration kLeastHeadStart = 10ms;
// A member that serves may still have lost a request on the way to its leader.
constexpr Duration kRepeatAnyway = 500ms;
constexpr Duration kDeadline = 2s;
constexpr Duration kStatusDeadline = 400ms;

// Makes a member that knows of no leader refuse at once, where it would hold the request.
constexpr std::pair<std::string_view, std::string_view> kRequireLeader{"hasleader", "true"};

bool matches(const etcd::TxnResponse& response, const etcd::TxnRequest& request) {
  return std::ranges::equal(response.responses(),
                            response.succeeded() ? request.success() : request.failure(),
                            [](const etcd::ResponseOp& answer, const etcd::RequestOp& asked) {
                              return matches(answer.response_txn(), asked.request_txn());
                            });
}

// Gives the member's revision, or 0 if it has no leader to compare it by.
int64_t describe(EtcdMember& member, const Result<std::string>& answer) {
  etcd::StatusResponse status;
  member.answers = answer && status.ParseFromString(*answer);
  member.leader = status.leader() != 0 && status.leader() == status.header().member_id();
  member.problem = answer ? fmt::format("{}", fmt::join(status.errors(), "; ")) : answer.error().message;
  member.alarmed = member.answers && member.problem.find("alarm:") != std::string::npos;
  return status.leader() != 0 ? status.header().revision() : 0;
}

std::deque<GrpcChannel> channels_to(const Executor& executor, const Tls& tls, const EtcdOptions& options) {
  KEEL_ASSERT(!options.members.empty());
  std::deque<GrpcChannel> channels;
  for (const Address& member : options.members) {
    channels.emplace_back(executor, tls, member, options.source);
    if (!is_private_socket(member)) NameLookup::prepare(member.host);
  }
  return channels;
}

}  // namespace

EtcdClient::EtcdClient(const Executor& executor, const Tls& tls, const EtcdOptions& options)
    : executor_(executor),
      channels_(channels_to(executor, tls, options)),
      lookout_(channels_, std::bind_front(&EtcdClient::on_serving, this)) {
  preferred_ = std::random_device()() % channels_.size();  // Spreads a fleet over the members.
}

void EtcdClient::connect() {
  for (GrpcChannel& channel : channels_) channel.connect();
}

void EtcdClient::run(etcd::TxnRequest request, std::atomic<uint64_t>* sent, Callback<etcd::TxnResponse> done,
                     TopUp top_up) {
  const uint64_t id = ++last_id_;
  Pending& pending = pending_.try_emplace(id, executor_).first->second;
  pending.request = std::move(request);
  pending.sent = sent;
  pending.done = std::move(done);
  pending.top_up = std::move(top_up);
  pending.deadline.after(kDeadline, [this, id, &pending] {
    const Errc code = pending.unsent == pending.attempts.size() ? Errc::unavailable : Errc::unknown;
    finish(id, fail(code, "etcd is unavailable: {}", pending.problem));
  });
  attempt(id, preferred_);
  pending.patience = std::clamp(2 * slowest_, kLeastPatience, kMostPatience);
  review_later(id);
}

void EtcdClient::review_later(uint64_t id) {
  Pending& pending = pending_.at(id);
  pending.next_review.after(pending.patience, [this, id, &pending] {
    pending.overdue = true;
    if (steady_now() - pending.latest.made_at >= kRepeatAnyway) attempt_next(id);
    lookout_.ask(term_);
    pending.patience = std::min(2 * pending.patience, kMostPatience);
    review_later(id);
  });
}

void EtcdClient::on_serving(size_t member, uint64_t term, Duration took) {
  term_ = std::max(term_, term);
  // Where the members are far apart the leader answers first, and going through another costs a round trip
  // more.
  if (took > kLeastPatience && lookout_.answered_alone(member)) preferred_ = member;
  for (auto& [id, pending] : pending_) {
    if (!pending.done) continue;  // It asks for the members' status.
    // What was passed to an earlier leader may be lost, and its member would not say so for seconds.
    if (pending.latest.term < term || (pending.overdue && pending.latest.failed)) {
      repeat(id, member);
      continue;
    }
    if (!pending.overdue) continue;
    // The member that has the request gets as long again to show that it serves too.
    pending.next_attempt.after(kLeastHeadStart + took, [this, id, member, at = pending.latest.member] {
      if (at != member && lookout_.is_silent(at) && !lookout_.is_silent(member)) repeat(id, member);
    });
  }
}

void EtcdClient::repeat(uint64_t id, size_t member) {
  Pending& pending = pending_.at(id);
  const int before = pending.request.success_size();
  if (pending.top_up && steady_now() - pending.began < kDeadline / 2)
    pending.sent = pending.top_up(pending.request);
  // Their answers would lack the new operations.
  if (pending.request.success_size() != before) {
    for (const auto& [asked, call] : pending.attempts) channels_[asked].cancel(call);
  }
  attempt(id, member);
  // The whole fleet repeats its requests now, and more questions would only delay their answers.
  review_later(id);
}

void EtcdClient::attempt_next(uint64_t id) {
  attempt(id, (pending_.at(id).latest.member + 1) % channels_.size());
}

void EtcdClient::attempt(uint64_t id, size_t member) {
  Pending& pending = pending_.at(id);
  pending.next_attempt.cancel();
  pending.latest = {member, steady_now(), term_};
  const auto call = channels_[member].call(
      {"/etcdserverpb.KV/Txn", pending.request.SerializeAsString(), kRequireLeader, pending.sent},
      std::bind_front(&EtcdClient::answered, this, id, pending.attempts.size()));
  pending.attempts.emplace_back(member, call);
}

void EtcdClient::answered(uint64_t id, size_t attempt, const Result<std::string>& answer) {
  Pending& pending = pending_.at(id);
  etcd::TxnResponse response;
  if (answer && response.ParseFromString(*answer) && matches(response, pending.request)) {
    // The preferred member may have changed since the first attempt.
    if (attempt > 0) preferred_ = pending.attempts[attempt].first;
    term_ = response.header().raft_term();  // A restored store has an earlier one.
    return finish(id, std::move(response));
  }
  const Error error = answer ? Error{Errc::unknown, "its answer is malformed"} : answer.error();
  if (error.code != Errc::unavailable && error.code != Errc::unknown) {
    return finish(id, fail(error.code, "etcd refuses: {}", error.message));
  }
  pending.problem = error.message;
  if (error.code == Errc::unavailable) ++pending.unsent;
  if (attempt + 1 < pending.attempts.size()) return;
  pending.latest.failed = true;
  // A member that is down or has no leader costs no time, until all have been tried.
  if (pending.attempts.size() >= channels_.size()) return;
  if (error.code == Errc::unavailable) return attempt_next(id);
  pending.overdue = true;
  lookout_.ask(term_);
}

void EtcdClient::finish(uint64_t id, Result<etcd::TxnResponse> result) {
  const auto done = std::move(pending_.at(id).done);
  slowest_ = std::clamp(steady_now() - pending_.at(id).began, slowest_ / 2, kMostPatience);
  forget(id);
  done(std::move(result));
}

void EtcdClient::forget(uint64_t id) {
  for (const auto& [member, call] : pending_.at(id).attempts) channels_[member].cancel(call);
  pending_.erase(id);
}

void EtcdClient::members(std::function<void(std::vector<EtcdMember>)> done) {
  const uint64_t id = ++last_id_;
  Pending& pending = pending_.try_emplace(id, executor_).first->second;
  const auto found = std::make_shared<std::vector<EtcdMember>>();
  const auto waiting = std::make_shared<size_t>(channels_.size());
  const auto report = [this, id, found, done = std::move(done)] {
    forget(id);
    done(*found);
  };
  // A member that seems behind may only be late. But a read waits until it has applied all that was
  // committed, so if it is behind even then, it has made something else of the same log.
  const auto revisions = std::make_shared<std::vector<int64_t>>(channels_.size());
  const auto compare = [=, this, &pending] {
    const int64_t newest = std::ranges::max(*revisions);
    for (size_t member = 0; member < channels_.size(); ++member) {
      if (revisions->at(member) == 0 || revisions->at(member) == newest) continue;
      const auto take = [=](const Result<std::string>& answer) {
        etcd::TxnResponse read;
        if (answer && read.ParseFromString(*answer) && read.header().revision() < newest) {
          found->at(member).problem = fmt::format(
              "its data differs from another member's: revision {} against {}. Restore the lease store",
              read.header().revision(), newest);
        }
        if (--*waiting == 0) report();
      };
      ++*waiting;
      pending.attempts.emplace_back(
          member,
          channels_[member].call({"/etcdserverpb.KV/Txn", read_through_leader(), kRequireLeader}, take));
    }
    if (*waiting == 0) report();
  };
  for (size_t member = 0; member < channels_.size(); ++member) {
    found->push_back({.address = channels_[member].address(), .problem = "it does not answer"});
    const auto take = [=](const Result<std::string>& answer) {
      revisions->at(member) = describe(found->at(member), answer);
      if (--*waiting == 0) compare();
    };
    pending.attempts.emplace_back(member, channels_[member].call({"/etcdserverpb.Maintenance/Status"}, take));
  }
  pending.deadline.after(kStatusDeadline, report);
}

}  // namespace keel
