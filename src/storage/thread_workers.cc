#include "storage/thread_workers.h"

#include <pthread.h>

#include <array>
#include <atomic>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <thread>

#include "base/lifetime.h"

namespace keel::storage {
namespace {

// For the frames in flight, a mark, a sweep's lanes, zeros and the check of the files.
constexpr size_t kLogThreads = 13;
constexpr size_t kImageThreads = 4;
constexpr size_t kSweepThreads = 4;
constexpr size_t kGrowthThreads = 4;
constexpr size_t kOpeningThreads = 8;

class Pool {
 public:
  Pool(boost::asio::any_io_executor core, const char* name, size_t most_threads, bool urgent = false)
      : core_(std::move(core)), name_(name), most_threads_(most_threads), urgent_(urgent) {}

  ~Pool() {
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    for (Worker& worker : workers_) worker.wake.notify_one();
    for (Worker& worker : workers_) worker.thread.join();
  }

  void run(Workers::Task task, Workers::Task then) {
    std::unique_lock lock(mutex_);
    jobs_.push_back({std::move(task), std::move(then)});
    Worker* const idler = idle_.empty() ? nullptr : idle_.back();
    std::erase(idle_, idler);
    lock.unlock();
    if (idler != nullptr) return idler->wake.notify_one();
    if (workers_.size() == most_threads_) return;
    Worker& worker = workers_.emplace_back();
    worker.thread = std::thread([this, &worker] { work(worker); });
  }

 private:
  struct Job {
    Workers::Task task;
    Workers::Task then;
  };

  struct Worker {
    std::condition_variable wake;
    std::thread thread;
  };

  void work(Worker& self) {
    pthread_setname_np(pthread_self(), name_);
    std::unique_lock lock(mutex_);
    while (true) {
      while (!stopping_ && jobs_.empty()) {
        idle_.push_back(&self);
        self.wake.wait(lock);
        std::erase(idle_, &self);
      }
      if (stopping_) return;
      Job job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job.task();
      urgent_ ? boost::asio::dispatch(core_, std::move(job.then))
              : boost::asio::post(core_, std::move(job.then));
      lock.lock();
    }
  }

  const boost::asio::any_io_executor core_;
  const char* const name_;
  const size_t most_threads_;
  const bool urgent_;  // A worker may run the callback itself, if the core lets it, which saves a wake-up.
  std::list<Worker> workers_;

  std::mutex mutex_;
  std::deque<Job> jobs_;
  std::vector<Worker*> idle_;  // The last has slept least, and may still have its caches.
  bool stopping_ = false;
};

class ThreadWorkers final : public Workers {
 public:
  explicit ThreadWorkers(const boost::asio::any_io_executor& core)
      : core_(core),
        pools_{{{core, "keel-log", kLogThreads, true},
                {core, "keel-images", kImageThreads},
                {core, "keel-sweep-end", 1},
                {core, "keel-sweep", kSweepThreads},
                {core, "keel-growth", kGrowthThreads}}} {}

  void run(Crew crew, Task task, Task then) override {
    pools_[static_cast<size_t>(crew)].run(std::move(task), lifetime_.guard(std::move(then)));
  }

  Time now() override { return Time::clock::now(); }

  void after(Duration delay, Task then) override {
    if (delay == Duration()) return boost::asio::post(core_, lifetime_.guard(std::move(then)));
    const auto timer = timers_.emplace(timers_.end(), core_, delay);
    timer->async_wait(lifetime_.guard([this, timer, then = std::move(then)](boost::system::error_code) {
      timers_.erase(timer);
      then();
    }));
  }

  void run_now(const std::vector<Task>& tasks) override {
    std::atomic<size_t> next = 0;
    std::vector<std::jthread> threads(std::min(tasks.size(), kOpeningThreads));
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (size_t index = next++; index < tasks.size(); index = next++) tasks[index]();
      });
    }
  }

 private:
  const boost::asio::any_io_executor core_;
  Lifetime lifetime_;
  std::list<boost::asio::steady_timer> timers_;
  std::array<Pool, kCrews> pools_;
};

}  // namespace

std::unique_ptr<Workers> make_thread_workers(const boost::asio::any_io_executor& core) {
  return std::make_unique<ThreadWorkers>(core);
}

}  // namespace keel::storage
