#include "bench/backup_watch.h"

#include "net/timer.h"

namespace keel::bench {
namespace {

constexpr Duration kAskEvery = 1s;  // As often as the hosts judge it.
constexpr Duration kPatience = 10min;
constexpr double kUsualLagS = 6;

Json status_of(ApiClient& api) { return api.get("/v1/status").value_or(Json::object()); }

}  // namespace

Result<> await_backups(const Site& site, size_t vms, const std::function<bool()>& cancelled) {
  ApiClient api = site.api();
  for (const Time deadline = steady_now() + kPatience;; std::this_thread::sleep_for(kAskEvery)) {
    const Json now = status_of(api).value("backups", Json());
    if (!now.is_null() && now.at("vms") == vms && now.at("without_base") == 0 && now.at("lag_s") < kUsualLagS)
      return {};
    if (cancelled() || steady_now() > deadline)
      return fail(Errc::busy, "the backups did not catch up: {}", to_text(now));
  }
}

BackupWatch::BackupWatch(const Site& site)
    : thread_([this, api = site.api()](const std::stop_token& stop) mutable {
        for (; !stop.stop_requested(); std::this_thread::sleep_for(kAskEvery)) {
          const Json status = status_of(api);
          const Json now = status.value("backups", Json());
          if (now.is_null()) continue;
          longest_lag_s_ = std::max<double>(longest_lag_s_, now.at("lag_s"));
          if (now.at("behind") == 0) continue;
          was_late_ = true;
          progress("a backup is late: " + to_text(status.at("problems")));
        }
      }) {}

void BackupWatch::finish(History& history) {
  thread_ = {};
  const std::string line = fmt::format("backups were up to {:.1f} s behind", longest_lag_s_);
  progress(line);
  if (was_late_) history.mishaps.push_back(line);
}

}  // namespace keel::bench
