#include "etcd/lookout.h"

#include "etcd/etcd_txn.h"

namespace keel {
namespace {

// Only a new call replaces a connection that has died, on which the old one would wait for good.
constexpr Duration kLongestHeld = 1s;
// How a member that has a new leader fails the reads that it had passed to the old one. etcd's own clients
// know its errors by their text too.
constexpr std::string_view kLeaderChanged = "etcdserver: leader changed";

}  // namespace

std::string read_through_leader() {
  etcd::TxnRequest request;
  request.add_success()->mutable_request_range()->set_key("/keel/");
  return request.SerializeAsString();
}

Lookout::Lookout(std::deque<GrpcChannel>& members, Serves serves)
    : members_(members), serves_(std::move(serves)), questions_(members.size()) {}

void Lookout::ask(uint64_t known_term) {
  for (size_t member = 0; member < members_.size(); ++member) {
    const Question& question = questions_[member];
    if (!question.call || steady_now() - question.asked_at > kLongestHeld) ask_member(member, known_term);
  }
}

bool Lookout::answered_alone(size_t member) const {
  return !is_silent(member) && std::ranges::count(questions_, true, &Question::answered) == 1;
}

void Lookout::ask_member(size_t member, uint64_t known_term) {
  Question& question = questions_[member];
  if (question.call) members_[member].cancel(*question.call);
  const auto take = [this, &question, member, known_term](const Result<std::string>& answer) {
    question.call.reset();
    etcd::TxnResponse response;
    const bool elected = !answer && answer.error().message == kLeaderChanged;
    question.answered = elected || (answer && response.ParseFromString(*answer));
    if (!question.answered) return;
    serves_(member, elected ? known_term + 1 : response.header().raft_term(),
            steady_now() - question.asked_at);
  };
  question = {members_[member].call({"/etcdserverpb.KV/Txn", read_through_leader()}, take), steady_now()};
}

}  // namespace keel
