#include "client/client.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <random>
#include <set>

#include "client/errors.h"
#include "net/tcp_health.h"
#include "net/timer.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

constexpr Duration kStagger = 40ms;  // Before another host joins the race to be chosen.
constexpr Duration kProbe = 3s;
constexpr Duration kLookUp = 10s;       // More for a first probe, as two name servers may be down.
constexpr Duration kSuspicion = 250ms;  // A call with no answer for this long has its host probed.
constexpr Duration kFrozen = 600ms;     // With no answer to that probe either, other hosts are.
// In place of both, for an inbox request. That is safe to repeat, so it can follow as fast as its VM.
constexpr Duration kFirstPatience = 80ms;  // It doubles with each attempt, in case the hosts are only slow.
constexpr int kAttempts = 4;
constexpr int kUnavailable = 503;

constexpr Duration kSecondOpinion = 2s;  // Longer than a failover, during which no host can answer.

// How a call is repeated.
enum class Kind : uint8_t { once, repeatable, inbox };

// These come from what the VM has committed about an inbox's number.
bool settles_number(Errc code) {
  return code == Errc::conflict || code == Errc::too_old || code == Errc::abandoned;
}

// A refusal speaks only for its own attempt, so it cannot settle an earlier one that went unanswered.
Result<HttpResponse> after_doubt(const HttpCall& call, Kind kind, HttpResponse response) {
  Result<HttpResponse> checked = check_response(std::move(response));
  // To the deleter of one VM, that it is gone is success, whichever attempt did it.
  const bool deletes_vm = call.method == "DELETE" && call.target.find("?id=") != std::string::npos;
  if (checked || (deletes_vm && checked.error().code == Errc::not_found)) return checked;
  Error& error = checked.error();
  if (error.is(reason::kOnlyTry)) error.reason.clear();
  if (is_failed_restart(error) || (kind == Kind::inbox && settles_number(error.code)) ||
      error.code == Errc::unknown)
    return checked;
  return fail(Errc::unknown, "{}; but an earlier attempt has had no answer, and may have taken effect",
              error.message);
}

// Reads and requests for guests share a connection.
HttpCall changes_apart(HttpCall call) {
  const bool is_for_a_guest =
      call.method == "PUT" && call.target.find("/inbox/", std::strlen("/v1/vms/")) != std::string::npos;
  call.on_own_connection = call.method != "GET" && !is_for_a_guest;
  return call;
}

bool shows_a_primary(const Json& vm) {
  const std::string state = vm.value("state", "");
  return state != "unknown" && state != "paused";
}

// The same `request` in each attempt tells a repeat from a second call with the same program.
std::string new_request() {
  std::random_device random;
  return fmt::format("request={:08x}{:08x}", random(), random());
}

std::string stop_parameters(const RestartOptions& options) {
  std::string query = options.spare_requests ? "&spare_requests=true" : "";
  if (options.once) query += "&once=true";
  if (options.probe) query += "&probe=true";
  if (options.kill) query += "&kill=true";
  if (options.rollout) query += fmt::format("&rollout={}", *options.rollout);
  if (options.finish_within) query += fmt::format("&finish_within_ms={}", *options.finish_within / 1ms);
  if (options.grace) query += fmt::format("&grace_ms={}", *options.grace / 1ms);
  return query;
}

// A host of 0.6.0 says only that it does not know the parameter.
Error blame_older_host(Error error) {
  if (error.code == Errc::invalid && error.message.ends_with("has no parameter safe_to_end"))
    error.message += ": this host or the VM's primary is yet to be upgraded";
  return error;
}

std::string declaration_parameters(const Declarations& declarations) {
  std::string query;
  if (declarations.kind) query += "&kind=" + url_escape(*declarations.kind);
  if (declarations.run) query += "&run=" + url_escape(*declarations.run);
  if (declarations.reconciles) query += fmt::format("&reconciles={}", *declarations.reconciles);
  if (const auto& grace = declarations.grace)
    query += "&own_grace_ms=" + (*grace ? std::to_string(**grace / 1ms) : "");
  if (declarations.safe_to_end) query += "&safe_to_end=" + url_escape(*declarations.safe_to_end);
  return query;
}

// Without its body, which is `spec.program`.
HttpCall program_call(std::string method, std::string_view target, const VmSpec& spec, Duration timeout) {
  std::string query = new_request() + "&program=" + url_escape(spec.program_name);
  if (!spec.environment.empty()) query += "&env=" + url_escape(to_text(spec.environment));
  if (!spec.secrets.empty()) query += "&secrets=" + url_escape(to_text(spec.secrets));
  if (spec.http_port) query += fmt::format("&http={}", *spec.http_port);
  if (spec.outlets) query += "&outlets=" + url_escape(*spec.outlets);
  if (spec.restart) query += "&restart=" + url_escape(*spec.restart);
  if (spec.health) query += "&health=" + url_escape(*spec.health);
  query += declaration_parameters(spec.declarations);
  if (spec.differences_of) query += "&root=" + *spec.differences_of;
  if (spec.start_within) query += fmt::format("&start_within_ms={}", *spec.start_within / 1ms);
  if (spec.up_after) query += fmt::format("&up_after_ms={}", *spec.up_after / 1ms);
  return {.method = std::move(method),
          .target = fmt::format("{}?{}", target, query),
          .content_type = "application/octet-stream",
          .timeout = timeout};
}

}  // namespace

class ApiClient::Session {
 public:
  Session(const Profile& profile, const Tls& tls)
      : hosts_(profile.hosts), http_(context_.get_executor(), tls, {.http2 = true, .spare_connections = 0}) {
    for (const auto& [name, address] : hosts_) order_.push_back(address);
    std::ranges::shuffle(order_, std::mt19937(std::random_device()()));
  }

  const Address* address_of(const HostId& host) const {
    const auto found = hosts_.find(host);
    return found == hosts_.end() ? nullptr : &found->second;
  }

  Result<HttpResponse> ask_one(const Address& host, const HttpCall& call) {
    const Pending pending(*this, host, call);
    while (!pending.result) context_.run_one();
    return std::move(*pending.result);
  }

  // The next call goes to another host, if any answers.
  void shun_front() {
    if (!choose(1)) leave_front();
  }

  // The same, but false once every host that answers is in `tried`, or most of all hosts are.
  bool try_another(std::vector<Address>& tried) {
    tried.push_back(order_.front());
    return 2 * tried.size() <= order_.size() && choose(1) && std::ranges::count(tried, order_.front()) == 0;
  }

  // It joins the next race last.
  void leave_front() {
    std::ranges::rotate(order_, order_.begin() + 1);
    chosen_ = false;
  }

  // The next call goes to `host`. False if it would have anyway, or if that does not answer promptly.
  bool turn_to(const HostId& host) {
    const Address* address = address_of(host);
    const auto place = address == nullptr ? order_.end() : std::ranges::find(order_, *address);
    if (place == order_.begin() || place == order_.end() || !ask_one(*place, probe(kFrozen))) return false;
    std::ranges::rotate(order_, place);
    chosen_ = true;
    return true;
  }

  void prefer(const std::set<HostId>& preferred) {
    std::ranges::stable_partition(order_, [&](const Address& address) {
      return std::ranges::any_of(
          hosts_, [&](const auto& host) { return host.second == address && preferred.contains(host.first); });
    });
  }

  void add_host(const HostId& host, Address address) { hosts_[host] = std::move(address); }

  // Each attempt sends a copy of the call. A `large_body` stands in for its body, to spare yet another.
  Result<HttpResponse> ask_any(const HttpCall& call, Kind kind, std::string_view large_body = {}) {
    Time forgotten_at = kLongAgo;
    Result<HttpResponse> response = ask_in_turn(call, kind, large_body, forgotten_at);
    was_in_doubt_ = forgotten_at != kLongAgo;
    // A host that was cut off with the change may make it until then, which must not be after the next one.
    if (steady_now() < forgotten_at) context_.run_until(forgotten_at);
    return response;
  }

  bool was_in_doubt() const { return was_in_doubt_; }
  void act_for_rollout(std::string driver) { driver_ = std::move(driver); }

 private:
  Result<HttpResponse> ask_in_turn(const HttpCall& call, Kind kind, std::string_view large_body,
                                   Time& forgotten_at) {
    const int attempts = kind == Kind::once ? 1 : kind == Kind::inbox ? kAttempts + 2 : kAttempts;
    std::optional<HttpResponse> unavailable;
    Error last;
    bool may_have_acted = false;
    const Time deadline = steady_now() + call.timeout;
    for (int attempt = 0; attempt < attempts && steady_now() < deadline; ++attempt) {
      if (const Result<> chosen = chosen_ ? Result<>() : choose(0); !chosen) {
        last = chosen.error();
        break;
      }
      Result<HttpResponse> response =
          kind == Kind::inbox
              ? ask_chosen(call, {}, kFirstPatience, kFirstPatience * (1 << attempt), &may_have_acted)
              : ask_chosen(call, large_body, kSuspicion, kFrozen);
      // That may be this host's own trouble, such as a cut from the lease store, so one more is asked.
      if (response && response->status == kUnavailable && !unavailable && !may_have_acted &&
          kind != Kind::once && order_.size() > 1) {
        unavailable = std::move(*response);
        shun_front();
        continue;
      }
      if (response) return may_have_acted ? after_doubt(call, kind, std::move(*response)) : response;
      last = response.error();
      if (last.code != Errc::unknown || call.method == "GET") continue;
      may_have_acted = true;
      if (kind != Kind::inbox) forgotten_at = steady_now() + kCloseWatch;
    }
    if (unavailable && !may_have_acted) return std::move(*unavailable);
    if (last.code == Errc::forbidden && !may_have_acted) return tl::unexpected(last);
    return fail(may_have_acted ? Errc::unknown : Errc::unavailable, "no host answers: {}", last.message);
  }

  // A call in flight, cancelled when it goes out of scope.
  struct Pending {
    Pending(Session& session, const Address& host, HttpCall call)
        : http(session.http_),
          id(http.send(host, changes_apart(std::move(call)),
                       [this](Result<HttpResponse> r) { result = std::move(r); })) {}
    Pending(const Pending&) = delete;
    ~Pending() {
      if (!result) http.cancel(id);
    }
    bool answered() const { return result && *result; }

    HttpClient& http;
    mutable std::optional<Result<HttpResponse>> result;
    HttpClient::CallId id;
  };

  static HttpCall probe(Duration timeout = kProbe) { return {.target = "/healthz", .timeout = timeout}; }

  template <class Condition>
  bool wait(Duration most, Condition done) {
    const Time deadline = steady_now() + most;
    while (!done() && context_.run_one_until(deadline) > 0) {
    }
    return done();
  }

  // Probes the hosts from `first` on, in a staggered race, and moves the winner to the front. It gives up
  // when `rival`, a call to the present front, ends.
  Result<> choose(size_t first, const Pending* rival = nullptr) {
    const Duration look_up = first == 0 ? kLookUp : Duration{};
    std::deque<Pending> probes;
    const auto winner = [&] { return std::ranges::find_if(probes, &Pending::answered); };
    const auto decided = [&] { return winner() != probes.end() || (rival != nullptr && rival->result); };
    const auto all_failed = [&] {
      return std::ranges::all_of(probes, [](const Pending& p) { return p.result.has_value(); });
    };
    for (size_t next = first; next < order_.size() && !decided(); ++next) {
      probes.emplace_back(*this, order_[next], probe(look_up + kProbe));
      wait(kStagger, [&] { return decided() || probes.back().result; });
    }
    wait(look_up + 2 * kProbe, [&] { return decided() || all_failed(); });
    if (winner() == probes.end()) {
      if (!probes.empty() && probes.front().result) return pass_on(*probes.front().result);
      return fail(Errc::unavailable, "no other host answered");
    }
    std::ranges::rotate(order_, order_.begin() + static_cast<ptrdiff_t>(first) + (winner() - probes.begin()));
    chosen_ = true;
    return {};
  }

  // A slow answer is normal, as when a VM is failing over. A host that also ignores a probe is frozen.
  // One that is cut from the VM's primary answers probes, so with `in_doubt` the next host is asked as well.
  Result<HttpResponse> ask_chosen(const HttpCall& call, std::string_view large_body, Duration suspicion,
                                  Duration frozen, bool* in_doubt = nullptr) {
    const Address host = order_.front();
    HttpCall whole = call;
    whole.body += large_body;
    if (!driver_.empty()) whole.headers.emplace(kRolloutHeader, driver_);
    const Pending pending(*this, host, std::move(whole));
    std::optional<Pending> second;
    const Time second_due = steady_now() + kSecondOpinion;
    const auto second_won = [&] { return second && second->answered() && (*second->result)->status == 200; };
    const auto ended = [&] { return pending.result || second_won(); };
    while (!wait(suspicion, ended)) {
      if (in_doubt != nullptr && !second && order_.size() > 1 && steady_now() >= second_due) {
        second.emplace(*this, order_[order_.front() == host ? 1 : 0], call);
        *in_doubt = true;
      }
      const Pending check(*this, host, probe());
      if (wait(frozen, [&] { return ended() || check.answered(); })) continue;
      if (choose(1, &pending) && !ended()) return fail(Errc::unknown, "{} went silent", host);
    }
    if (!pending.answered() && order_.front() == host) leave_front();
    return std::move(second_won() ? *second->result : *pending.result);
  }

  std::map<HostId, Address> hosts_;
  std::vector<Address> order_;
  bool chosen_ = false;  // The front of `order_` answered lately.
  bool was_in_doubt_ = false;
  std::string driver_;
  boost::asio::io_context context_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> busy_{context_.get_executor()};
  HttpClient http_;
};

ApiClient::ApiClient(const Profile& profile, Tls tls)
    : tls_(std::move(tls)), session_(std::make_unique<Session>(profile, tls_)) {}
ApiClient::ApiClient(ApiClient&&) noexcept = default;
ApiClient::~ApiClient() = default;

Result<ApiClient> ApiClient::open(const Profile& profile) {
  if (profile.hosts.empty()) return fail(Errc::invalid, "the profile lists no host");
  const Result<Tls> tls = Tls::load(profile.tls);
  if (!tls) return pass_on(tls);
  return ApiClient(profile, *tls);
}

Result<HttpResponse> ApiClient::call(const HttpCall& call) {
  return session_->ask_any(call, Kind::repeatable).and_then(check_response);
}

Result<HttpResponse> ApiClient::call_once(const HttpCall& call) {
  return session_->ask_any(call, Kind::once).and_then(check_response);
}

void ApiClient::act_for_rollout(std::string driver) { session_->act_for_rollout(std::move(driver)); }

bool ApiClient::was_in_doubt() const { return session_->was_in_doubt(); }

Result<HttpResponse> ApiClient::call_host(const HostId& host, std::string_view route, HttpCall call) {
  call.target = fmt::format("/v1/hosts/{}{}", url_escape(host.value), route);
  const auto learn = [this](const HostId& name, const std::string& text) {
    const Result<Address> address = parse_address(text);
    if (address && session_->address_of(name) == nullptr) session_->add_host(name, *address);
  };
  if (session_->address_of(host) == nullptr) {
    const Result<Json> known = get("/v1/hosts/-/peers");
    if (!known) return pass_on(known);
    for (const auto& [name, address] : known->at("peers").items()) learn({name}, address);
  }
  // It may have just joined. This comes last, since it reads every VM's record and surveys every host.
  if (session_->address_of(host) == nullptr) {
    const Result<Json> listed = get("/v1/hosts");
    if (!listed) return pass_on(listed);
    for (const Json& each : listed->at("hosts")) learn({each.at("name")}, each.at("api_address"));
  }
  const Address* address = session_->address_of(host);
  if (address == nullptr) return fail(Errc::not_found, "there is no host named {}", host);
  Result<HttpResponse> response = session_->ask_one(*address, call);
  if (!response) return fail(Errc::unavailable, "{} does not answer: {}", host, response.error().message);
  return check_response(std::move(*response));
}

void ApiClient::change_host() { session_->shun_front(); }

void ApiClient::prefer_newest_hosts() {
  const Result<Json> listed = get("/v1/hosts");
  if (!listed) return;
  std::map<uint64_t, std::set<HostId>> by_version;
  for (const Json& host : listed->at("hosts")) {
    if (host.at("up")) by_version[host.value("wire_version", uint64_t{0})].insert({host.at("name")});
  }
  if (by_version.size() > 1) session_->prefer(by_version.rbegin()->second);
}

Result<Json> ApiClient::get(std::string target) { return json("GET", std::move(target)); }

Result<Json> ApiClient::get_vm(std::string_view vm, const std::string& query) {
  const std::string target = vm_target(vm) + query;
  Result<Json> seen = get(target);
  const auto ask_again = [&] {
    Result<Json> again = get(target);
    if (again && (shows_a_primary(*again) || seen->at("state") == "unknown")) seen = std::move(again);
  };
  // Several hosts may be cut off. Once one has named the primary, that is the best to ask.
  for (std::vector<Address> tried; seen && seen->value("state", "") == "unknown" &&
                                   (tried.empty() || seen->at("primary").is_null()) &&
                                   session_->try_another(tried);)
    ask_again();
  if (!seen || shows_a_primary(*seen)) return seen;
  // To hosts on one side of a split, those on the other look dead. This caller may reach both.
  const Json& primary = seen->at("primary");
  if (primary.is_string() && session_->turn_to({primary.get<std::string>()})) {
    ask_again();
  } else {
    session_->leave_front();
  }
  return seen;
}

Result<Json> ApiClient::json(std::string method, std::string target) {
  return call({.method = std::move(method), .target = std::move(target)}).and_then(body_json);
}

Result<Json> ApiClient::get_from(const HostId& host, std::string_view route) {
  return call_host(host, route, {.timeout = 60s}).and_then(body_json);
}

Result<Json> ApiClient::create_vm(const VmSpec& spec) {
  HttpCall create = spec.has_root ? program_call("PUT", vm_target(spec.name) + "/root", spec, 10min)
                                  : program_call("PUT", vm_target(spec.name), spec, 60s);
  create.target += fmt::format("&memory_mib={}&disk_mib={}&argv={}", spec.memory_mib, spec.disk_mib,
                               argv_parameter(spec.arguments));
  if (!spec.labels.empty()) create.target += "&labels=" + url_escape(to_text(spec.labels));
  if (spec.concurrency != 0) create.target += fmt::format("&concurrency={}", spec.concurrency);
  if (!spec.prefer_site.empty()) create.target += "&prefer_site=" + url_escape(spec.prefer_site);
  if (spec.key_room_mib != 0) create.target += fmt::format("&key_room_mib={}", spec.key_room_mib);
  create.target += spec.network.parameters();
  if (!spec.hosts.empty())
    create.target += "&hosts=" + url_escape(fmt::to_string(fmt::join(spec.hosts, ",")));
  return session_->ask_any(create, Kind::repeatable, spec.program)
      .and_then(check_response)
      .and_then(body_json);
}

Result<Json> ApiClient::restart_vm(const VmSpec& spec, const RestartOptions& options) {
  HttpCall restart = program_call("POST", vm_target(spec.name) + "/restart", spec, options.timeout);
  if (!options.keep_arguments) restart.target += "&argv=" + argv_parameter(spec.arguments);
  restart.target += stop_parameters(options) + options.rules.parameters();
  return session_->ask_any(restart, Kind::repeatable, spec.program)
      .and_then(check_response)
      .and_then(body_json);
}

Result<Json> ApiClient::restart_back(std::string_view vm, uint64_t release, const RestartOptions& options) {
  std::string target =
      fmt::format("{}/restart?back={}&{}{}", vm_target(vm), release, new_request(), stop_parameters(options));
  if (!options.keep.empty()) target += "&keep=" + url_escape(to_text(options.keep));
  if (!options.overwrite.empty()) target += "&overwrite=" + url_escape(to_text(options.overwrite));
  return call({.method = "POST", .target = target, .timeout = options.timeout}).and_then(body_json);
}

Result<Json> ApiClient::declare_vm(std::string_view vm, const Declarations& declarations) {
  std::string query = declaration_parameters(declarations);
  if (!query.empty()) query.front() = '?';
  return json("POST", vm_target(vm) + "/declare" + query).map_error(blame_older_host);
}

Result<Json> ApiClient::grow_vm(std::string_view vm, std::optional<uint64_t> memory_mib,
                                std::optional<uint64_t> disk_mib) {
  std::vector<std::string> sizes;
  if (memory_mib) sizes.push_back(fmt::format("memory_mib={}", *memory_mib));
  if (disk_mib) sizes.push_back(fmt::format("disk_mib={}", *disk_mib));
  return json("POST", fmt::format("{}/grow?{}", vm_target(vm), fmt::join(sizes, "&")));
}

Result<Json> ApiClient::prefer_site(std::string_view vm, std::string_view site) {
  return json("POST", vm_target(vm) + "/prefer-site?site=" + url_escape(site));
}

std::string NetworkSpec::parameters() const {
  return (listen ? "&listen=" + url_escape(to_text(*listen)) : "") +
         (connect ? "&connect=" + url_escape(to_text(*connect)) : "") +
         (address ? "&address=" + url_escape(*address) : "");
}

Result<Json> ApiClient::set_network(std::string_view vm, const NetworkSpec& network) {
  std::string query = network.parameters();
  if (!query.empty()) query.front() = '?';
  return json("POST", vm_target(vm) + "/network" + query);
}

Result<Json> ApiClient::set_concurrency(std::string_view vm, uint32_t concurrency) {
  return json("POST", fmt::format("{}/concurrency?concurrency={}", vm_target(vm), concurrency));
}

std::optional<uint64_t> Addressee::next_number() const {
  constexpr uint64_t kLast = INT64_MAX;  // A higher one was a slip, and leaves too few to go on from.
  if (floor > kLast) return std::nullopt;
  const uint64_t used = last_number > kLast ? floor : last_number;
  // Whole microseconds have few enough digits for a JSON reader that keeps numbers as doubles.
  const uint64_t now = std::chrono::system_clock::now().time_since_epoch() / 1us;
  return std::max(now, used / 1000 + 1) * 1000;
}

Result<Addressee> ApiClient::identify(std::string_view vm, std::string_view client, Duration timeout) {
  return call({.target = vm_target(vm) + "/id",
               .headers = {{kClientHeader, std::string(client)}},
               .timeout = timeout})
      .and_then(body_json)
      .map([](const Json& answer) {
        return Addressee{answer.at("id"), answer.value("floor", uint64_t{0}),
                         answer.value("last_number", uint64_t{0}), answer.value("name_reused", false)};
      });
}

Result<Reply> ApiClient::submit(std::string_view vm, std::string_view client, uint64_t number,
                                std::string body, Duration timeout, const HttpFields& parameters,
                                const HttpFields& headers) {
  std::string target = inbox_target(vm, client, number);
  char separator = '?';
  for (const auto& [name, value] : parameters)
    target += fmt::format("{}{}={}", std::exchange(separator, '&'), name, url_escape(value));
  const HttpCall put{.method = "PUT",
                     .target = std::move(target),
                     .body = std::move(body),
                     .content_type = "application/octet-stream",
                     .headers = headers,
                     .timeout = timeout};
  Result<HttpResponse> response = session_->ask_any(put, Kind::inbox).and_then(check_response);
  if (!response) return pass_on(response);
  return Reply{std::move(response->body), {response->headers[kPrimaryHeader]}};
}

bool is_failed_restart(const Error& error) {
  return error.code == Errc::conflict && (error.is(reason::kKeepsOldProgram) || error.is(reason::kHeld));
}

Result<Json> body_json(const HttpResponse& response) { return parse_json(response.body); }

std::string vm_target(std::string_view vm) { return "/v1/vms/" + url_escape(vm); }

std::string inbox_target(std::string_view vm, std::string_view client, uint64_t number) {
  return fmt::format("{}/inbox/{}/{}", vm_target(vm), url_escape(client), number);
}

std::string argv_parameter(const std::vector<std::string>& arguments) {
  std::string argv;
  for (const std::string& argument : arguments) argv += argument + '\0';
  return url_escape(argv);
}

Result<std::vector<std::string>> split_arguments(std::string_view argv) {
  std::vector<std::string> arguments;
  while (!argv.empty()) {
    const size_t size = argv.find('\0');
    if (size == std::string_view::npos) return fail(Errc::invalid, "each argument in argv must end with %00");
    arguments.emplace_back(argv.substr(0, size));
    argv.remove_prefix(size + 1);
  }
  return arguments;
}

}  // namespace keel
