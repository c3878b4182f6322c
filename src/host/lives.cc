#include "host/lives.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace keel::host {
namespace {

constexpr Duration kTryAgain = 1s;
constexpr Duration kLongestStop = 15s;  // Well past a life's own limits on handing over and answering.

// Hears the same signals as each life does, and keeps them from killing the process between two.
class StopRequest {
 public:
  StopRequest() {
    stopping_.async_wait([this](const auto&, int) { came_ = true; });
  }

  bool comes_within(Duration patience) {
    context_.poll();
    context_.run_for(patience);
    return came_;
  }

 private:
  boost::asio::io_context context_{1};
  boost::asio::signal_set stopping_{context_, SIGTERM, SIGINT};
  boost::asio::signal_set ignored_{context_, SIGHUP};
  bool came_ = false;
};

// A life cannot end while one of its threads waits for a stalled disk. So this ends the process if a stop
// takes too long, which is no worse than a crash unless files are yet to be written back.
class StopLimit {
 public:
  explicit StopLimit(storage::DataFolder& folder) : folder_(folder) {
    stopping_.async_wait([this](const auto&, int) { end_after(kLongestStop); });
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~StopLimit() { context_.stop(); }

  Result<> mend() {
    const std::lock_guard lock(mending_);
    return folder_.mend().map([](const std::string& done) {
      if (!done.empty()) spdlog::warn("{}", done);
    });
  }

 private:
  void end_after(Duration delay) {
    timer_.expires_after(delay);
    timer_.async_wait([this](const auto&) {
      const std::unique_lock lock(mending_, std::try_to_lock);
      if (lock && !folder_.has_only_copy()) std::_Exit(EXIT_FAILURE);
      end_after(kLongestStop);
    });
  }

  storage::DataFolder& folder_;
  std::mutex mending_;
  boost::asio::io_context context_{1};
  boost::asio::signal_set stopping_{context_, SIGTERM, SIGINT};
  boost::asio::steady_timer timer_{context_};
  std::jthread thread_;
};

bool may_pass(const Error& error) {
  return error.code != Errc::fenced && error.code != Errc::conflict && error.code != Errc::invalid;
}

}  // namespace

Result<> live(storage::DataFolder& folder, const std::function<Result<Ending>()>& life) {
  StopRequest stop;
  StopLimit limit(folder);
  Result<Ending> ended = life();
  for (bool again = ended == Ending::disk_failed; again && !stop.comes_within(ended ? 0s : kTryAgain);) {
    spdlog::info("opening the disk again");
    ended = limit.mend().and_then(life);
    again = ended ? *ended == Ending::disk_failed : may_pass(ended.error());
    if (again && !ended) spdlog::error("{}", ended.error().message);
  }
  // Files that vanished in the last moment would go with the process.
  Result<> left = folder.check().or_else([&](const Error&) { return limit.mend(); });
  for (; !left && folder.has_only_copy(); left = limit.mend()) {
    spdlog::error("not exiting, since this process has the only copy of deleted files: {}",
                  left.error().message);
    std::this_thread::sleep_for(kTryAgain);
  }
  return ended ? left : pass_on(ended);
}

}  // namespace keel::host
