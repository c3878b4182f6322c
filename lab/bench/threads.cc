#include "bench/threads.h"

#include <fstream>

#include "bench/clocks.h"

namespace keel::bench {
namespace {

constexpr double kWorthListing = 0.1;

}  // namespace

ThreadTimes::ThreadTimes(const Site& site) : at_(steady_now()) {
  add("self", false);
  if (!site.local) return;
  for (const cluster::Server& server : site.local->servers())
    add(std::to_string(site.local->status(server.name).value().pid), true);
}

// Any of them may end meanwhile.
void ThreadTimes::add(const std::string& process, bool with_children) {
  std::error_code ended;
  for (std::filesystem::directory_iterator task("/proc/" + process + "/task", ended), end; task != end;
       task.increment(ended)) {
    std::string name;
    int64_t used_ns = 0;
    std::getline(std::ifstream(task->path() / "comm"), name);
    if (std::ifstream(task->path() / "schedstat") >> used_ns)
      threads_[task->path().filename()] = {name, Duration(used_ns)};
    if (!with_children) continue;
    std::ifstream children(task->path() / "children");
    for (std::string child; children >> child;) add(child, true);
  }
}

std::vector<BusyThread> ThreadTimes::busiest_since(const ThreadTimes& before) const {
  std::map<std::string, double> most;
  for (const auto& [id, thread] : threads_) {
    const auto earlier = before.threads_.find(id);
    const Duration used =
        thread.used - (earlier == before.threads_.end() ? Duration{} : earlier->second.used);
    most[thread.name] = std::max(most[thread.name], to_seconds(used) / to_seconds(at_ - before.at_));
  }
  std::vector<BusyThread> busiest;
  for (const auto& [name, share] : most) {
    if (share >= kWorthListing) busiest.push_back({name, share});
  }
  std::ranges::sort(busiest, std::greater(), &BusyThread::share);
  return busiest;
}

}  // namespace keel::bench
