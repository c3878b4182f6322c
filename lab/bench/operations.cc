#include "bench/operations.h"

#include <future>

#include "protocol/wire/reasons.h"

namespace keel::bench {
namespace {

constexpr Seconds kNoticed =
    10;  // By then a host that could show the lease store to be old is back, and has.
constexpr Seconds kMoveProbePeriod = 0.002;
constexpr Seconds kDrainProbePeriod =
    0.01;                          // A host's worth of VMs at the other rate would be a load itself.
constexpr Seconds kLeadIn = 0.02;  // Of probes, before the operation and after it.
constexpr Seconds kPoll = 0.002;
constexpr Seconds kAskAgain = 0.1;

std::string host_target(const std::string& host, std::string_view verb) {
  return fmt::format("/v1/hosts/{}/{}", url_escape(host), verb);
}

}  // namespace

Operations::~Operations() {
  for (const std::string& host : stage_.targets.latest.drained) {
    std::ignore = stage_.site.api().json("POST", host_target(host, "uncordon"));
  }
}

void Operations::ask(std::string method, std::string target,
                     std::function<Result<>(const Result<Json>&)> then) {
  if (idle_clients_.empty())
    idle_clients_.push_back(std::make_shared<ApiClient>(stage_.site.api(clients_++)));
  const std::shared_ptr<ApiClient> client = std::move(idle_clients_.back());
  idle_clients_.pop_back();
  const std::shared_future<Result<Json>> answer =
      std::async(std::launch::async, [client, method = std::move(method), target = std::move(target)] {
        return client->json(method, target);
      });
  stage_.timeline.when(
      kPoll, [answer] { return answer.wait_for(0s) == std::future_status::ready; },
      [this, client, answer, then = std::move(then)] {
        idle_clients_.push_back(client);
        return then(answer.get());
      });
}

void Operations::ask_until_done(const std::string& target, const std::function<void()>& then) {
  ask("POST", target, [=, this, asked = stage_.now()](const Result<Json>& answer) -> Result<> {
    // A lease store that was emptied knows no host until it is rebuilt.
    const bool forgotten = std::ranges::any_of(stage_.faults, [&](const FaultRecord& fault) {
      return loses_store(fault.kind) && fault.healed > asked;
    });
    if (answer) {
      then();
    } else if (answer.error().code == Errc::unavailable || answer.error().code == Errc::unknown ||
               forgotten) {
      stage_.timeline.after(kAskAgain, [=, this] { ask_until_done(target, then); });
    } else {
      return fail(answer.error().code, "{} was refused: {}", target, answer.error().message);
    }
    return {};
  });
}

void Operations::rebuild_store(FaultRecord& fault, const std::string& last_refusal) {
  if (fault.healed != kNever) return;
  ++active_;
  const Seconds asked = stage_.now();
  const std::string hosts = url_escape(fmt::to_string(fmt::join(stage_.site.hosts(), ",")));
  ask("POST", "/v1/lease-store/rebuild?start_found=true&hosts=" + hosts,
      [=, this, &fault](const Result<Json>& answer) -> Result<> {
        // A copy in which no record has changed since is as good as the store that it replaced.
        const bool needless =
            !answer && answer.error().is(reason::kStoreInService) && asked > fault.sure + kNoticed;
        if (!answer && !needless) {
          const std::string refusal = answer.error().message;
          if (refusal != last_refusal) stage_.tell("the lease store is not rebuilt yet: " + refusal);
          stage_.timeline.after(kAskAgain, [=, this, &fault] {
            --active_;
            rebuild_store(fault, refusal);
          });
          return {};
        }
        --active_;
        // One rebuild ends every loss of the store that came before it.
        for (FaultRecord& other : stage_.faults) {
          if (loses_store(other.kind) && other.sure <= asked)
            other.healed = std::min(other.healed, stage_.now());
        }
        stage_.tell(needless ? "the lease store needs no rebuild" : "the lease store is rebuilt");
        return {};
      });
}

void Operations::set_probes(const FaultRecord& record, Seconds period, bool on) {
  for (const VmIndex vm : record.vms) {
    stage_.generator.with(
        vm, [=](VmDriver& driver) { on ? driver.add_probes(period) : driver.remove_probes(period); });
  }
}

Result<> Operations::retry_move(VmIndex vm, bool other_host, bool optional, const Error& why) {
  if (optional) return {};
  if (stage_.now() > stage_.workload.duration) {
    return fail(Errc::conflict, "could not move {}: {}", stage_.workload.label(vm), why.message);
  }
  ++active_;
  stage_.timeline.at(stage_.now() + kAskAgain, [=, this] {
    --active_;
    return move(vm, other_host, false);
  });
  return {};
}

Result<> Operations::move(VmIndex vm, bool other_host, bool optional) {
  if (moving(vm)) return retry_move(vm, other_host, optional, {Errc::busy, "its last move has not finished"});
  const Result<std::string> to = stage_.targets.destination(vm, other_host);
  if (!to) return retry_move(vm, other_host, optional, to.error());
  const std::string from = stage_.watcher.placement(vm).primary;
  stage_.targets.latest.move_source = from;
  stage_.targets.latest.move_destination = *to;

  ++active_;
  moving_.push_back(vm);
  const FaultRecord planned{.kind = FaultKind::move, .at = stage_.now(), .servers = {from, *to}, .vms = {vm}};
  set_probes(planned, kMoveProbePeriod, true);
  const auto asked = [=, this](const Result<Json>& answer) -> Result<> {
    // One whose outcome is unknown may be under way.
    if (answer || answer.error().code == Errc::unknown) {
      stage_.tell(fmt::format("move of {} from {} to {}", stage_.workload.label(vm), from, *to));
      follow_move(stage_.faults.emplace_back(planned));
      return {};
    }
    end_move(planned);
    return retry_move(vm, other_host, optional, answer.error());
  };
  stage_.timeline.after(kLeadIn, [=, this] {
    ask("POST", fmt::format("{}/move?to={}", vm_target(stage_.vm_names[vm]), url_escape(*to)), asked);
  });
  return {};
}

void Operations::follow_move(FaultRecord& record) {
  ask("GET", vm_target(stage_.vm_names[record.vms.front()]),
      [this, &record](const Result<Json>& vm) -> Result<> {
        // Without the lease store the answer has no goal.
        const bool has_goal = vm && vm->at("goal").is_object();
        if (!has_goal || !vm->at("goal").at("primary").is_null() || vm->at("state") != "running") {
          stage_.timeline.after(kLeadIn, [this, &record] { follow_move(record); });
          return {};
        }
        if (vm->at("primary") != record.servers.back()) {
          stage_.tell(fmt::format("the move of {} was abandoned", stage_.workload.label(record.vms.front())));
        }
        stage_.timeline.after(kLeadIn, [this, &record] {
          record.healed = record.done = stage_.now();
          end_move(record);
        });
        return {};
      });
}

void Operations::end_move(const FaultRecord& record) {
  set_probes(record, kMoveProbePeriod, false);
  std::erase(moving_, record.vms.front());
  --active_;
}

void Operations::drain(const FaultPlan& plan, const std::string& host, bool replicas_too) {
  FaultRecord& record = stage_.faults.emplace_back(
      FaultRecord{.kind = FaultKind::drain, .at = stage_.now(), .servers = {host}});
  const std::vector<Placement> placements = stage_.watcher.placements();
  for (VmIndex vm = 0; vm < placements.size(); ++vm) {
    if (placements[vm].primary == host) record.vms.push_back(vm);
  }
  stage_.tell(fmt::format("drain of {}, with {} primaries", host, record.vms.size()));
  stage_.targets.latest.drained.push_back(host);
  set_probes(record, kDrainProbePeriod, true);
  ++active_;

  const auto uncordon = [this, host, &record] {
    ask_until_done(host_target(host, "uncordon"), [this, host, &record] {
      record.healed = stage_.now();
      Names& drained = stage_.targets.latest.drained;
      drained.erase(std::ranges::find(drained, host));
      --active_;
    });
  };
  const Seconds end = stage_.end_of(plan, record.at);
  const auto emptied = [this, host, end, &record] {
    const auto stays = [&](VmIndex vm) { return stage_.watcher.placement(vm).primary == host; };
    return stage_.now() >= end || std::ranges::none_of(record.vms, stays);
  };
  ask_until_done(host_target(host, replicas_too ? "drain?replicas=true" : "drain"), [=, this, &record] {
    stage_.timeline.when(kPoll, emptied, [=, this, &record]() -> Result<> {
      record.done = stage_.now();
      set_probes(record, kDrainProbePeriod, false);
      stage_.timeline.after(end - record.done, uncordon);
      return {};
    });
  });
}

Result<> Operations::stall(const FaultPlan& plan) {
  const Seconds now = stage_.now();
  const Seconds end = stage_.end_of(plan, now);
  stalled_until_ = std::max(stalled_until_, end);
  if (Result<> stalled = stage_.site.bank->stall(to_duration(stalled_until_ - now)); !stalled) return stalled;
  stage_.faults.push_back({.kind = FaultKind::service_stall,
                           .at = now,
                           .sure = stage_.now(),
                           .healed = end,
                           .servers = {std::string(kBank)}});
  stage_.tell(fmt::format("stall of the bank for {:.2f} s", end - now));
  ++active_;
  stage_.timeline.after(end - now, [this] { --active_; });
  return {};
}

}  // namespace keel::bench
