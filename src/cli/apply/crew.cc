#include "cli/apply/crew.h"

#include <atomic>
#include <future>

#include "cli/apply/vm_json.h"
#include "cli/poll.h"
#include "cli/selector.h"
#include "cli/text.h"
#include "net/timer.h"

namespace keel::cli {
namespace {

constexpr size_t kThreads = 32;
constexpr Duration kPatience = 30s;
constexpr Duration kPause = 250ms;
constexpr Duration kLongJob = 2s;

}  // namespace

void Crew::act_for_rollout(const std::string& driver) { api_.act_for_rollout(driver_ = driver); }

void Crew::tell_of_waits() {
  const Result<Json> listing = untold_.empty() ? Json{{"vms", Json::array()}} : select_vms(api_, "name=*");
  if (!listing) return;
  for (const Json& vm : listing->at("vms")) {
    if (!restart_waits(vm) || untold_.erase(vm.at("name")) == 0) continue;
    fmt::print(stderr, "keel: waiting for {}: {}. For that, press Ctrl-C twice, and add it to this command\n",
               word(vm.at("name")), printable(word(vm.at("reason"))));
  }
}

Result<> Crew::run(std::string_view doing, size_t count,
                   const std::function<Result<>(ApiClient&, size_t)>& job) {
  const size_t threads = std::min(count, kThreads);
  const Result<Profile> profile = load_profile(cli_.profile_option());
  if (!profile) return pass_on(profile);
  while (clients_.size() < threads) clients_.emplace_back(*profile, api_.tls());
  for (ApiClient& client : clients_) client.act_for_rollout(driver_);

  std::atomic<size_t> next = 0;
  std::atomic<size_t> done = 0;
  std::atomic<bool> failed = false;
  const auto goes_on = [&] { return !failed && !interrupted(); };
  const auto work = [&](ApiClient& api) -> Result<> {
    for (size_t index = 0; goes_on() && (index = next++) < count; ++done) {
      Result<> result;
      poll_until({.pause = kPause, .patience = kPatience}, [&] {
        result = job(api, index);
        return result || result.error().code != Errc::unavailable || failed;
      });
      // The first failure is the one to tell.
      if (!result) return failed.exchange(true) ? Result<>() : result;
    }
    return {};
  };
  std::vector<std::future<Result<>>> workers;
  for (size_t i = 0; i < threads; ++i)
    workers.push_back(std::async(std::launch::async, work, std::ref(clients_[i])));

  Progress progress;
  Result<> outcome;
  Time quiet_since = steady_now();
  size_t done_before = 0;
  for (auto& worker : workers) {
    while (worker.wait_for(100ms) != std::future_status::ready) {
      if (const size_t now = done; std::exchange(done_before, now) != now) quiet_since = steady_now();
      if (steady_now() - quiet_since >= kLongJob) {
        tell_of_waits();
        quiet_since = steady_now();
      }
      progress.show(fmt::format("{} {} {} of {}", doing,
                                Progress::bar(static_cast<double>(done) / static_cast<double>(count)),
                                done.load(), count));
    }
    if (Result<> result = worker.get(); !result) outcome = std::move(result);
  }
  if (outcome && done < count) return fail(Errc::unknown, "interrupted while {}", doing);
  return outcome;
}

}  // namespace keel::cli
