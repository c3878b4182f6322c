#include "bank/load.h"

#include <algorithm>
#include <random>

#include "net/timer.h"

namespace keel::bank {
namespace {

constexpr size_t kStreams = 64;
constexpr Token kToken{{1}, 1};

class Driver {
 public:
  Driver(boost::asio::io_context& context, Outlet& outlet, const Load& load)
      : context_(context), outlet_(outlet), load_(load), timer_(context.get_executor()) {}

  Result<std::vector<Duration>> run() {
    for (Stream& stream : streams_) {
      stream.name = fmt::format("keel-load-{:016x}", random_());
      outlet_.open(stream.name, kToken, [this](const Result<Opened>& opened) {
        if (!opened) return stop(opened.error());
        next_arrival_ = steady_now();
        if (++opened_ == kStreams) send_due();
      });
    }
    context_.run();
    if (failure_) return tl::unexpected(*failure_);
    std::ranges::sort(times_);
    return std::move(times_);
  }

 private:
  struct Stream {
    std::string name;
    uint64_t sent = 0;
    uint64_t answered = 0;
  };

  // Each swap expects the value of the one before, so it succeeds only in its proper place.
  std::string value(uint64_t number) const { return fmt::format("{:0{}}", number, load_.bytes); }

  void send_due() {
    std::exponential_distribution gap(static_cast<double>(load_.per_s));
    while (sent_ < load_.swaps && next_arrival_ <= steady_now()) {
      send(streams_[sent_++ % kStreams]);
      next_arrival_ += std::chrono::round<Duration>(1s * gap(random_));
    }
    if (sent_ < load_.swaps) timer_.at(next_arrival_, [this] { send_due(); });
  }

  void send(Stream& stream) {
    if (stream.sent - stream.answered == kMaxBatchesInFlight) {
      return stop({Errc::busy, "the service cannot keep up with this rate"});
    }
    const uint64_t number = ++stream.sent;
    const auto expected = number == 1 ? std::nullopt : std::optional(value(number - 1));
    const uint64_t settled = number - std::min<uint64_t>(number, 8 * kMaxBatchesInFlight);
    outlet_.send(stream.name, kToken, {number, {{stream.name, expected, value(number)}}, settled},
                 [this, &stream, sent = steady_now()](const Result<std::vector<Outcome>>& outcomes) {
                   if (!outcomes) return stop(outcomes.error());
                   if (!outcomes->front().swapped) return stop({Errc::conflict, "a valid swap was refused"});
                   ++stream.answered;
                   times_.push_back(steady_now() - sent);
                   if (times_.size() == load_.swaps) context_.stop();
                 });
  }

  void stop(Error error) {
    if (!failure_) failure_ = std::move(error);
    context_.stop();
  }

  boost::asio::io_context& context_;
  Outlet& outlet_;
  Load load_;
  Timer timer_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<Stream> streams_{kStreams};
  size_t opened_ = 0;
  size_t sent_ = 0;
  Time next_arrival_;
  std::vector<Duration> times_;
  std::optional<Error> failure_;
};

}  // namespace

Result<std::vector<Duration>> run_load(boost::asio::io_context& context, Outlet& outlet, const Load& load) {
  return Driver(context, outlet, load).run();
}

}  // namespace keel::bank
