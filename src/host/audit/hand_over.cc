#include "host/audit/hand_over.h"

#include "base/line_sums.h"
#include "host/api/deadline.h"
#include "host/api/host_call.h"
#include "host/audit/copies.h"

namespace keel::host {
namespace {

constexpr Duration kLookAround = 550ms;
constexpr Duration kCallTimeout = 3s;
constexpr Duration kAnswerWithin = 8s;  // The copying goes on, so a repeat finds less to do.

class HandOver : public std::enable_shared_from_this<HandOver> {
 public:
  HandOver(const Services& services, const std::vector<HostId>& leaving, size_t domains, Callback<> done)
      : services_(services),
        leaving_(leaving.begin(), leaving.end()),
        domains_(domains),
        done_(std::move(done)) {}

  // A host that was removed a moment ago must not pass for one that stays.
  void start() {
    const auto survey = [this, self = shared_from_this()](const Result<>&) {
      hosts_ = services_.addresses.records();
      // No VM has this name, which keeps the reports short.
      services_.node.survey(services_.addresses.hosts(), "-", kLookAround,
                            [self](const std::map<HostId, HostReport>& up) { self->list(up); });
    };
    services_.addresses.refresh(with_deadline<void>(services_.core, kLookAround, kStoreIsLate, survey));
  }

 private:
  struct Source {
    HostId host;
    uint64_t length = 0;
    std::vector<HostId> others;  // They leave too, with as long a copy.
  };

  void list(const std::map<HostId, HostReport>& up) {
    for (const auto& [name, host] : hosts_) {
      if (!up.contains(name)) continue;
      ++awaited_;
      call_host(services_, host, {.target = "/v1/hosts/-/audit", .timeout = kCallTimeout},
                [self = shared_from_this(), name = name](const Result<std::string>& listing) {
                  self->take(name, listing.and_then(parse_json).map(lengths_in));
                  self->listed();
                });
    }
    listed();
  }

  void take(const HostId& host, Result<AuditLengths> files) {
    if (!leaving_.contains(host)) {
      if (files) staying_[host] = std::move(*files);
    } else if (!files) {
      verdict_ = fail(Errc::conflict, "{} does not list its audit files: {}", host, files.error().message);
    } else {
      for (const auto& [file, length] : *files) {
        if (length == 0) continue;
        if (length == due_[file].length) due_[file].others.push_back(host);
        if (length > due_[file].length) due_[file] = {host, length};
      }
    }
  }

  void listed() {
    if (--awaited_ > 0) return;
    const auto leaves = [this](const auto& host) { return leaving_.contains(host.first); };
    // When the whole cluster stops, there is nowhere else to keep them.
    if (std::ranges::all_of(hosts_, leaves)) return done_({});
    const auto stays_for_good = [this](const auto& host) {
      return hosts_.at(host.first).mode != HostMode::removing;
    };
    if (std::ranges::any_of(staying_, stays_for_good)) std::erase_if(staying_, std::not_fn(stays_for_good));
    go_on();
  }

  void go_on() {
    const Sites sites(hosts_);
    for (; verdict_ && !due_.empty(); due_.erase(due_.begin())) {
      const auto& [file, source] = *due_.begin();
      std::set<std::string> domains;
      for (auto& [host, files] : staying_) {
        if (files.contains(file) && files.at(file) >= source.length)
          domains.insert(sites.domain_of(hosts_.at(host)));
      }
      if (domains.size() >= domains_) continue;
      for (const HostRecord* host : rank_for(file, hosts_)) {
        if (staying_.contains(host->name) && !domains.contains(sites.domain_of(*host)))
          return copy(file, source, *host);
      }
      if (domains.empty()) {
        verdict_ = fail(Errc::conflict, "{} has lines of the audit trail that no other host can take: {}",
                        source.host, trouble_);
      }
    }
    done_(verdict_);
  }

  void copy(const std::string& file, const Source& source, const HostRecord& to) {
    const auto sent = [this, self = shared_from_this(), file, length = source.length,
                       host = to.name](const Result<std::string>& answer) {
      if (answer) {
        staying_.at(host)[file] = length;
      } else {
        staying_.erase(host);
        trouble_ = answer.error().message;
      }
      go_on();
    };
    call_host(services_, hosts_.at(source.host),
              {.target = "/v1/hosts/-/audit/" + file, .timeout = kCallTimeout},
              [this, sent, file, &to, from = source.host](Result<std::string> lines) {
                if (!lines) {
                  return done_(fail(Errc::conflict, "{} does not give its audit file {}: {}", from, file,
                                    lines.error().message));
                }
                if (Source& due = due_.at(file); !due.others.empty() && !line_sums::is_sound_file(*lines)) {
                  due.host = due.others.back();
                  due.others.pop_back();
                  return go_on();
                }
                call_host(services_, to,
                          {.method = "POST",
                           .target = fmt::format("/v1/audit/{}?offset=0", file),
                           .body = std::move(*lines),
                           .timeout = kCallTimeout},
                          sent);
              });
  }

  const Services& services_;
  const std::set<HostId> leaving_;
  const size_t domains_;
  const Callback<> done_;
  std::map<HostId, HostRecord> hosts_;
  std::map<HostId, AuditLengths> staying_;
  std::map<std::string, Source> due_;  // The longest copy of each file that leaves.
  size_t awaited_ = 1;
  Result<> verdict_;
  std::string trouble_ = "none answers";
};

}  // namespace

void hand_over_trail(const Services& services, const std::vector<HostId>& leaving, size_t domains,
                     Callback<> done) {
  const Error late{Errc::conflict, "the audit trail is still being copied to other hosts; try again"};
  std::make_shared<HandOver>(services, leaving, domains,
                             with_deadline(services.core, kAnswerWithin, late, std::move(done)))
      ->start();
}

}  // namespace keel::host
