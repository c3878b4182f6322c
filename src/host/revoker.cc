#include "host/revoker.h"

#include <spdlog/spdlog.h>

#include <random>
#include <sstream>

#include "api/sha256.h"
#include "host/api/deadline.h"
#include "host/api/host_call.h"
#include "host/api/routes.h"
#include "host/durable_file.h"

namespace keel::host {
namespace {

constexpr const char* kFileName = "revoked.jsonl";
constexpr std::string_view kKeyPrefix = "/keel/revoked/";
// The digest of all that the last writer knew, so that a poll reads one small key.
constexpr const char* kDigestKey = "/keel/revoked-digest";
constexpr const char* kExchangeTarget = "/v1/revocations/exchange";
constexpr const char* kRecordHeader = "keel-host-record";  // The caller's own.
constexpr Duration kPoll = 1s;
constexpr Duration kFirstPoll = 200ms;  // Until it has caught up.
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
  patience_.after(kLongestHold, [this] { release_held(); });
}

void Revoker::add_routes(Router& router) {
  const auto on_core_of_this = [this](auto handler) {
    return [this, handler](const Exchange& exchange) {
      services_.on_core([this, handler, exchange] { (this->*handler)(exchange); });
    };
  };
  router.add(
      {"POST", "/v1/revocations", on_core_of_this(&Revoker::revoke), {"holder", "issued_until_ns", "keep"}});
  router.add(
      {"POST", kExchangeTarget, on_core_of_this(&Revoker::on_exchange), {}, Access::hosts, kMostBytes});
  router.add({"GET", "/v1/hosts/{host}/revocations", on_named_host(services_, list)});
}

void Revoker::admit(const ApiRoute& route, const Exchange& exchange, std::function<void()> serve) {
  if (caught_up_ || route.access == Access::anyone || route.access == Access::hosts) return serve();
  services_.on_core([this, exchange, serve = std::move(serve)] {
    auto decide = [this, exchange, serve] {
      if (const Result<> valid = revoked_.check(exchange.request().caller); !valid)
        return exchange.refuse(valid.error());
      // An operator must still be able to see what is wrong with a host that reaches nobody.
      if (caught_up_ || exchange.request().method == "GET") return serve();
      exchange.refuse(fail(Errc::unavailable, "{} has not reached the lease store since it started",
                           services_.config.name));
    };
    holding_ ? held_.push_back(std::move(decide)) : decide();
  });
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
  poller_.after(holding_ ? kFirstPoll : kPoll, [this] { poll(); });
  if (unsaved_) save([](const Result<>&) {});
  if (!introduced_ || syncing_ || steady_now() > synced_at_ + 2 * kPoll) ask_other_hosts();
  if (std::exchange(syncing_, true)) return;
  sync_with_store([this](const Result<>& synced) {
    syncing_ = false;
    if (!synced) return;
    synced_at_ = steady_now();
    if (!caught_up_) introduce();
    caught_up_ = true;
    release_held();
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
  std::erase(others, services_.config.name);
  std::vector<HostId> chosen;
  std::ranges::sample(others, std::back_inserter(chosen), kHostsAsked, std::mt19937(std::random_device()()));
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
              [this](const Result<std::string>& theirs) {
                if (!theirs) return;
                take(read_lines(*theirs));
                introduced_ = true;
                caught_up_ = true;
                release_held();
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
  const Set theirs = read_lines(request.body);
  take(theirs);
  if (!caught_up_) return exchange.refuse(fail(Errc::unavailable, "this host has not caught up either"));
  exchange.respond(
      {.body = lines_of(lacking(revoked_.list(), theirs)), .content_type = "application/x-ndjson"});
}

}  // namespace keel::host
