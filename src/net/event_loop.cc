#include "net/event_loop.h"

#include <poll.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/container/small_vector.hpp>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "net/reactor.h"
#include "net/timer.h"

namespace keel {
namespace {

namespace asio = boost::asio;
// What any_io_executor has already made of a handler.
using Task = asio::detail::executor_function;

// The leader sends a loop back after one short spell above the first share of its time. A loop joins it
// after a long spell in which the two together stayed under the second.
constexpr Duration kLeadersSpell = 20ms;
constexpr Duration kMembersSpell = 250ms;
constexpr double kTooBusy = 0.75;
constexpr double kHasTime = 0.6;

// Enough to take a message through every loop and back. Then the sockets need a look.
constexpr int kRounds = 4;

// About what it costs to sleep and be woken, so polling for this long costs little more.
constexpr Duration kUsualPoll = 100us;
// No idle spell counts for more than this many polls, so that about fifty quick events outweigh any past.
constexpr int kPollsInLongIdle = 16;
// A yield this long means that others need the processor. A sleeper would have got it back sooner.
constexpr Duration kContended = 1ms;

// The loop whose handler this thread is running.
const EventLoop::State*& inside() {
  thread_local const EventLoop::State* loop = nullptr;
  return loop;
}

// Measures the share of its time in which a thread has work, whether or not it has a processor for it.
class Spell {
 public:
  void rested(Duration idle) { idle_ += idle; }

  // Once it has lasted for `length`: gives the share, and begins the next.
  std::optional<double> end(Duration length) {
    const Duration lasted = steady_now() - began_;
    if (lasted < length) return std::nullopt;
    return 1 - to_ms(std::exchange(*this, {}).idle_) / to_ms(lasted);
  }

 private:
  Time began_ = steady_now();
  Duration idle_{};
};

struct Team {
  std::mutex mutex;
  EventLoop::State* leader = nullptr;
  double load = 0;  // The leader's, of late.
};

Team& team() {
  static Team only;
  return only;
}

}  // namespace

class EventLoop::State {
 public:
  explicit State(Works works) : works_(works) {}

  // What a task or a handler owns may post as it is destroyed, and may need the context's services.
  ~State() {
    running_.clear();
    reactor_.shutdown();
    while (!tasks_.empty()) std::exchange(tasks_, std::vector<Task>()).clear();
  }

  asio::io_context& context() { return reactor_; }
  void poll_for(Duration longest) { poll_ = longest; }

  void run() {
    const bool leads = works_ == Works::as_leader && take_lead();
    Spell spell;
    while (!stopped_) {
      work();
      wait(spell);
      if (leads) {
        send_back([](const State* loop) { return loop->stopped_.load(); });
        if (const auto load = spell.end(kLeadersSpell)) review(*load);
      } else if (works_ == Works::in_team) {
        if (const auto load = spell.end(kMembersSpell); load && stay_with_leader(*load)) spell = {};
      }
    }
    if (leads) resign();
  }

  void stop() {
    stopped_ = true;
    wake();
  }

  void post(Task task) {
    std::unique_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    if (tasks_.size() > 1) return;
    has_tasks_ = true;
    lock.unlock();
    wake();
  }

  void call(const std::function<void()>& function) {
    enter([&] {
      run_tasks();
      function();
    });
    post(Task([] {}, std::allocator<void>()));  // So that `work` looks for what they have ended.
  }

 private:
  enum class Sleep : uint8_t { none, in_reactor, on_descriptor };

  bool has_work() const {
    return std::ranges::any_of(served_, [](const State* loop) { return loop->has_tasks_ || loop->stopped_; });
  }

  void work() {
    for (int round = 0; round < kRounds && has_work(); ++round) {
      // NOLINTNEXTLINE(modernize-loop-convert): a task may add to it.
      for (size_t index = 0; index < served_.size(); ++index) served_[index]->take_turn();
    }
    // An operation that ended at once, or was cancelled, does not show on the reactor's descriptor.
    for (State* loop : served_) {
      if (std::exchange(loop->has_run_, false)) loop->reactor_.poll();
    }
  }

  void take_turn() {
    if (!has_tasks_) return;
    const Time began = steady_now();
    enter([this] { run_tasks(); });
    busy_ += steady_now() - began;
    has_run_ = true;
  }

  template <class Function>
  void enter(const Function& function) {
    // A busy thread would take a plain mutex again before one that waits for it had woken.
    std::unique_lock next(next_turn_);
    const std::lock_guard turn(turn_);
    next.unlock();
    const State* const outer = std::exchange(inside(), this);
    function();
    inside() = outer;
  }

  // Those that they post wait for another round.
  void run_tasks() {
    std::unique_lock lock(mutex_);
    if (stopped_) return;
    running_.swap(tasks_);
    has_tasks_ = false;
    lock.unlock();
    for (Task& task : running_) {
      if (stopped_) return;
      task();
    }
    running_.clear();
  }

  // Until there may be work.
  void wait(Spell& spell) {
    if (has_work()) {
      if (served_.size() > 1) look(0);
      return;
    }
    const Time from = steady_now();
    bool contended = false;
    Time now = from;
    while (2 * usual_idle_ < poll_ && now - from < poll_ && !contended && !has_work()) {
      std::this_thread::yield();
      look(0);
      const Time before = std::exchange(now, steady_now());
      contended = now - before > kContended;
    }
    sleep();
    const Duration idle = steady_now() - from;
    spell.rested(idle);
    const Duration long_idle = kPollsInLongIdle * poll_;
    usual_idle_ += (std::min(idle, long_idle) - usual_idle_) / 16;
    if (contended) usual_idle_ = long_idle;
  }

  void sleep() {
    const Sleep how = served_.size() == 1 ? Sleep::in_reactor : Sleep::on_descriptor;
    for (State* loop : served_) loop->sleep_ = how;
    if (!has_work()) how == Sleep::in_reactor ? void(reactor_.run_one()) : look(-1);
    for (State* loop : served_) loop->sleep_ = Sleep::none;
  }

  // Makes tasks of what has happened to sockets and timers.
  void look(int timeout_ms) {
    boost::container::small_vector<pollfd, 8> watched;
    for (const State* loop : served_)
      watched.push_back({.fd = loop->reactor_.descriptor(), .events = POLLIN});
    ::poll(watched.data(), watched.size(), timeout_ms);
    for (size_t index = 0; index < watched.size(); ++index) {
      if (watched[index].revents != 0) served_[index]->reactor_.poll();
    }
  }

  void wake() {
    if (sleep_ == Sleep::none || reactor_.get_executor().running_in_this_thread()) return;
    const Sleep was = sleep_.exchange(Sleep::none);
    if (was == Sleep::in_reactor) asio::post(reactor_.get_executor(), [] {});
    if (was == Sleep::on_descriptor) reactor_.interrupt();
  }

  bool take_lead() {
    const std::lock_guard lock(team().mutex);
    if (team().leader != nullptr) return false;
    team().leader = this;
    team().load = 0;
    return true;
  }

  // If the leader has time for this loop, returns true when it has no more.
  bool stay_with_leader(double own_load) {
    std::unique_lock lock(team().mutex);
    State* const leader = team().leader;
    if (leader == nullptr || team().load + own_load > kHasTime) return false;
    team().load += own_load;
    leader->members_.push_back(this);
    with_leader_ = true;
    busy_ = {};
    leader->post(Task([leader, this] { leader->served_.push_back(this); }, std::allocator<void>()));
    sent_back_.wait(lock, [this] { return !with_leader_; });
    return true;
  }

  void review(double load) {
    const auto busiest = std::max_element(served_.begin() + 1, served_.end(),
                                          [](const State* a, const State* b) { return a->busy_ < b->busy_; });
    const State* const leaves = load > kTooBusy && busiest != served_.end() ? *busiest : nullptr;
    for (State* loop : served_) loop->busy_ = {};
    send_back([leaves](const State* loop) { return loop == leaves; });
    const std::lock_guard lock(team().mutex);
    team().load += (load - team().load) / 8;
  }

  template <class Predicate>
  void send_back(Predicate should_leave) {
    const auto leaves = std::find_if(served_.begin() + 1, served_.end(), should_leave);
    if (leaves == served_.end()) return;
    const std::lock_guard lock(team().mutex);
    release(*leaves);
    served_.erase(leaves);
  }

  void resign() {
    const std::lock_guard lock(team().mutex);
    team().leader = nullptr;
    while (!members_.empty()) release(members_.back());
    served_ = {this};
  }

  void release(State* member) {
    std::erase(members_, member);
    member->with_leader_ = false;
    member->sent_back_.notify_one();
  }

  const Works works_;
  Reactor reactor_;
  std::atomic<bool> stopped_ = false;
  std::atomic<Sleep> sleep_ = Sleep::none;  // Of the thread that serves it.

  std::mutex mutex_;
  std::vector<Task> tasks_;
  std::atomic<bool> has_tasks_ = false;

  std::mutex next_turn_;
  std::mutex turn_;  // Held by the thread that is running a handler.
  std::vector<Task> running_;

  // For the thread that serves it.
  Duration busy_{};  // In the leader's present spell.
  bool has_run_ = false;

  // For its own thread.
  std::vector<State*> served_{this};
  Duration poll_ = kUsualPoll;
  Duration usual_idle_ = kPollsInLongIdle * poll_;

  // Under the team's mutex.
  std::vector<State*> members_;  // Of a leader: those that it serves, or is about to.
  bool with_leader_ = false;
  std::condition_variable sent_back_;
};

namespace {

// As much of Asio's executor concept as any_io_executor needs.
struct LoopExecutor {
  EventLoop::State* loop;
  bool may_run_now = true;

  bool operator==(const LoopExecutor&) const = default;

  asio::execution_context& query(asio::execution::context_t) const noexcept { return loop->context(); }
  LoopExecutor require(asio::execution::blocking_t::never_t) const { return {loop, false}; }

  void execute(Task task) const { may_run_now&& inside() == loop ? task() : loop->post(std::move(task)); }
  template <class Function>
  void execute(Function function) const {
    execute(Task(std::move(function), std::allocator<void>()));
  }
};

}  // namespace

EventLoop::EventLoop(Works works) : state_(std::make_unique<State>(works)) {}

EventLoop::~EventLoop() = default;

Executor EventLoop::executor() const { return LoopExecutor{state_.get()}; }

void EventLoop::poll_for(Duration longest) { state_->poll_for(longest); }

void EventLoop::run() { state_->run(); }

void EventLoop::call(const std::function<void()>& function) { state_->call(function); }

void EventLoop::stop() { state_->stop(); }

}  // namespace keel
