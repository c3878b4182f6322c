#include "host/lives.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <thread>

#include "base/time.h"

namespace keel::host {
namespace {

constexpr Duration kTryAgain = 1s;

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

Result<> mend(storage::DataFolder& folder) {
  return folder.mend().map([](const std::string& done) {
    if (!done.empty()) spdlog::warn("{}", done);
  });
}

bool may_pass(const Error& error) {
  return error.code != Errc::fenced && error.code != Errc::conflict && error.code != Errc::invalid;
}

}  // namespace

Result<> live(storage::DataFolder& folder, const std::function<Result<Ending>()>& life) {
  StopRequest stop;
  Result<Ending> ended = life();
  for (bool again = ended == Ending::disk_failed; again && !stop.comes_within(ended ? 0s : kTryAgain);) {
    spdlog::info("opening the disk again");
    ended = mend(folder).and_then(life);
    again = ended ? *ended == Ending::disk_failed : may_pass(ended.error());
    if (again && !ended) spdlog::error("{}", ended.error().message);
  }
  // Files that vanished in the last moment would go with the process.
  Result<> left = folder.check().or_else([&](const Error&) { return mend(folder); });
  for (; !left && folder.has_only_copy(); left = mend(folder)) {
    spdlog::error("not exiting, since this process has the only copy of deleted files: {}",
                  left.error().message);
    std::this_thread::sleep_for(kTryAgain);
  }
  return ended ? left : pass_on(ended);
}

}  // namespace keel::host
