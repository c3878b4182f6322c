#include "etcd/lookout.h"

#include "etcd/etcd_txn.h"

namespace keel {
namespace {

constexpr Duration kAskEvery = 20ms;
constexpr Duration kLongestPause = 500ms;
// A whole fleet asks at once, and must not hold up the votes. So it waits this many times an answer's time.
constexpr int kSparing = 4;

}  // namespace

Lookout::Lookout(const Executor& executor, std::deque<GrpcChannel>& members, Hooks hooks)
    : members_(members), hooks_(std::move(hooks)), questions_(members.size()), timer_(executor) {}

void Lookout::start(size_t first) {
  if (std::exchange(watching_, true)) return;
  turn_ = first;
  last_took_ = {};
  for (size_t member = 0; member < members_.size(); ++member) ask(member);
  timer_.after(kAskEvery, [this] { ask_in_turn(); });
}

// A new call also replaces a connection that has died, on which the old one would wait for good.
void Lookout::ask(size_t member) {
  if (questions_[member]) members_[member].cancel(*questions_[member]);
  const auto take = [this, member, asked_at = steady_now()](const Result<std::string>& answer) {
    questions_[member].reset();
    etcd::StatusResponse status;
    if (!answer || !status.ParseFromString(*answer)) return;
    last_took_ = steady_now() - asked_at;
    if (status.leader() == 0) return;
    if (status.leader() == status.header().member_id()) {
      watching_ = false;
      timer_.cancel();
    }
    hooks_.has_leader(member, status.raftterm());
  };
  questions_[member] = members_[member].call({"/etcdserverpb.Maintenance/Status"}, take);
}

void Lookout::ask_in_turn() {
  watching_ = hooks_.needed();
  if (!watching_) return;
  for (size_t tried = 0; tried < members_.size(); ++tried) {
    const size_t member = turn_++ % members_.size();
    if (is_silent(member)) continue;
    ask(member);
    break;
  }
  timer_.after(std::clamp(kSparing * last_took_, kAskEvery, kLongestPause), [this] { ask_in_turn(); });
}

}  // namespace keel
