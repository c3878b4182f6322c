#include "host/revoker.h"

#include <spdlog/spdlog.h>

#include <random>
#include <sstream>

#include "api/revocation_time.h"
#include "api/sha256.h"
#include "host/api/deadline.h"
#include "host/api/forward.h"
#include "host/api/host_call.h"
#include "host/api/routes.h"
#include "host/durable_file.h"
#include "net/certificates.h"

namespace keel::host {
namespace {

constexpr const char* kFileName = "revoked.jsonl";
constexpr std::string_view kKeyPrefix = "/keel/revoked/";
// The digest of all that the last writer knew, so that a poll reads one small key.
constexpr const char* kDigestKey = "/keel/revoked-digest";
constexpr const char* kExchangeTarget = "/v1/revocations/exchange";
constexpr const char* kRecordHeader = "keel-host-record";  // The caller's own.
// A line of an exchange's answer, which older hosts skip.
constexpr std::string_view kBehindToo = "{\"behind\":true}\n";
constexpr const char* kRevokeTarget = "/v1/revocations";
constexpr Duration kPoll = 1s;
constexpr Duration kQuickPoll = 200ms;  // While requests are held.
constexpr Duration kLongestHold = 1s;
constexpr Duration kLargestSkew = 5min;
constexpr size_t kHostsAsked = 2;
constexpr size_t kMostRevocations = 10'000;
constexpr size_t kLongestSerial = 40;
constexpr size_t kMostBytes = 16 * MiB;

Json json_of(const Revocation& revocation) {
  return {{"holder", revocation.holder},
          {"issued_until_ns", revocation.issued_until_ns},
          {"keep", revocation.kept}};
}

std::string lines_of(const std::set<Revocation>& all) {
  std::string lines;
  for (const Revocation& revocation : all) lines += to_text(json_of(revocation)) + "\n";
  return lines;
}

// A line that a power cut tore was never confirmed, and is skipped.
std::set<Revocation> read_lines(const std::string& text) {
  std::set<Revocation> all;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    Json in = parse_json(line).value_or(Json());
    if (in.is_object() && in["holder"].is_string() && in["issued_until_ns"].is_number_integer() &&
        in["keep"].is_string())
      all.insert({in["holder"], in["issued_until_ns"], in["keep"]});
  }
  return all;
}

std::set<Revocation> lacking(const std::set<Revocation>& all, const std::set<Revocation>& present) {
  std::set<Revocation> rest;
  std::ranges::set_difference(all, present, std::inserter(rest, rest.end()));
  return rest;
}

// An empty set has none, so a cluster that has revoked nothing writes nothing.
std::string digest_of(const std::set<Revocation>& all) { return all.empty() ? "" : sha256(lines_of(all)); }

Result<Revocation> read_revocation(const Exchange& exchange) {
  const Result<Identity> holder = parse_holder(exchange.parameter("holder").value_or(""));
  if (!holder) return pass_on(holder);
  const auto now = static_cast<uint64_t>(wall_clock_ns());
  const Result<uint64_t> until = exchange.number("issued_until_ns", now);
  if (!until) return pass_on(until);
  if (std::cmp_greater(std::max(*until, now) - std::min(*until, now), kLargestSkew.count()))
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
// tell it of a revocation. Hosts' keys and the first operator's are not stopped by one anyway: etcd takes
// them.
bool allowed_while_behind(const ApiRoute& route, const HttpRequest& request) {
  const Identity& caller = request.caller;
  const bool trusted =
      caller.role == Role::host || (caller.role == Role::operator_ && caller.name == kFirstOperator);
  if (request.method == "GET") return trusted || route.access == Access::viewers;
  return trusted && route.pattern == kRevokeTarget;
}

void list(const Services& services, const Exchange& exchange) {
  Json all = Json::array();
  for (const Revocation& revocation : services.tls.revocations().list()) all.push_back(json_of(revocation));
  exchange.reply({{"revocations", std::move(all)}});
}

}  // namespace

Revoker::Revoker(const Services& services, Executor disk)
    : services_(services),
      disk_(std::move(disk)),
      revoked_(services.tls.revocations()),
      saved_(read_lines(read_all_lines(services.config.log_dir / kFileName, kMostBytes).value_or(""))),
      poller_(services.core),
      patience_(services.core) {
  revoked_.add(saved_);
  digest_ = digest_of(revoked_.list());
  unsaved_ = revoked_.list() != saved_;
  poller_.after({}, [this] { poll(); });
}

void Revoker::add_routes(Router& router) {
  const auto on_core_of_this = [this](auto handler) {
    return [this, handler](const Exchange& exchange) {
      services_.on_core([this, handler, exchange] {
        const Result<> timely = may_begin(exchange);
        timely ? (this->*handler)(exchange) : exchange.refuse(timely.error());
      });
    };
  };
  router.add(
      {"POST", kRevokeTarget, on_core_of_this(&Revoker::revoke), {"holder", "issued_until_ns", "keep"}});
  router.add(
      {"POST", kExchangeTarget, on_core_of_this(&Revoker::on_exchange), {}, Access::hosts, kMostBytes});
  router.add({"GET", "/v1/hosts/{host}/revocations", on_named_host(services_, list)});
}

void Revoker::admit(const ApiRoute& route, const Exchange& exchange, std::function<void()> serve) {
  const bool unconditional = route.access == Access::anyone || route.access == Access::hosts;
  auto decide = [this, &route, unconditional, exchange, serve = std::move(serve)] {
    // A request can lie in a socket's buffer from before the revocation closed its connection.
    if (const Result<> valid = revoked_.check(exchange.request().caller); !valid)
      return exchange.refuse(valid.error());
    if (unconditional || caught_up() || allowed_while_behind(route, exchange.request())) return serve();
    exchange.refuse(fail(Errc::unavailable,
                         "{} has not reached the lease store or another rack lately, so it may have missed a "
                         "revocation",
                         services_.config.name));
  };
  if (unconditional || caught_up()) return decide();
  services_.on_core([this, decide = std::move(decide)] {
    hold_if_behind();
    holding_ ? held_.push_back(decide) : decide();
  });
}

void Revoker::hold_if_behind() {
  if (caught_up() || std::exchange(behind_, true)) return;
  holding_ = true;
  patience_.after(kLongestHold, [this] { release_held(); });
  poller_.after({}, [this] { poll(); });
}

// An answer may have waited out a freeze, so it speaks only for the time of the question.
void Revoker::note_compared(Time asked_at) {
  trusted_until_ = std::max(trusted_until_.load(), asked_at + kRevocationsTrusted);
  if (!caught_up()) return;
  behind_ = false;
  all_behind_since_.reset();
  release_held();
}

void Revoker::release_held() {
  holding_ = false;
  for (const auto& decide : std::exchange(held_, {})) decide();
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
  save([](const Result<>& saved) {
    if (!saved) spdlog::warn("revocations are not on this host's disk: {}", saved.error().message);
  });
}

void Revoker::save(Callback<> done) {
  unsaved_ = false;
  run_soon(disk_, [this, done = std::move(done)] {
    const Set fresh = lacking(revoked_.list(), saved_);
    // The empty line ends one that was torn.
    const Result<uint64_t> written =
        fresh.empty() ? 0 : append_durably(services_.config.log_dir / kFileName, "\n" + lines_of(fresh));
    if (written) saved_.insert(fresh.begin(), fresh.end());
    services_.on_core([this, done, written] {
      unsaved_ = unsaved_ || !written;
      done(written.map([](uint64_t) {}));
    });
  });
}

void Revoker::poll() {
  hold_if_behind();
  const Time now = steady_now();
  poller_.after(holding_ ? kQuickPoll : kPoll, [this] { poll(); });
  if (unsaved_) save([](const Result<>&) {});
  if (!introduced_ || syncing_ || now > synced_at_ + kPoll * 3 / 2) ask_other_hosts();
  if (std::exchange(syncing_, true)) return;
  sync_with_store([this, now](const Result<>& synced) {
    syncing_ = false;
    if (!synced) return;
    if (std::exchange(synced_at_, now) == kLongAgo) introduce();
    note_compared(now);
  });
}

// Others list the hosts only about once a minute. If the lease store went down before that, nobody could name
// this one.
void Revoker::introduce() {
  services_.addresses.refresh([this](const Result<>&) { ask_other_hosts(); });
}

void Revoker::sync_with_store(const Callback<>& done) {
  services_.leases.get(kDigestKey, [this, done](const Result<Entry>& digest) {
    if (!digest) return done(pass_on(digest));
    digest->value == digest_ ? done({}) : merge_with_store(*digest, done);
  });
}

void Revoker::merge_with_store(const Entry& digest, const Callback<>& done) {
  services_.leases.list(
      std::string(kKeyPrefix), [this, digest, done](const Result<std::vector<Entry>>& entries) {
        if (!entries) return done(pass_on(entries));
        Set stored;
        for (const Entry& entry : *entries) stored.merge(read_lines(entry.value));
        take(stored);
        const Set missing = lacking(revoked_.list(), stored);
        struct Writes {
          size_t open;
          Result<> result;
        };
        // The digest goes last. If another host's gets in first, the next poll sees whether that one is
        // complete.
        const auto written =
            [this, digest, done, mine = digest_,
             writes = std::make_shared<Writes>(Writes{missing.size() + 1})](const Result<Swapped>& swapped) {
              if (!swapped) writes->result = pass_on(swapped);
              if (--writes->open > 0) return;
              if (writes->result && mine != digest.value)
                services_.leases.swap(kDigestKey, digest.revision, mine, [](const Result<Swapped>&) {});
              done(writes->result);
            };
        for (const Revocation& revocation : missing) {
          const std::string line = lines_of({revocation});
          services_.leases.swap(std::string(kKeyPrefix) + sha256(line), 0, line, written);
        }
        written(Swapped{});
      });
}

void Revoker::ask_other_hosts() {
  std::vector<HostId> others = services_.addresses.hosts();
  // Hosts of one rack can be cut off together, and then run no VM that would need them to go on.
  std::erase_if(others, [this](const HostId& host) {
    return services_.addresses.find(host)->rack == services_.config.rack;
  });
  const bool has_voucher = voucher_ && std::erase(others, *voucher_) > 0;
  std::vector<HostId> chosen;
  std::ranges::sample(others, std::back_inserter(chosen), kHostsAsked, std::mt19937(std::random_device()()));
  if (has_voucher) chosen.push_back(*voucher_);
  HttpFields headers;
  if (!services_.addresses.removed())
    headers[kRecordHeader] = encode_host(*services_.addresses.find(services_.config.name));
  for (const HostId& host : chosen) {
    call_host(services_, *services_.addresses.find(host),
              {.method = "POST",
               .target = kExchangeTarget,
               .body = lines_of(revoked_.list()),
               .headers = headers,
               .timeout = 2 * kPoll},
              [this, host, asked_at = steady_now()](const Result<std::string>& theirs) {
                if (theirs) on_answer(host, asked_at, *theirs);
              });
  }
}

// Hosts that stalled together while the store is down have only each other. They settle for that once the
// store and the rest have had their time to answer.
void Revoker::on_answer(const HostId& host, Time asked_at, const std::string& theirs) {
  take(read_lines(theirs));
  introduced_ = true;
  voucher_ = host;
  if (theirs.starts_with(kBehindToo)) {
    if (!all_behind_since_ || asked_at > *all_behind_since_ + kRevocationsTrusted)
      all_behind_since_ = steady_now();
    if (asked_at < *all_behind_since_ + kLongestHold / 2) return;
  }
  note_compared(asked_at);
}

void Revoker::on_exchange(const Exchange& exchange) {
  const HttpRequest& request = exchange.request();
  if (const auto stated = request.headers.find(kRecordHeader); stated != request.headers.end()) {
    const HostId caller{request.caller.name};
    const Result<HostRecord> record = decode_host({host_key(caller), stated->second, 1});
    if (record && record->name == caller) services_.addresses.introduce(*record);
  }
  const Set theirs = read_lines(request.body);
  take(theirs);
  if (trusted_until_.load() == kLongAgo)
    return exchange.refuse(fail(Errc::unavailable, "this host has not caught up since it started"));
  exchange.respond(
      {.body = std::string(caught_up() ? "" : kBehindToo) + lines_of(lacking(revoked_.list(), theirs)),
       .content_type = "application/x-ndjson"});
}

}  // namespace keel::host
