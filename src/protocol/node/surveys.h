// Collects reports from other hosts.
#pragma once

#include <set>

#include "protocol/context.h"

namespace keel {

class Surveys {
 public:
  using Done = std::function<void(std::map<HostId, HostReport>)>;

  explicit Surveys(Context& context) : context_(context), last_call_(context.ports.clock.random() / 2) {}

  void start(const std::vector<HostId>& hosts, const std::string& only_vm, Duration wait, Done done) {
    if (hosts.empty()) return done({});
    open_[++last_call_] = {{hosts.begin(), hosts.end()}, {}, context_.now() + wait, std::move(done)};
    for (const HostId& host : hosts) context_.send(host, Survey{last_call_, only_vm});
  }

  void on(const HostId& from, Surveyed surveyed) {
    const auto found = open_.find(surveyed.call);
    if (found == open_.end() || found->second.awaited.erase(from) == 0) return;
    found->second.reports[from] = std::move(surveyed.report);
    if (found->second.awaited.empty()) finish(found);
  }

  void tick() {
    for (auto survey = open_.begin(); survey != open_.end();) {
      const auto current = survey++;
      if (context_.now() >= current->second.deadline) finish(current);
    }
  }

 private:
  struct Open {
    std::set<HostId> awaited;
    std::map<HostId, HostReport> reports;
    Time deadline;
    Done done;
  };

  void finish(std::map<uint64_t, Open>::iterator survey) {
    Open open = std::move(open_.extract(survey).mapped());
    open.done(std::move(open.reports));
  }

  Context& context_;
  uint64_t last_call_;
  std::map<uint64_t, Open> open_;
};

}  // namespace keel
