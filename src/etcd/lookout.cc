#include "etcd/lookout.h"

#include "etcd/etcd_txn.h"

namespace keel {
namespace {

// Only a new call replaces a connection that has died, on which the old one would wait for good.
constexpr Duration kLongestHeld = 1s;

}  // namespace

std::string read_through_leader() {
  etcd::TxnRequest request;
  request.add_success()->mutable_request_range()->set_key("/keel/");
  return request.SerializeAsString();
}

Lookout::Lookout(std::deque<GrpcChannel>& members, Serves serves)
    : members_(members), serves_(std::move(serves)), questions_(members.size()) {}

void Lookout::ask() {
  for (size_t member = 0; member < members_.size(); ++member) {
    const Question& question = questions_[member];
    if (!question.call || steady_now() - question.asked_at > kLongestHeld) ask(member, true);
  }
}

bool Lookout::answered_alone(size_t member) const {
  return !is_silent(member) && std::ranges::count(questions_, true, &Question::answered) == 1;
}

void Lookout::ask(size_t member, bool may_ask_again) {
  Question& question = questions_[member];
  if (question.call) members_[member].cancel(*question.call);
  const auto take = [this, &question, member, may_ask_again](const Result<std::string>& answer) {
    question.call.reset();
    etcd::TxnResponse response;
    question.answered = answer && response.ParseFromString(*answer);
    if (question.answered)
      return serves_(member, response.header().raft_term(), steady_now() - question.asked_at);
    // At an election's end a member fails the reads that it had passed to the old leader.
    if (!answer && answer.error().code == Errc::unknown && may_ask_again) ask(member, false);
  };
  question = {members_[member].call({"/etcdserverpb.KV/Txn", read_through_leader()}, take), steady_now()};
}

}  // namespace keel
