// Collects reports from other hosts. A large fleet is asked through relays: a host has connections to few
// others, and making one to each of 200 takes longer than anyone waits.
#pragma once

#include <cmath>
#include <set>

#include "protocol/context.h"

namespace keel {

class Surveys {
 public:
  using Done = std::function<void(std::map<HostId, HostReport>)>;

  explicit Surveys(Context& context) : context_(context), last_call_(context.ports.clock.random() / 2) {}

  void start(const std::vector<HostId>& hosts, const std::string& only_vm, Duration wait, Done done,
             bool when_held = false) {
    if (hosts.empty()) return done({});
    const Survey question{++last_call_, only_vm, context_.self(), {}, when_held};
    Open& open = open_[last_call_];
    open = {question, {hosts.begin(), hosts.end()}, {}, {}, context_.now() + wait, std::move(done)};
    const bool relayed = hosts.size() > kMostAskedDirectly;
    open.ask_directly_at = context_.now() + (when_held ? timing::kRetry : wait / 3);
    // Every asker picks the same relays, so their connections are usually open already.
    const size_t group = relayed ? static_cast<size_t>(std::sqrt(hosts.size())) : 1;
    for (auto next = open.awaited.begin(); next != open.awaited.end();) {
      const HostId& relay = *next++;
      Survey survey = question;
      while (next != open.awaited.end() && survey.others.size() + 1 < group) survey.others.push_back(*next++);
      context_.send(relay, std::move(survey));
    }
  }

  // A host that is slow to answer is also asked through others, since only its link to this one may be cut.
  void start_with_detours(const std::vector<HostId>& hosts, const std::string& only_vm, Duration wait,
                          Done done) {
    if (hosts.empty()) return done({});
    start(hosts, only_vm, wait, std::move(done));
    open_.at(last_call_).detours = true;
  }

  void start_through(const std::map<HostId, HostId>& relays, Duration wait, Done done) {
    if (relays.empty()) return done({});
    Open& open = open_[++last_call_];
    open = {{last_call_, {}, context_.self()}, {}, {}, {}, context_.now() + wait, std::move(done)};
    for (const auto& [host, relay] : relays) {
      open.awaited.insert(host);
      context_.send(relay, Survey{last_call_, {}, context_.self(), {host}});
    }
  }

  void on(const HostId& from, const Survey& survey, std::optional<HostReport> report) {
    Survey onward = survey;
    onward.others.clear();
    for (const HostId& host : survey.others) context_.send(host, onward);
    if (report) context_.send(from, Surveyed{survey.call, std::move(*report), survey.asker, context_.self()});
  }

  void on(Surveyed surveyed) {
    if (const HostId asker = surveyed.asker; asker != context_.self())
      return context_.send(asker, std::move(surveyed));
    const auto found = open_.find(surveyed.call);
    if (found == open_.end() || found->second.awaited.erase(surveyed.host) == 0) return;
    found->second.reports[surveyed.host] = std::move(surveyed.report);
    if (found->second.awaited.empty()) finish(found);
  }

  void tick() {
    for (auto survey = open_.begin(); survey != open_.end();) {
      const auto current = survey++;
      Open& open = current->second;
      if (open.ask_directly_at && context_.now() >= *open.ask_directly_at) {
        // Their relay may be down, or the answer lost on an idle connection from before a restart.
        open.ask_directly_at.reset();
        if (open.question.when_held) open.ask_directly_at = context_.now() + timing::kRetry;
        for (const HostId& host : open.awaited) context_.send(host, open.question);
        if (open.detours) ask_through_others(open);
      }
      if (context_.now() >= open.deadline) finish(current);
    }
  }

 private:
  static constexpr size_t kMostAskedDirectly = 16;
  static constexpr size_t kDetours = 2;  // To each silent host.

  struct Open {
    Survey question;
    std::set<HostId> awaited;
    std::map<HostId, HostReport> reports;
    std::optional<Time> ask_directly_at;
    Time deadline;
    Done done;
    bool detours = false;
  };

  // The best go-betweens for a host are those whose replicas hear it, and then those that have answered.
  void ask_through_others(const Open& open) {
    std::map<HostId, std::set<HostId>> go_betweens;
    const auto offer = [&](const HostId& silent, const HostId& other) {
      if (other != context_.self() && !open.awaited.contains(other) && go_betweens[silent].size() < kDetours)
        go_betweens[silent].insert(other);
    };
    for (const auto& [host, report] : open.reports) {
      for (const ReplicaStatus& replica : report.replicas) {
        if (replica.waiting.empty() && open.awaited.contains(replica.promised_to))
          offer(replica.promised_to, host);
      }
    }
    const std::vector<HostId> known = context_.ports.network.hosts();
    std::map<HostId, Survey> errands;
    for (const HostId& silent : open.awaited) {
      for (const auto& [host, report] : open.reports) offer(silent, host);
      for (const HostId& host : known) offer(silent, host);
      for (const HostId& host : go_betweens[silent])
        errands.try_emplace(host, open.question).first->second.others.push_back(silent);
    }
    for (auto& [host, survey] : errands) context_.send(host, std::move(survey));
  }

  void finish(std::map<uint64_t, Open>::iterator survey) {
    Open open = std::move(open_.extract(survey).mapped());
    open.done(std::move(open.reports));
  }

  Context& context_;
  uint64_t last_call_;
  std::map<uint64_t, Open> open_;
};

}  // namespace keel
