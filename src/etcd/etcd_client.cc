#include "etcd/etcd_client.h"

#include <algorithm>
#include <random>
#include "net/names.h"

namespace keel {
namespace {

// The first wait before another member is asked as well is twice what the last request took in all, within
// these limits. Each further wait is half as long again. A fleet would otherwise bury a store that is slow.
constexpr Duration kLeastPatience = 40ms;
constexpr Duration kMostPatience = 500ms;
constexpr Duration kOverdue = 25ms;  // Early enough to know which members answer before the second attempt.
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

std::string read_through_leader() {
  etcd::TxnRequest request;
  request.add_success()->mutable_request_range()->set_key("/keel/");
  return request.SerializeAsString();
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
      lookout_(
          executor, channels_,
          {std::bind_front(&EtcdClient::any_overdue, this), std::bind_front(&EtcdClient::on_leader, this)}) {
  preferred_ = std::random_device()() % channels_.size();  // Spreads a fleet over the members.
}

void EtcdClient::connect() {
  for (GrpcChannel& channel : channels_) channel.connect();
}

void EtcdClient::run(etcd::TxnRequest request, std::atomic<uint64_t>* sent,
                     Callback<etcd::TxnResponse> done) {
  const uint64_t id = ++last_id_;
  Pending& pending = pending_.try_emplace(id, executor_).first->second;
  pending.request = std::move(request);
  pending.sent = sent;
  pending.done = std::move(done);
  pending.patience = std::clamp(2 * last_took_, kLeastPatience, kMostPatience);
  pending.deadline.after(kDeadline, [this, id, &pending] {
    const Errc code = pending.unsent == pending.attempts.size() ? Errc::unavailable : Errc::unknown;
    finish(id, fail(code, "etcd is unavailable: {}", pending.problem));
  });
  if (channels_.size() > 1) pending.overdue.after(kOverdue, [this] { lookout_.start(preferred_); });
  attempt(id, preferred_);
}

bool EtcdClient::any_overdue() const {
  return !pending_.empty() && steady_now() - pending_.begin()->second.began >= kOverdue;
}

// What was passed to an earlier leader may be lost, and its member would not say so for seconds.
void EtcdClient::on_leader(size_t member, uint64_t term) {
  term_ = std::max(term_, term);
  for (const auto& [id, pending] : pending_) {
    if (pending.term != 0 && pending.term < term) attempt(id, member);
  }
}

// Members that answer and have not been asked come first. Then all take turns.
void EtcdClient::attempt_next(uint64_t id) {
  const Pending& pending = pending_.at(id);
  const auto can_wait = [&](size_t member) {
    return lookout_.is_silent(member) ||
           std::ranges::any_of(pending.attempts, [&](const auto& made) { return made.first == member; });
  };
  size_t member = pending.next_member;
  for (size_t skipped = 0; skipped < channels_.size() && can_wait(member); ++skipped)
    member = (member + 1) % channels_.size();
  attempt(id, member);
}

void EtcdClient::attempt(uint64_t id, size_t member) {
  Pending& pending = pending_.at(id);
  pending.next_member = (member + 1) % channels_.size();
  pending.term = term_;
  const auto call = channels_[member].call(
      {"/etcdserverpb.KV/Txn", pending.request.SerializeAsString(), kRequireLeader, pending.sent},
      [this, id, member](const Result<std::string>& answer) { answered(id, member, answer); });
  pending.attempts.emplace_back(member, call);
  pending.next_attempt.after(pending.patience, [this, id, &pending] {
    pending.patience += pending.patience / 2;
    attempt_next(id);
  });
}

void EtcdClient::answered(uint64_t id, size_t member, const Result<std::string>& answer) {
  Pending& pending = pending_.at(id);
  etcd::TxnResponse response;
  if (answer && response.ParseFromString(*answer) && matches(response, pending.request)) {
    preferred_ = member;
    term_ = response.header().raft_term();  // A restored store has an earlier one.
    return finish(id, std::move(response));
  }
  const Error error = answer ? Error{Errc::unknown, "its answer is malformed"} : answer.error();
  if (error.code != Errc::unavailable && error.code != Errc::unknown) {
    return finish(id, fail(error.code, "etcd refuses: {}", error.message));
  }
  pending.problem = error.message;
  if (error.code == Errc::unavailable) ++pending.unsent;
  // A member that is down costs no time, until all have been tried.
  if (error.code == Errc::unavailable && pending.attempts.size() < channels_.size())
    pending.next_attempt.after({}, [this, id] { attempt_next(id); });
}

void EtcdClient::finish(uint64_t id, Result<etcd::TxnResponse> result) {
  const auto done = std::move(pending_.at(id).done);
  last_took_ = steady_now() - pending_.at(id).began;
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
