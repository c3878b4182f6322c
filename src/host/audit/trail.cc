#include "host/audit/trail.h"

#include <deque>

#include "base/line_sums.h"
#include "client/client.h"
#include "client/errors.h"
#include "host/api/deadline.h"
#include "host/audit/action.h"
#include "host/console/lines.h"

namespace keel::host {
namespace {

constexpr Duration kSecondCopyWait = 1s;
constexpr Duration kFirstCopyWait = 8s;
constexpr Duration kLeaveAlone = 250ms;  // A host that has just failed.
constexpr Duration kOneReading = 10min;

}  // namespace

// One that this host is writing. All of it stays in memory, so it needs no disk of its own.
class AuditTrail::File : public std::enable_shared_from_this<File> {
 public:
  File(const Services& services, AuditCopies& copies)
      : services_(services),
        copies_(copies),
        name_(fmt::format("{}-{}", wall_clock_ns(), to_hex(services.boot.value))) {}

  size_t size() const { return text_.size(); }

  void append(Json line, Callback<> done = {}) {
    line["time_ns"] = wall_clock_ns();
    text_ += line_sums::line_of(to_text(line));
    if (done) {
      waiters_.push_back({text_.size(), steady_now(), std::move(done)});
      for (const Duration wait : {kSecondCopyWait, kFirstCopyWait})
        run_after(services_.core, wait, [self = shared_from_this()] { self->release(); });
    }
    spread();
  }

 private:
  struct Copy {
    std::string domain;
    uint64_t length = 0;
    bool sending = false;
    Time failed_at = kLongAgo;
  };
  struct Waiter {
    uint64_t end;
    Time since;
    Callback<> done;
  };

  void spread() {
    for (const HostRecord& host : copies_.keepers(name_)) send_to(host);
    send_to(*services_.addresses.find(services_.config.name));
    release();
  }

  void send_to(const HostRecord& host) {
    Copy& copy = sent_[host.name];
    if (copy.sending || copy.length >= text_.size() || steady_now() < copy.failed_at + kLeaveAlone) return;
    copy.sending = true;
    copy.domain = Sites(services_.addresses.records()).domain_of(host);
    copies_.send(host, name_, copy.length, text_.substr(copy.length),
                 [this, self = shared_from_this(), &copy](const Result<uint64_t>& length) {
                   copy.sending = false;
                   if (length) {
                     copy.length = *length;
                     copies_.enrol(name_);
                   } else {
                     copy.failed_at = steady_now();
                     trouble_ = length.error().message;
                   }
                   spread();
                 });
  }

  void release() {
    while (!waiters_.empty()) {
      std::set<std::string> domains;
      bool more_may_come = false;
      for (const auto& [host, copy] : sent_) {
        if (copy.length >= waiters_.front().end) domains.insert(copy.domain);
        more_may_come = more_may_come || (copy.length < waiters_.front().end && copy.sending);
      }
      const Duration patience = domains.empty() ? kFirstCopyWait : kSecondCopyWait;
      if (domains.size() < 2 && more_may_come && steady_now() < waiters_.front().since + patience) return;
      const Callback<> done = std::move(waiters_.front().done);
      waiters_.pop_front();
      done(domains.empty() ? fail(Errc::unavailable, "no host can write the audit trail: {}", trouble_)
                           : Result<>());
    }
  }

  const Services& services_;
  AuditCopies& copies_;
  const std::string name_;
  std::string text_;
  std::map<HostId, Copy> sent_;
  std::deque<Waiter> waiters_;
  std::string trouble_ = "their disks are too slow";
};

AuditTrail::AuditTrail(const Services& services, const Executor& disk)
    : services_(services), copies_(services, disk) {}

void AuditTrail::record(const ApiRoute& route, const Exchange& exchange, std::function<void()> serve) {
  if (!is_action(route, exchange.request())) return serve();
  if (route.pattern.ends_with("/console"))
    return services_.on_core([this, &route, exchange, serve] { record_reader(route, exchange, serve); });
  // The digest of a large body would hold up the errands, and that of a large root the worker.
  const size_t size = exchange.request().body.size();
  const Executor& thread = size > limits::kRootChanges ? services_.roots
                           : size > MiB                ? services_.worker
                                                       : services_.errands;
  run_soon(thread, [this, &route, exchange, serve = std::move(serve)] {
    services_.on_core(
        [this, action = action_json(route, exchange), exchange, serve] { write(action, exchange, serve); });
  });
}

// A follower asks many times a second, and the trail is kept for good. So a request is a part of a recorded
// reading if that succeeded, and gave a cursor of the same VM. With a cursor, no other VM can be read.
void AuditTrail::record_reader(const ApiRoute& route, const Exchange& exchange,
                               const std::function<void()>& serve) {
  const Identity& caller = exchange.request().caller;
  const std::string certificate = fmt::format("{} {}", caller.holder(), caller.serial);
  const Time now = steady_now();
  const auto is_old = [now](const auto& entry) { return now - entry.second > kOneReading; };
  if (const auto cursor = parse_cursor(exchange.parameter("after").value_or(""))) {
    const auto known = readers_.find({certificate, cursor->first});
    if (known != readers_.end() && !is_old(*known)) return serve();
  }
  std::erase_if(readers_, is_old);
  exchange.when_answered([this, certificate, now](const HttpResponse& response) {
    const auto given = response.headers.find(kCursorHeader);
    if (given == response.headers.end()) return;
    if (const auto cursor = parse_cursor(given->second))
      services_.on_core([this, certificate, vm = cursor->first, now] { readers_[{certificate, vm}] = now; });
  });
  write(action_json(route, exchange), exchange, serve);
}

void AuditTrail::write(Json action, const Exchange& exchange, const std::function<void()>& serve) {
  if (!file_ || file_->size() >= AuditCopies::kFileBytes) file_ = std::make_shared<File>(services_, copies_);
  const size_t offset = file_->size();
  action.update({{"at", offset}, {"via", services_.config.name.value}});
  exchange.when_answered([this, file = file_, offset](const HttpResponse& response) {
    Json result{{"result_of", offset}, {"status", response.status}};
    // An error's message may quote a guest.
    if (response.status >= 300) result["error"] = error_code(check_response(response).error().code);
    services_.on_core([file, result] { file->append(result); });
  });
  file_->append(std::move(action), exchange.then(serve));
}

}  // namespace keel::host
