#include "host/background_pool.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <thread>

#include "net/timer.h"
#include "os/scheduling.h"

namespace keel::host {
namespace {

constexpr int kNicest = 19;
constexpr Duration kLongestWait = 1500ms;

}  // namespace

struct BackgroundPool::Shared {
  void work(const char* name) {
    pthread_setname_np(pthread_self(), name);
    setpriority(PRIO_PROCESS, gettid(), kNicest);
    ask_for_slice(0, kUsualSlice);
    std::unique_lock lock(mutex);
    while (true) {
      has_job.wait(lock, [this] { return !home || !jobs.empty(); });
      if (!home) break;
      Job job = std::move(jobs.front());
      jobs.pop_front();
      lock.unlock();
      std::function<void()> then = std::exchange(job, nullptr)();
      lock.lock();
      if (home) run_soon(home, std::move(then));
    }
    --threads;
    ended.notify_one();
  }

  std::mutex mutex;
  std::condition_variable has_job;
  std::condition_variable ended;
  Executor home;  // Null once the pool is destroyed.
  std::deque<Job> jobs;
  size_t threads = 0;
};

BackgroundPool::BackgroundPool(const char* name, size_t threads, Executor home)
    : shared_(std::make_shared<Shared>()) {
  shared_->home = std::move(home);
  shared_->threads = threads;
  while (threads-- > 0) std::thread(&Shared::work, shared_, name).detach();
}

BackgroundPool::~BackgroundPool() {
  std::unique_lock lock(shared_->mutex);
  shared_->home = nullptr;
  shared_->jobs.clear();
  shared_->has_job.notify_all();
  shared_->ended.wait_for(lock, kLongestWait, [this] { return shared_->threads == 0; });
}

void BackgroundPool::run(Job job) {
  {
    const std::lock_guard lock(shared_->mutex);
    shared_->jobs.push_back(std::move(job));
  }
  shared_->has_job.notify_one();
}

}  // namespace keel::host
