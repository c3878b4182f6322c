#include "host/front_door.h"

#include <spdlog/spdlog.h>

#include <random>

#include "host/api/deadline.h"
#include "host/descriptor_shares.h"
#include "protocol/wire/senders.h"

namespace keel::host {
namespace {

using gateway::Courier;

constexpr Duration kPollEvery = gateway::Hostnames::kPollEvery;
constexpr Duration kCutOff = kPollEvery * 7 / 2;
constexpr size_t kHostsToAsk = 6;
constexpr Duration kBetweenQuestions = 250ms;  // To one VM, however many strangers ask.

// On the core thread, which may have been long in coming to it.
void submit(const Services& services, Submission submission, Time sent_at, Callback<std::string> done,
            Courier::HasLeft has_left) {
  if (has_left && has_left()) return done(fail(Errc::unavailable, "its caller has left"));
  const Time began = steady_now();
  submission.count_wait(began - sent_at);
  auto answered = [&services, done = std::move(done), began,
                   counts = !submission.is_question](Result<Answer> answer) {
    if (counts && answer) services.metrics.inbox_answered(steady_now() - began);
    if (counts && !answer) services.metrics.inbox_failed(answer.error().code);
    done(std::move(answer).map([](Answer&& given) { return std::move(given.reply); }));
  };
  services.node.submit(std::move(submission), std::move(answered), std::move(has_left));
}

Courier::Ports ports_of(const Services& services, const Executor& own) {
  const auto submit_on_core = [&services, own](Submission submission, Callback<std::string> done,
                                               Courier::HasLeft has_left) {
    auto at_home = [own, done = std::move(done)](Result<std::string> reply) mutable {
      run_soon(own, [done = std::move(done), reply = std::move(reply)]() mutable { done(std::move(reply)); });
    };
    run_soon(services.core, [&services, submission = std::move(submission), sent_at = steady_now(),
                             at_home = std::move(at_home), has_left = std::move(has_left)]() mutable {
      submit(services, std::move(submission), sent_at, std::move(at_home), std::move(has_left));
    });
  };
  return {submit_on_core, steady_now, std::bind_front(run_after, own)};
}

}  // namespace

Result<> check_gateway_certificate(const HostConfig& config) {
  return config.gateway_address ? load_gateway_tls(config).map([](const Tls&) {}) : Result<>();
}

// Numbers begin at the time, above any floor that a VM has kept from this host's earlier lives.
FrontDoor::FrontDoor(const Services& services, IoThread& thread)
    : services_(services),
      thread_(thread),
      courier_(ports_of(services, thread.executor()), services.config.name, services.boot, wall_clock_ns()),
      keeper_(services),
      gateway_(
          thread.executor(), services.core, services.hostnames, courier_,
          {std::bind_front(&FrontDoor::reaches, this), std::bind_front(&HostnameKeeper::look_up, &keeper_),
           std::bind_front(tell_vm, std::cref(services))}),
      poller_(services.core) {}

Result<> FrontDoor::open() {
  const std::optional<Address>& address = services_.config.gateway_address;
  if (!address) {
    poll();
    return {};
  }
  const Result<Tls> tls =
      load_gateway_tls(services_.config, std::bind_front(&gateway::Gateway::asks_for_certificate, &gateway_));
  if (!tls) return pass_on(tls);
  tls_ = *tls;
  Result<> listening;
  thread_.call([&] { listening = gateway_.listen(*address, *tls, descriptor_shares().gateway); });
  return listening.map([this] { poll(); });
}

void FrontDoor::reload_certificate() const {
  if (const Result<> read = tls_ ? tls_->reload() : Result<>(); !read)
    spdlog::warn("gateway: {}", read.error().message);
}

void FrontDoor::leave() {
  leaving_ = true;
  update_readiness();
}

void FrontDoor::close() {
  leave();
  gateway_.close();
}

// An answer counts for longer than a failover takes, which is to be only a delay.
void FrontDoor::reaches(const gateway::Exposure& exposure, std::function<void(bool)> done) {
  ask_primary(exposure);
  const auto has_answered = [this, vm = exposure.vm_id] {
    const auto reach = reaches_.find(vm);
    return reach != reaches_.end() && steady_now() - reach->second.answered_at < kCutOff;
  };
  if (has_answered()) return done(true);
  run_after(services_.core, kBetweenQuestions,
            lifetime_.guard([has_answered, done = std::move(done)] { done(has_answered()); }));
}

// A question goes the way of a request, and the guest never sees it.
void FrontDoor::ask_primary(const gateway::Exposure& exposure) {
  Reach& reach = reaches_[exposure.vm_id];
  if (reach.is_asking || steady_now() - reach.asked_at < kBetweenQuestions) return;
  reach.is_asking = true;
  reach.asked_at = steady_now();
  services_.node.submit({.vm = exposure.vm,
                         .client = std::string(senders::kGatewayClient) + "check",
                         .owner = std::string(senders::kGateway) + services_.config.name.value,
                         .vm_id = exposure.vm_id,
                         .is_question = true},
                        lifetime_.guard([&reach](const Result<Answer>& answer) {
                          reach.is_asking = false;
                          if (answer) reach.answered_at = steady_now();
                        }));
}

void FrontDoor::poll() {
  std::erase_if(reaches_, [now = steady_now()](const auto& each) {
    return !each.second.is_asking && now - std::max(each.second.asked_at, each.second.answered_at) > kCutOff;
  });
  if (tls_) look_for_other_racks();
  services_.hostnames.refresh(lifetime_.guard([this](const Result<>& refreshed) {
    if (!refreshed) return;
    note_contact(store_answered_at_);
    keeper_.set_relay(std::nullopt);
  }));
  keeper_.tell_own_vms();
  update_readiness();
  poller_.after(kPollEvery, [this] { poll(); });
}

void FrontDoor::look_for_other_racks() {
  std::vector<HostId> others;
  for (const auto& [name, host] : services_.addresses.records()) {
    if (host.rack != services_.config.rack) others.push_back(name);
  }
  std::ranges::shuffle(others, std::minstd_rand(std::random_device()()));
  others.resize(std::min(others.size(), kHostsToAsk));
  const auto count = [this, asked = others.size()](const std::map<HostId, HostReport>& answers) {
    if (!answers.empty()) note_contact(any_answered_at_);
    if (!answers.empty() && 2 * answers.size() >= asked) note_contact(most_answered_at_);
    const auto relay =
        std::ranges::find_if(answers, [](const auto& each) { return !each.second.lacks_lease_store; });
    const bool needs_one = steady_now() - store_answered_at_ > kPollEvery * 3 / 2;
    keeper_.set_relay(needs_one && relay != answers.end() ? std::optional(relay->first) : std::nullopt);
  };
  if (others.empty()) return note_contact(any_answered_at_);
  // No VM can have this name, so the answers are small.
  services_.node.survey(others, "-", kPollEvery / 2, lifetime_.guard(count));
}

void FrontDoor::note_contact(Time& when) {
  when = steady_now();
  update_readiness();
}

// Requests need the other hosts. VMs run on without the lease store, or without many of the hosts, so neither
// loss alone must send every load balancer away.
void FrontDoor::update_readiness() {
  using enum gateway::Gateway::Readiness;
  const Time contact = std::max(std::min(store_answered_at_, any_answered_at_), most_answered_at_);
  const bool is_fit = steady_now() - contact < kCutOff && services_.hostnames.has_copy();
  gateway_.set_readiness(leaving_ ? stopping : is_fit ? ready : unfit);
}

}  // namespace keel::host
