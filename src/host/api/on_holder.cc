// Getting a request answered by a VM's holder, while the VM moves or fails over.
#include <atomic>

#include "client/client.h"
#include "client/errors.h"
#include "host/api/forward.h"

namespace keel::host {
namespace {

constexpr Duration kPatience = 5s;  // Spent between attempts, in all. A failover takes less.
constexpr Duration kShortestPause = 10ms;
constexpr Duration kLongestPause = 200ms;
constexpr Duration kWatch = 250ms;
constexpr Duration kSearchWait = 500ms;
constexpr Duration kForwardTimeout = 10s;

struct Holding {
  HostId host;
  Generation generation;
};

// Without the lease store, only the hosts can say who holds a VM.
void search_for_holder(const Services& services, const std::string& vm, const Error& otherwise,
                       const Callback<Holding>& done) {
  services.node.survey(services.addresses.hosts(), vm, kSearchWait,
                       [otherwise, done](const std::map<HostId, HostReport>& reports) {
                         std::map<Generation, HostId> holders;
                         for (const auto& [host, report] : reports) {
                           for (const VmStatus& status : report.vms) holders[status.generation] = host;
                         }
                         if (holders.empty()) return done(tl::unexpected(otherwise));
                         done(Holding{holders.rbegin()->second, holders.rbegin()->first});
                       });
}

void find_holder(const Services& services, const std::string& vm, bool from_memory,
                 const Callback<Holding>& done) {
  if (const HostReport report = services.node.report(vm); !report.vms.empty())
    return done(Holding{services.config.name, report.vms.front().generation});
  (from_memory ? find_record : read_record)(
      services, vm, [&services, vm, done](const Result<VmRecord>& record) {
        if (!record && record.error().code == Errc::not_found) return done(pass_on(record));
        if (!record) return search_for_holder(services, vm, record.error(), done);
        if (record->holder != services.config.name) return done(Holding{record->holder, record->generation});
        done(fail(Errc::unavailable, "{} has no primary at present", vm));
      });
}

// Makes one attempt for each holder, and another whenever a holder says that it did nothing or an attempt
// breaks off before its time. It runs on the core thread.
class Pursuit : public std::enable_shared_from_this<Pursuit> {
 public:
  Pursuit(const Services& services, Exchange exchange, Serve serve, Duration work)
      : services_(services),
        exchange_(std::move(exchange)),
        serve_(std::move(serve)),
        work_(work),
        patience_(is_forwarded(exchange_) ? Duration{} : kPatience) {}

  void look() {
    // What this host remembers may be what has led an attempt astray.
    find_holder(services_, exchange_.names().vm, awaited_ || attempts_ == 0,
                [self = shared_from_this(), turn = turn_](const Result<Holding>& holding) {
                  if (turn == self->turn_) self->on_found(holding);
                });
  }

 private:
  void on_found(const Result<Holding>& holding) {
    if (!holding && holding.error().code == Errc::not_found) {
      in_doubt_ = in_doubt_ || awaited_;
      return give_up(holding.error());
    }
    // A host that has lost the VM never answers for it.
    const bool lost = !holding || !asked_ || holding->generation > *asked_;
    if (awaited_ && !lost) return look_after(kWatch);
    if (awaited_) return retry({Errc::unknown, "the VM's primary changed before it answered"});
    if (!holding) return retry(holding.error());
    if (!lost) return retry(failure_);
    attempt(*holding);
  }

  void attempt(const Holding& holding) {
    asked_ = holding.generation;
    awaited_ = true;
    asked_at_ = steady_now();
    look_after(kWatch);
    // Each attempt may consume its own copy of the body, which can be large.
    services_.on_worker([self = shared_from_this(), host = holding.host, number = ++attempts_] {
      const Exchange copy(self->exchange_.request(), self->exchange_.names(),
                          [self, number](HttpResponse answer) {
                            self->services_.on_core([self, number, answer = std::move(answer)]() mutable {
                              self->on_answer(number, std::move(answer));
                            });
                          });
      // A caller that has its answer goes on to other changes, though it may keep the connection.
      copy.request().caller_has_left = [finished = self->finished_, left = copy.request().caller_has_left] {
        return *finished || left();
      };
      self->services_.on_core([self, host, copy] {
        if (const Result<> wanted = copy.still_wanted(); !wanted) return copy.refuse(wanted.error());
        if (host == self->services_.config.name) return self->serve_(copy);
        forward(self->services_, copy, host, kForwardTimeout + self->work_);
      });
    });
  }

  void on_answer(uint64_t attempt, HttpResponse answer) {
    if (answer.status / 100 == 2) return finish(std::move(answer));  // It may be far too large to copy here.
    const Result<HttpResponse> checked = check_response(answer);
    if (attempt != attempts_ || !awaited_) return;
    const Error& error = checked.error();
    // As when the connection is from before the holder's host rebooted. Every deadline is later than this.
    const bool broke_off = error.code == Errc::unknown && steady_now() - asked_at_ < work_ + kPatience;
    if (error.code == Errc::unavailable || broke_off) asked_.reset();
    if (error.code == Errc::unavailable || error.code == Errc::unknown) return retry(error);
    // A refusal may be the result of an earlier attempt. A failed restart is that of all its attempts.
    in_doubt_ && !is_failed_restart(error) ? give_up(error) : finish(answer);
  }

  void retry(const Error& error) {
    awaited_ = false;
    failure_ = error;
    in_doubt_ = in_doubt_ || error.code == Errc::unknown;
    if (waited_ >= patience_ || !exchange_.still_wanted()) return give_up(error);
    const Duration pause = std::clamp(waited_ / 4, kShortestPause, kLongestPause);
    waited_ += pause;
    look_after(pause);
  }

  void look_after(Duration delay) {
    run_after(services_.core, delay, [self = shared_from_this(), turn = ++turn_] {
      if (turn == self->turn_) self->look();
    });
  }

  void give_up(const Error& error) {
    const bool may_have_acted = in_doubt_ && exchange_.request().method != "GET";
    finish(error_response(may_have_acted ? Error{Errc::unknown, error.message} : error));
  }

  void finish(HttpResponse answer) {
    ++turn_;
    awaited_ = false;
    if (!finished_->exchange(true)) exchange_.respond(std::move(answer));
  }

  const Services& services_;
  const Exchange exchange_;
  const Serve serve_;
  const Duration work_;
  const Duration patience_;  // None if another host is in pursuit, and has sent the request here.
  Duration waited_{};
  uint64_t turn_ = 0;  // Only the latest look counts.
  uint64_t attempts_ = 0;
  std::optional<Generation> asked_;  // Its holder has the request, or may have.
  bool awaited_ = false;             // That holder may yet answer.
  Time asked_at_;
  bool in_doubt_ = false;
  const std::shared_ptr<std::atomic<bool>> finished_ = std::make_shared<std::atomic<bool>>(false);
  Error failure_;
};

}  // namespace

void on_holder(const Services& services, const Exchange& exchange, Serve serve, Duration work) {
  std::make_shared<Pursuit>(services, exchange, std::move(serve), work)->look();
}

}  // namespace keel::host
