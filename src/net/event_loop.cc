#include "net/event_loop.h"

#include <algorithm>
#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/container/small_vector.hpp>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "net/poller.h"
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

// The longest that a turn's further handlers put off waking the loops that it has posted to.
constexpr Duration kLongestHush = 200us;

// How other threads wake a loop's.
struct Sleeper {
  void wake() {
    if (asleep && asleep.exchange(false)) bell.ring();
  }

  Poller::Bell bell;
  std::atomic<bool> asleep = false;
};

// While it exists, its thread gathers wake-ups. One then serves all that a turn gives a loop, which would
// otherwise be asleep again by the next task.
class Hush {
 public:
  explicit Hush(bool gathers) : outer_(std::exchange(current(), gathers ? this : nullptr)) {}
  Hush(const Hush&) = delete;
  ~Hush() {
    wake_all();
    current() = outer_;
  }

  static void wake_soon(const std::shared_ptr<Sleeper>& sleeper) {
    if (!sleeper->asleep) return;
    Hush* const hush = current();
    if (hush == nullptr) return sleeper->wake();
    if (hush->owed_.empty()) hush->since_ = steady_now();
    if (std::ranges::count(hush->owed_, sleeper) == 0) hush->owed_.push_back(sleeper);
  }

  void wake_overdue() {
    if (!owed_.empty() && steady_now() - since_ > kLongestHush) wake_all();
  }

 private:
  static Hush*& current() {
    thread_local Hush* hush = nullptr;  // NOLINT(*-avoid-non-const-global-variables)
    return hush;
  }

  void wake_all() {
    for (const auto& sleeper : owed_) sleeper->wake();
    owed_.clear();
  }

  Hush* const outer_;
  boost::container::small_vector<std::shared_ptr<Sleeper>, 8> owed_;
  Time since_;
};

// For what is rare: signals, look-ups and Asio's own timers. A thread that starts with the first of them
// waits for them, and posts their handlers to the loop.
class AsioContext : public asio::io_context {
 public:
  // The timer makes it open its descriptors now, so that only the constructor can find none left.
  AsioContext() : io_context(1) { const asio::steady_timer first(get_executor()); }

  asio::io_context& started() {
    std::call_once(starting_, [this] {
      thread_ = std::thread([this] { run(); });
      ::pthread_setname_np(thread_.native_handle(), "keel-asio");
    });
    return *this;
  }

  void end() {
    std::call_once(starting_, [] {});
    stop();
    if (thread_.joinable()) thread_.join();
    shutdown();
  }

 private:
  asio::executor_work_guard<executor_type> work_{get_executor()};
  std::once_flag starting_;
  std::thread thread_;
};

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
    asio_.end();
    while (poller_.drop_handlers() || !tasks_.empty()) std::exchange(tasks_, std::vector<Task>()).clear();
  }

  asio::io_context& context() { return asio_.started(); }
  Poller& poller() { return poller_; }
  void poll_for(Duration longest) { poll_ = longest; }

  double load() const { return load_; }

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
    sleeper_->wake();
  }

  void post(Task task) {
    std::unique_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    if (tasks_.size() == 1) has_tasks_ = true;
    lock.unlock();
    Hush::wake_soon(sleeper_);
  }

  void call(const std::function<void()>& function) {
    enter([&](Hush& hush) {
      run_tasks(hush);
      function();
    });
  }

 private:
  bool is_due() const { return has_tasks_ || poller_.has_events(); }

  bool has_work() const {
    return std::ranges::any_of(served_, [](const State* loop) { return loop->is_due() || loop->stopped_; });
  }

  void work() {
    for (int round = 0; round < kRounds && has_work(); ++round) {
      // NOLINTNEXTLINE(modernize-loop-convert): a task may add to it.
      for (size_t index = 0; index < served_.size(); ++index) served_[index]->take_turn();
    }
  }

  void take_turn() {
    if (!is_due()) return;
    const Time began = steady_now();
    enter([this](Hush& hush) {
      run_tasks(hush);
      run_events(hush);
    });
    busy_ += steady_now() - began;
  }

  template <class Function>
  void enter(const Function& function) {
    // A busy thread would take a plain mutex again before one that waits for it had woken.
    std::unique_lock next(next_turn_);
    const std::lock_guard turn(turn_);
    next.unlock();
    const State* const outer = std::exchange(inside(), this);
    Hush hush(works_ != Works::alone);  // The others' handlers may wait for what they have posted.
    function(hush);
    inside() = outer;
  }

  // Those that they post wait for another round.
  void run_tasks(Hush& hush) {
    if (!has_tasks_) return;
    std::unique_lock lock(mutex_);
    if (stopped_) return;
    running_.swap(tasks_);
    has_tasks_ = false;
    lock.unlock();
    for (Task& task : running_) {
      if (stopped_) return;
      task();
      hush.wake_overdue();
    }
    running_.clear();
  }

  void run_events(Hush& hush) {
    while (!stopped_ && poller_.has_events()) {
      if (const Poller::Handler handler = poller_.next()) handler();
      hush.wake_overdue();
    }
  }

  // Until there may be work.
  void wait(Spell& spell) {
    if (has_work()) return poller_.collect(0);
    const Time from = steady_now();
    bool contended = false;
    Time now = from;
    while (2 * usual_idle_ < poll_ && now - from < poll_ && !contended && !has_work()) {
      std::this_thread::yield();
      poller_.collect(0);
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
    if (has_work()) return;
    for (State* loop : served_) loop->sleeper_->asleep = true;
    if (!has_work()) poller_.collect(-1);
    for (State* loop : served_) loop->sleeper_->asleep = false;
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
    leader->post(Task([leader, this] { leader->serve(this); }, std::allocator<void>()));
    sent_back_.wait(lock, [this] { return !with_leader_; });
    return true;
  }

  void serve(State* member) {
    served_.push_back(member);
    poller_.adopt(member->poller_);
  }

  void review(double load) {
    Duration of_all = 1ns;
    for (const State* loop : served_) of_all += loop->busy_;
    load_ += (load * to_ms(busy_) / to_ms(of_all) - load_) / 2;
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
    poller_.release(member->poller_);
    member->with_leader_ = false;
    member->sent_back_.notify_one();
  }

  const Works works_;
  const std::shared_ptr<Sleeper> sleeper_ = std::make_shared<Sleeper>();  // The thread that serves it.
  Poller poller_{sleeper_->bell};
  AsioContext asio_;
  std::atomic<bool> stopped_ = false;

  std::mutex mutex_;
  std::vector<Task> tasks_;
  std::atomic<bool> has_tasks_ = false;

  std::mutex next_turn_;
  std::mutex turn_;  // Held by the thread that is running a handler.
  std::vector<Task> running_;

  // For the thread that serves it.
  Duration busy_{};  // In the leader's present spell.

  // For its own thread.
  std::vector<State*> served_{this};
  double load_ = 0;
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

Poller* poller_of(const Executor& executor) {
  if (executor.target_type() != typeid(LoopExecutor)) return nullptr;
  return &executor.target<LoopExecutor>()->loop->poller();
}

EventLoop::EventLoop(Works works) : state_(std::make_unique<State>(works)) {}

EventLoop::~EventLoop() = default;

Executor EventLoop::executor() const { return LoopExecutor{state_.get()}; }

void EventLoop::poll_for(Duration longest) { state_->poll_for(longest); }

double EventLoop::load() const { return state_->load(); }

void EventLoop::run() { state_->run(); }

void EventLoop::call(const std::function<void()>& function) { state_->call(function); }

void EventLoop::stop() { state_->stop(); }

}  // namespace keel
