#include "host/revoker.h"

#include <spdlog/spdlog.h>

#include <random>

#include "client/revocation_time.h"
#include "client/sha256.h"
#include "host/api/deadline.h"
#include "host/api/forward.h"
#include "host/api/host_call.h"
#include "host/api/routes.h"
#include "host/gate/census.h"
#include "net/certificates.h"

namespace keel::host {
namespace {

constexpr const char* kExchangeTarget = "/v1/revocations/exchange";
constexpr const char* kRecordHeader = "keel-host-record";  // The caller's own.
constexpr const char* kRevokeTarget = "/v1/revocations";
constexpr Duration kPoll = 1s;
constexpr Duration kQuickPoll = 100ms;  // While requests are held.
constexpr Duration kLongestHold = 1s;
constexpr Duration kLargestSkew = 5min;
constexpr size_t kHostsAsked = 2;
constexpr size_t kMostRevocations = 10'000;
constexpr size_t kLongestSerial = 40;

// An empty set has none, so a cluster that has revoked nothing writes nothing.
std::string digest_of(const std::set<Revocation>& all) { return all.empty() ? "" : sha256(lines_of(all)); }

Result<Revocation> read_revocation(const Exchange& exchange) {
  const Result<Identity> holder = parse_holder(exchange.parameter("holder").value_or(""));
  if (!holder) return pass_on(holder);
  const auto now = static_cast<uint64_t>(wall_clock_ns());
  const Result<uint64_t> until = exchange.number("issued_until_ns", now);
  if (!until) return pass_on(until);
  const Result<uint64_t> restored = exchange.number("restored", 0);
  if (!restored) return pass_on(restored);
  const uint64_t earlier = *restored != 0 ? now : std::min(*until, now);
  if (std::cmp_greater(std::max(*until, now) - earlier, kLargestSkew.count()))
    return fail(Errc::invalid, "the caller's clock and this host's are over {} minutes apart",
                kLargestSkew / 1min);
  const Revocation revocation{holder->holder(), static_cast<int64_t>(*until),
                              exchange.parameter("keep").value_or("")};
  if (revocation.kept.size() > kLongestSerial ||
      revocation.kept.find_first_not_of("0123456789ABCDEF") != std::string::npos)
    return fail(Errc::invalid, "keep must be a serial number, as `openssl x509 -serial` prints it");
  if (revocation.covers(exchange.request().caller))
    return fail(Errc::conflict,
                "that would revoke the certificate that asks for it: keep that one, or use another");
  return revocation;
}

// Somebody must be able to see what is wrong with a host that reaches nobody, to rescue a VM from it, and to
// tell it of a revocation.
bool allowed_while_behind(const ApiRoute& route, const HttpRequest& request) {
  const Identity& caller = request.caller;
  const bool trusted =
      caller.role == Role::host || (caller.role == Role::operator_ && caller.name == kFirstOperator);
  if (request.method == "GET") return trusted || route.access == Access::viewers;
  return trusted && route.pattern == kRevokeTarget;
}

void list(const Services& services, const Exchange& exchange) {
  Json all = Json::array();
  const std::set<Revocation> known = services.tls.revocations().list();
  for (const Revocation& revocation : known) all.push_back(json_of(revocation));
  const Result<uint64_t> with_store = exchange.number("stored", 0);
  if (!with_store) return exchange.refuse(with_store.error());
  if (*with_store != 0) {
    const auto reply = [exchange, all, digest = digest_of(known)](const Result<Entry>& stored) {
      exchange.reply({{"revocations", all}, {"stored", stored && stored->value == digest}});
    };
    return services.leases.get(kRevokedDigestKey,
                               with_deadline<Entry>(services.core, kPoll, kStoreIsLate, reply));
  }
  const Result<uint64_t> with_gates = exchange.number("gates", 0);
  if (!with_gates) return exchange.refuse(with_gates.error());
  if (*with_gates == 0) return exchange.reply({{"revocations", std::move(all)}});
  ask_for_gates(services, 2s, [&services, exchange, all](const GateCensus& census) {
    Json answer{{"revocations", all}, {"gates", Json::object()}, {"one_way_gates", Json::array()}};
    for (const auto& [member, gating] : census) {
      answer["gates"][to_string(member)] = gating == Gating::silent ? Json() : Json(gating != Gating::none);
      if (gating == Gating::inward || gating == Gating::ready)
        answer["one_way_gates"].push_back(to_string(member));
    }
    ask_for_old_banks(services, 2s, [exchange, answer](const Json& banks) {
      Json whole = answer;
      whole["old_banks"] = banks;
      exchange.reply(whole);
    });
  });
}

}  // namespace

Result<> check_sender(const Revocations& revoked, const Submission& submission) {
  Result<Identity> sender = parse_holder(submission.owner);
  if (!sender || submission.serial.empty()) return {};
  sender->serial = submission.serial;
  sender->issued_ns = submission.issued_ns;
  return revoked.check(*sender);
}

Revoker::Revoker(const Services& services, Executor disk)
    : services_(services),
      disk_(std::move(disk)),
      revoked_(services.tls.revocations()),
      file_(services.config.log_dir, revoked_),
      banks_(services),
      digest_(digest_of(revoked_.list())),
      poller_(services.core),
      patience_(services.core) {
  banks_.send();
  poller_.after({}, [this] { poll(); });
}

void Revoker::add_routes(Router& router) {
  const auto to_revoke = [this](const Exchange& exchange) {
    begin_on_core(services_, exchange, [this, exchange] { revoke(exchange); });
  };
  // Each revocation in a list has its time, so a late one does no harm.
  const auto to_exchange = [this](const Exchange& exchange) {
    services_.on_core([this, exchange] {
      const Result<> timely = may_begin(exchange);
      timely ? on_exchange(exchange) : exchange.refuse(timely.error());
    });
  };
  router.add({"POST", kRevokeTarget, to_revoke, {"holder", "issued_until_ns", "keep", "restored"}});
  router.add({"POST", kExchangeTarget, to_exchange, {}, Access::hosts, kMostRevokedBytes});
  router.add({"GET", "/v1/hosts/{host}/revocations", on_named_host(services_, list), {"gates", "stored"}});
}

void Revoker::admit(const ApiRoute& route, const Exchange& exchange, std::function<void()> serve) {
  if (route.access == Access::anyone || route.access == Access::hosts || has_the_store())
    return pass(exchange, serve);
  services_.on_core([this, &route, exchange, serve = std::move(serve)] {
    hold({exchange, serve, allowed_while_behind(route, exchange.request())});
  });
}

// A request can lie in a socket's buffer from before the revocation closed its connection.
void Revoker::pass(const Exchange& exchange, const std::function<void()>& serve) {
  const Result<> valid = revoked_.check(exchange.request().caller);
  valid ? serve() : exchange.refuse(valid.error());
}

bool Revoker::has_the_store() const { return steady_now() < synced_at_.load() + kRevocationsTrusted; }

std::vector<HostId> Revoker::hosts_of(const std::string& vm) const {
  std::vector<HostId> hosts;
  const VmRecord* record = services_.node.known_record(vm);
  if (record == nullptr || record->goal.deleted) return hosts;
  for (const Member& member : record->members) hosts.push_back(member.host);
  return hosts;
}

// Nothing for a host that knows no other, since it would be its own majority.
std::vector<HostId> Revoker::all_hosts() const {
  std::vector<HostId> hosts;
  for (const auto& [host, record] : services_.addresses.records()) hosts.push_back(host);
  if (hosts.size() == 1) hosts.clear();
  return hosts;
}

bool Revoker::compared_with_most_of(const std::vector<HostId>& hosts) const {
  const Time since = steady_now() - kRevocationsTrusted;
  const auto compared = [&](const HostId& host) {
    const auto peer = peers_.find(host);
    return host == services_.config.name || (peer != peers_.end() && peer->second.compared_at > since);
  };
  return 2 * std::ranges::count_if(hosts, compared) > std::ssize(hosts);
}

bool Revoker::caught_up_for(const std::string& vm) const {
  return has_the_store() || compared_with_most_of(hosts_of(vm)) || compared_with_most_of(all_hosts());
}

// A VM's own hosts are asked before their last answers run out, so that steady requests never wait.
void Revoker::hold(Held request) {
  if (has_the_store()) return pass(request.exchange, request.serve);
  const Time now = steady_now();
  if (!behind_since_) {
    behind_since_ = now;
    poller_.after({}, [this] { poll(); });
  }
  request.until = (request.allowed_while_behind ? *behind_since_ : now) + kLongestHold;
  const std::vector<HostId> own = hosts_of(request.exchange.names().vm);
  ask(own);
  if (settle(request)) return;
  if (own.empty()) ask(all_hosts());
  if (held_.empty()) patience_.after(kQuickPoll, [this] { look_further(); });
  held_.push_back(std::move(request));
}

// False if it is to wait on.
bool Revoker::settle(const Held& request) {
  const bool caught_up = caught_up_for(request.exchange.names().vm);
  if (!caught_up && steady_now() < request.until) return false;
  if (caught_up || request.allowed_while_behind || !revoked_.check(request.exchange.request().caller)) {
    pass(request.exchange, request.serve);
  } else {
    request.exchange.refuse(fail(Errc::unavailable,
                                 "{} has not reached the lease store or enough other hosts lately, so it may "
                                 "have missed a revocation",
                                 services_.config.name));
  }
  return true;
}

void Revoker::settle_held() {
  for (Held& request : std::exchange(held_, {})) {
    if (!settle(request)) held_.push_back(std::move(request));
  }
}

// This host's record of a VM may be missing or old.
void Revoker::look_further() {
  settle_held();
  if (held_.empty()) return;
  patience_.after(kQuickPoll, [this] { look_further(); });
  ask(all_hosts());
}

void Revoker::revoke(const Exchange& exchange) {
  const Result<Revocation> revocation = read_revocation(exchange);
  if (!revocation) return exchange.refuse(revocation.error());
  if (revoked_.list().size() >= kMostRevocations)
    return exchange.refuse(fail(Errc::too_large, "a cluster keeps {} revocations at most", kMostRevocations));
  take({*revocation});
  const auto stored = [this, exchange, answer = json_of(*revocation)](const Result<>& in_store) {
    if (in_store) return exchange.reply(answer);
    save([exchange, answer](const Result<>& saved) {
      if (saved) return exchange.reply(answer);
      exchange.refuse(
          fail(Errc::unknown, "it is in force here, but not yet stored: {}", saved.error().message));
    });
  };
  sync_with_store(with_deadline<void>(services_.core, kPoll / 2, kStoreIsLate, stored));
}

void Revoker::take(const Set& more) {
  if (!revoked_.add(more)) return;
  digest_ = digest_of(revoked_.list());
  banks_.send();
  save([](const Result<>& saved) {
    if (!saved) spdlog::warn("revocations are not on this host's disk: {}", saved.error().message);
  });
}

void Revoker::save(Callback<> done) {
  unsaved_ = false;
  run_soon(disk_, [this, done = std::move(done)] {
    services_.on_core([this, done, saved = file_.save()] {
      unsaved_ = unsaved_ || !saved;
      done(saved);
    });
  });
}

void Revoker::poll() {
  const Time now = steady_now();
  if (!has_the_store() && !behind_since_) behind_since_ = now;
  const bool just_behind = behind_since_ && now < *behind_since_ + kLongestHold;
  poller_.after(just_behind ? kQuickPoll : kPoll, [this] { poll(); });
  if (unsaved_) save([](const Result<>&) {});
  if (!introduced_ || syncing_ || now > synced_at_.load() + kPoll * 3 / 2) ask_a_few_hosts();
  if (std::exchange(syncing_, true)) return;
  sync_with_store([this, now](const Result<>& synced) {
    syncing_ = false;
    if (!synced) return;
    if (synced_at_.exchange(now) == kLongAgo) introduce();
    if (has_the_store()) behind_since_.reset();
    settle_held();
  });
}

// Others list the hosts only about once a minute. If the lease store went down before that, nobody could name
// this one.
void Revoker::introduce() {
  services_.addresses.refresh([this](const Result<>&) { ask_a_few_hosts(); });
}

void Revoker::sync_with_store(const Callback<>& done) {
  services_.leases.get(kRevokedDigestKey, [this, done](const Result<Entry>& digest) {
    if (!digest) return done(pass_on(digest));
    digest->value == digest_ ? done({}) : merge_with_store(*digest, done);
  });
}

void Revoker::merge_with_store(const Entry& digest, const Callback<>& done) {
  services_.leases.list(
      std::string(kRevokedKeyPrefix), [this, digest, done](const Result<std::vector<Entry>>& entries) {
        if (!entries) return done(pass_on(entries));
        Set stored;
        for (const Entry& entry : *entries) stored.merge(revocations_in(entry.value));
        take(stored);
        const Set missing = lacking(revoked_.list(), stored);
        struct Writes {
          size_t open;
          Result<> result;
        };
        // The digest goes last. If another host's gets in first, the next poll sees whether that one is
        // complete.
        const auto written = [this, digest, done, mine = digest_,
                              writes = std::make_shared<Writes>(Writes{missing.size() + 1})](
                                 const Result<Swapped>& swapped) {
          if (!swapped) writes->result = pass_on(swapped);
          if (--writes->open > 0) return;
          if (writes->result && mine != digest.value)
            services_.leases.swap(kRevokedDigestKey, digest.revision, mine, [](const Result<Swapped>&) {});
          done(writes->result);
        };
        for (const Revocation& revocation : missing) {
          const std::string line = lines_of({revocation});
          services_.leases.swap(std::string(kRevokedKeyPrefix) + sha256(line), 0, line, written);
        }
        written(Swapped{});
      });
}

void Revoker::ask_a_few_hosts() {
  std::vector<HostId> others = all_hosts();
  std::erase(others, services_.config.name);
  std::vector<HostId> chosen;
  std::ranges::sample(others, std::back_inserter(chosen), kHostsAsked, std::mt19937(std::random_device()()));
  ask(chosen);
}

// Leaves out those whose answers are recent or awaited.
void Revoker::ask(const std::vector<HostId>& hosts) {
  const Time now = steady_now();
  for (const HostId& host : hosts) {
    const HostRecord* record = services_.addresses.find(host);
    if (record == nullptr || host == services_.config.name) continue;
    Peer& peer = peers_[host];
    if (peer.asking || now < peer.compared_at + kPoll / 2 || now < peer.asked_at + kQuickPoll) continue;
    peer.asking = true;
    peer.asked_at = now;
    HttpFields headers;
    if (!services_.addresses.removed())
      headers[kRecordHeader] = encode_host(*services_.addresses.find(services_.config.name));
    call_host(services_, *record,
              {.method = "POST",
               .target = kExchangeTarget,
               .body = lines_of(revoked_.list()),
               .headers = headers,
               .timeout = 2 * kPoll},
              [this, &peer](const Result<std::string>& theirs) {
                peer.asking = false;
                if (!theirs) return;
                take(revocations_in(*theirs));
                introduced_ = true;
                peer.compared_at = peer.asked_at;
                settle_held();
              });
  }
}

void Revoker::on_exchange(const Exchange& exchange) {
  const HttpRequest& request = exchange.request();
  if (const auto stated = request.headers.find(kRecordHeader); stated != request.headers.end()) {
    const HostId caller{request.caller.name};
    const Result<HostRecord> record = decode_host({host_key(caller), stated->second, 1});
    if (record && record->name == caller) services_.addresses.introduce(*record);
  }
  const Set theirs = revocations_in(request.body);
  take(theirs);
  // Its disk may be new, and it would then vouch for an empty list.
  if (!introduced_ && synced_at_.load() == kLongAgo) {
    ask({HostId{request.caller.name}});
    return exchange.refuse(fail(Errc::unavailable, "this host has not caught up since it started"));
  }
  exchange.respond(
      {.body = lines_of(lacking(revoked_.list(), theirs)), .content_type = "application/x-ndjson"});
}

}  // namespace keel::host
