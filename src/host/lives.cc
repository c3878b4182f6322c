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

// Holds the store's folder from one life to the next.
//
// A life cannot end while one of its threads waits for a stalled disk. So this also ends the process if a
// stop takes too long, which is no worse than a crash unless files are yet to be written back.
class Keeper {
 public:
  explicit Keeper(const HostConfig& config) : config_(config) {
    stopping_.async_wait([this](const auto&, int) { end_after(kLongestStop); });
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~Keeper() { context_.stop(); }

  const std::optional<storage::PlacedFolder>& folder() const { return folder_; }
  std::atomic<bool>& awaits_calls() { return awaits_calls_; }
  bool has_only_copy() const { return folder_ && folder_->files()->has_only_copy(); }

  // Takes the folder that the path now leads to, unless it holds one.
  Result<> find() {
    if (folder_) return {};
    auto found = storage::PlacedFolder::open(config_.data_dir, config_.name);
    if (!found) return pass_on(found);
    if (found->place() == disowned_) {
      return fail(Errc::not_found,
                  "{} is not where this host last kept its store. Mount that volume; or, to give that store "
                  "up, run `keeld adopt-disk --config FILE`",
                  config_.data_dir.native());
    }
    const std::lock_guard lock(mending_);
    folder_ = std::move(*found);
    return {};
  }

  void disown() { disowned_ = folder_->place(); }

  // It lets go of a folder that no life can use, so that a volume can be released or the folder adopted.
  Result<> mend() {
    if (!folder_) return {};
    const std::lock_guard lock(mending_);
    const Result<std::string> done = folder_->mend();
    if (done && !done->empty()) spdlog::warn("{}", *done);
    const bool useless = folder_->files()->astray() || folder_->place() == disowned_;
    if (!useless || has_only_copy()) return done.map([](const std::string&) {});
    folder_.reset();
    return {};
  }

 private:
  void end_after(Duration delay) {
    timer_.expires_after(delay);
    timer_.async_wait([this](const auto&) {
      const std::unique_lock lock(mending_, std::try_to_lock);
      if (!awaits_calls_.exchange(false) && lock && !has_only_copy()) std::_Exit(EXIT_FAILURE);
      end_after(kLongestStop);
    });
  }

  const HostConfig& config_;
  std::optional<storage::PlacedFolder> folder_;  // It changes only under the lock.
  std::optional<Place> disowned_;
  std::mutex mending_;
  std::atomic<bool> awaits_calls_ = false;
  boost::asio::io_context context_{1};
  boost::asio::signal_set stopping_{context_, SIGTERM, SIGINT};
  boost::asio::steady_timer timer_{context_};
  std::jthread thread_;
};

// False if the daemon is asked to stop first.
// It listens to nobody meanwhile: clients go round a host that is down sooner than round one that refuses.
bool await_store(Keeper& keeper, StopRequest& stop) {
  std::string said;
  for (Result<> found; !(found = keeper.find());) {
    if (std::exchange(said, found.error().message) != found.error().message)
      spdlog::error("{}{}", storage::kAwaitsStore, said);
    if (stop.comes_within(kTryAgain)) return false;
  }
  return true;
}

bool may_pass(const Error& error) {
  return error.code != Errc::fenced && error.code != Errc::conflict && error.code != Errc::invalid;
}

}  // namespace

Result<> live(const HostConfig& config, const RunLife& life) {
  StopRequest stop;
  Keeper keeper(config);
  const auto next_life = [&] {
    return await_store(keeper, stop) ? life(*keeper.folder(), keeper.awaits_calls()) : Ending::stopped;
  };
  if (Result<> found = keeper.find(); !found && found.error().code != Errc::not_found) return found;
  Result<Ending> ended = next_life();
  for (bool again = ended && *ended != Ending::stopped; again;) {
    if (ended == Ending::disowned) keeper.disown();
    if (stop.comes_within(ended ? 0s : kTryAgain)) break;
    if (ended != Ending::disowned) spdlog::info("opening the disk again");
    ended = keeper.mend().and_then(next_life);
    again = ended ? *ended != Ending::stopped : may_pass(ended.error());
    if (again && !ended) spdlog::error("{}", ended.error().message);
  }
  // Files that vanished in the last moment would go with the process.
  Result<> left;
  if (keeper.folder() && !keeper.folder()->files()->check()) left = keeper.mend();
  for (; !left && keeper.has_only_copy(); left = keeper.mend()) {
    spdlog::error("not exiting, since this process has the only copy of deleted files: {}",
                  left.error().message);
    std::this_thread::sleep_for(kTryAgain);
  }
  return ended ? left : pass_on(ended);
}

}  // namespace keel::host
