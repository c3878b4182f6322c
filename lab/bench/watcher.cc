#include "bench/watcher.h"

#include <latch>
#include <thread>

namespace keel::bench {
namespace {

constexpr Duration kPing = 100ms;
constexpr Duration kPingTimeout = 400ms;
constexpr Seconds kOneSuspicion = 0.5;  // The backups of all of a host's VMs report it.
constexpr Duration kStartup = 2s;
constexpr Duration kEventWait = 1s;
constexpr Duration kEventTimeout = 2s;
constexpr Duration kBetweenReads = 10ms;  // So that a storm of events is not a storm of requests.

}  // namespace

void Silences::answered(Seconds at) {
  if (silent()) records_.back().healed = at;
  heard_ = at;
}

bool Silences::missed(const std::string& server, Seconds asked) {
  if (silent()) return false;
  records_.push_back(
      {.kind = FaultKind::silence, .at = heard_.value_or(asked), .sure = asked, .servers = {server}});
  return true;
}

bool SeenEvents::is_new(const Json& line) {
  const uint64_t number = line.value("seq", uint64_t{0});
  uint64_t& highest = highest_[line.value("boot", "")];
  if (number <= highest) return false;
  highest = number;
  return true;
}

LogCursors ends_of_logs(const Site& site) {
  LogCursors cursors;
  std::latch waiting(std::ssize(site.profile.hosts));
  IoThread thread("bench-logs");
  HttpClient http(thread.executor(), site.tls, {.spare_connections = 0});
  run_soon(thread.executor(), [&] {
    for (const auto& [name, address] : site.profile.hosts) {
      http.send(address, {.target = "/v1/hosts/-/events?after=end", .timeout = kEventTimeout},
                [&, host = name.value](Result<HttpResponse> response) {
                  cursors[host] = response ? response->headers["keel-cursor"] : "";
                  waiting.count_down();
                });
    }
  });
  waiting.wait();
  thread.stop();
  return cursors;
}

Watcher::Watcher(const Site& site, const Names& vms, const LogCursors& from, RunClock clock, Hooks hooks)
    : local_(site.local != nullptr),
      clock_(clock),
      hooks_(std::move(hooks)),
      http_(thread_.executor(), site.tls, {.spare_connections = 0}),
      placements_(vms.size()) {
  for (const std::string& name : vms) vms_.emplace(name, vms_.size());
  for (const auto& [name, address] : site.profile.hosts) {
    hosts_.push_back(std::make_unique<Host>(thread_.executor(), name.value, address));
    hosts_.back()->cursor = from.at(name.value);
  }
  run_soon(thread_.executor(), [this] {
    for (const auto& host : hosts_) {
      if (!local_) ping(*host);
      read_events(*host);
    }
  });
}

Watcher::~Watcher() { thread_.stop(); }

void Watcher::ping(Host& host) {
  const Time asked = steady_now();
  // The first pings wait behind handshakes and the events of set-up, which is no silence of the hosts.
  const Duration timeout = asked < started_ + kStartup ? kStartup : kPingTimeout;
  http_.send(host.address, {.target = "/healthz", .timeout = timeout},
             [=, this, &host](Result<HttpResponse> response) {
               const Time answered = steady_now();
               host.ping_timer.at(asked + kPing, [this, &host] { ping(host); });
               const Result<Json> health =
                   response.and_then([](const HttpResponse& got) { return parse_json(got.body); });
               const std::lock_guard lock(mutex_);
               if (health && health->contains("time_ns")) {
                 host.clock.sample(asked, health->at("time_ns"), answered);
                 host.silences.answered(clock_.of(answered));
               } else if (host.silences.missed(host.name, clock_.of(asked))) {
                 trouble_vms_of(host);
               }
             });
}

void Watcher::trouble_vms_of(const Host& host) const {
  for (VmIndex vm = 0; vm < placements_.size(); ++vm) {
    if (placements_.latest(vm).has_member(host.name)) hooks_.troubled(vm);
  }
}

// A partition from outside leaves the pings answered. And a ping times out so late that the wait for it would
// pass for an outage of the VMs that had only a backup there.
void Watcher::on_suspicion(VmIndex vm, Seconds at) {
  const auto host = std::ranges::find(hosts_, placements_.latest(vm).primary, &Host::name);
  if (host == hosts_.end() || at - (*host)->suspected_at < kOneSuspicion) return;
  (*host)->suspected_at = at;
  trouble_vms_of(**host);
}

void Watcher::read_events(Host& host) {
  const auto again = [this, &host](Duration delay) {
    host.events_timer.after(delay, [this, &host] { read_events(host); });
  };
  if (local_) host.clock.sample_own();
  if (!host.clock.known()) return again(kPing);

  std::string target = fmt::format("/v1/hosts/-/events?wait_ms={}", kEventWait / 1ms);
  if (!host.cursor.empty()) target += "&after=" + url_escape(host.cursor);
  const Time asked = steady_now();
  http_.send(host.address, {.target = target, .timeout = kEventTimeout},
             [=, this, &host](Result<HttpResponse> response) {
               if (!response || response->status != 200) return again(kPing);
               host.cursor = response->headers["keel-cursor"];
               const std::lock_guard lock(mutex_);
               if (response->body.empty()) host.read_to_end = asked + kEventWait;
               for (std::string_view rest = response->body; !rest.empty();) {
                 const std::string_view line = rest.substr(0, rest.find('\n'));
                 rest.remove_prefix(std::min(line.size() + 1, rest.size()));
                 // A power cut can tear a line.
                 const Result<Json> event = parse_json(line);
                 if (event && event->is_object() && host.seen.is_new(*event)) take_event(host, *event);
               }
               again(kBetweenReads);
             });
}

void Watcher::take_event(Host& host, const Json& line) {
  HostEvent event{.at = clock_.of(host.clock.convert_next(line.value("time_ns", int64_t{0}))),
                  .host = host.name,
                  .kind = line.value("kind", ""),
                  .replica = line.value("replica", ""),
                  .generation = line.value("generation", uint64_t{0}),
                  .detail = line.value("detail", "")};
  if (const std::string name = line.value("vm", ""); !name.empty()) {
    const auto vm = vms_.find(name);
    if (vm == vms_.end()) return;
    event.vm = vm->second;
    const size_t changes = placements_.changes(*event.vm).size();
    placements_.add(event);
    if (placements_.changes(*event.vm).size() > changes) {
      hooks_.placed(*event.vm, placements_.latest(*event.vm));
    }
    if (!local_ && event.kind == "suspected" && event.at > 0) on_suspicion(*event.vm, event.at);
  }
  events_.push_back(std::move(event));
}

Placement Watcher::placement(VmIndex vm) const {
  const std::lock_guard lock(mutex_);
  return placements_.latest(vm);
}

std::vector<Placement> Watcher::placements() const {
  const std::lock_guard lock(mutex_);
  std::vector<Placement> all;
  for (VmIndex vm = 0; vm < placements_.size(); ++vm) all.push_back(placements_.latest(vm));
  return all;
}

size_t Watcher::count_protected() const {
  const std::lock_guard lock(mutex_);
  size_t count = 0;
  for (VmIndex vm = 0; vm < placements_.size(); ++vm) count += placements_.latest(vm).is_protected ? 1 : 0;
  return count;
}

std::map<std::string, size_t> Watcher::takeovers() const {
  const std::lock_guard lock(mutex_);
  std::map<std::string, std::map<std::string, size_t>> by_reason;
  for (const HostEvent& event : events_) {
    if (event.kind == "claimed") ++by_reason[event.detail][event.host];
  }
  return by_reason[by_reason.contains("failover") ? "failover" : "handover"];
}

bool Watcher::silent(const std::string& host) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(
      hosts_, [&](const auto& known) { return known->name == host && known->silences.silent(); });
}

void Watcher::finish(Time deadline, History& history) {
  const Time since = steady_now();
  // A host elsewhere may stay down, and then its log is what was read before.
  const auto unread = [&](const auto& host) { return host->read_to_end < since && !host->silences.silent(); };
  for (;; std::this_thread::sleep_for(kBetweenReads)) {
    const std::lock_guard lock(mutex_);
    if (steady_now() > deadline || std::ranges::none_of(hosts_, unread)) break;
  }
  thread_.stop();
  for (const auto& host : hosts_) {
    if (unread(host))
      history.mishaps.push_back(fmt::format("the event log of {} could not be read", host->name));
    const std::vector<FaultRecord>& silences = host->silences.records();
    history.faults.insert(history.faults.end(), silences.begin(), silences.end());
  }
  history.events = std::move(events_);
}

}  // namespace keel::bench
