// The records of unfinished rollouts, and each VM's mark. `keel apply` gives them their meaning.
#include "client/client.h"
#include "client/errors.h"
#include "host/api/forward.h"
#include "host/api/rollout_fence.h"
#include "host/api/routes.h"
#include "protocol/limits.h"
#include "protocol/records/life_record.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

// They share a key, so that one swap decides which of two overlapping rollouts begins.
constexpr const char* kRolloutsKey = "/keel/rollouts";
constexpr int kFormat = 1;
// Notes their revision on a request, and so on each of its copies, once that is checked.
constexpr const char* kCheckedHeader = "keel-rollout-checked";

void with_era(const Services& services, const Exchange& exchange, const std::function<void(uint64_t)>& next) {
  services.leases.get(kSealKey,
                      exchange.then([next](const Entry& seal) { next(decode_seal(seal).era.value); }));
}

// A restored store may hold a rollout that has long ended. So a rebuild ends them all, and the VMs' marks
// show which were unfinished.
Result<Json> shown(const Entry& entry, uint64_t era) {
  Json out{{"as_of", entry.revision}, {"last_revision", 0}, {"rollouts", Json::array()}};
  if (entry.revision == 0) return out;
  Json stored = parse_json(entry.value).value_or(Json());
  if (!stored.is_object() || stored["format"] != kFormat)
    return fail(Errc::corrupt, "{} cannot be read", entry.key);
  out["last_revision"] = stored["last_revision"];
  if (stored["era"] == era) out["rollouts"] = stored["rollouts"];
  return out;
}

// `next` runs on the worker.
void with_rollouts(const Services& services, const Exchange& exchange,
                   const std::function<void(const Json&)>& next) {
  with_era(services, exchange, [=, &services](uint64_t era) {
    services.leases.get(kRolloutsKey, exchange.then([=, &services](Entry entry) {
      services.on_worker([=, entry = std::move(entry)] { exchange.then(next)(shown(entry, era)); });
    }));
  });
}

void show(const Services& services, const Exchange& exchange) {
  with_rollouts(services, exchange, [exchange](const Json& all) { exchange.reply(all); });
}

bool lets_change(const Json& record, const std::string& driver, const std::string& vm) {
  const auto is_among = [&](const Json& vms) { return std::count(vms.begin(), vms.end(), vm) > 0; };
  return record.at("driver") == driver &&
         (is_among(record.at("vms")) || is_among(record.value("others", Json::array())));
}

bool is_record(Json record) {
  const auto is_text = [](const Json& value) { return value.is_string(); };
  return record.is_object() && record["revision"].is_number_unsigned() && is_text(record["driver"]) &&
         is_text(record["digest"]) && is_text(record["failure"]) &&
         (record["state"] == "rolling" || record["state"] == "committed" || record["state"] == "aborting") &&
         record["vms"].is_array() && std::ranges::all_of(record["vms"], is_text);
}

Result<std::string> to_store(const std::string& body, uint64_t era) {
  Json given = parse_json(body).value_or(Json());
  if (!given.is_object() || !given["last_revision"].is_number_unsigned() || !given["rollouts"].is_array() ||
      !std::ranges::all_of(given["rollouts"], is_record))
    return fail(Errc::invalid, "the body must have last_revision and rollouts, as a GET gives them");
  return to_text({{"format", kFormat},
                  {"era", era},
                  {"last_revision", given["last_revision"]},
                  {"rollouts", given["rollouts"]}});
}

void store(const Services& services, const Exchange& exchange, Revision as_of, const std::string& value) {
  if (const Result<> wanted = exchange.still_wanted(); !wanted) return exchange.refuse(wanted.error());
  services.leases.swap(kRolloutsKey, as_of, value, exchange.then([exchange, value](const Swapped& swapped) {
    if (swapped.now.value == value) return exchange.reply({{"as_of", swapped.now.revision}});
    exchange.refuse(fail(Errc::conflict, reason::kRolloutsChanged, "the rollouts have changed meanwhile"));
  }));
}

void replace(const Services& services, const Exchange& exchange) {
  const Result<uint64_t> as_of = exchange.number("as_of");
  if (!as_of) return exchange.refuse(as_of.error());
  with_era(services, exchange, [&services, exchange, as_of = static_cast<Revision>(*as_of)](uint64_t era) {
    services.on_worker([&services, exchange, as_of, era] {
      const Result<std::string> value = to_store(exchange.request().body, era);
      if (!value) return exchange.refuse(value.error());
      services.on_core(
          [&services, exchange, as_of, value = *value] { store(services, exchange, as_of, value); });
    });
  });
}

void mark(const Services& services, const Exchange& original) {
  const Result<uint64_t> revision = original.number("revision");
  if (!revision) return original.refuse(revision.error());
  const std::optional<std::string> base = original.parameter("base");
  if (base && !base->empty() && !limits::valid_name(*base))
    return original.refuse(fail(Errc::invalid, "base is empty, or {}", limits::kNameRule));
  on_holder(services, original, [&services, revision = *revision, base](const Exchange& exchange) {
    const std::string& vm = exchange.names().vm;
    const auto reply = exchange.then([exchange, vm, revision] {
      exchange.reply({{"name", vm}, {"rollout_fence", revision}});
    });
    services.node.mark_for_rollout(vm, revision, base, while_holding<void>(services, reply));
  });
}

// A restart and a mark have a revision, which the VM itself checks.
bool needs_check(const Exchange& exchange) {
  return exchange.request().headers.contains(kRolloutHeader) && !exchange.names().vm.empty() &&
         !exchange.parameter("rollout") && !exchange.parameter("revision");
}

using Handle = std::function<void(const Exchange&)>;

// A swap whose condition has failed gives `busy`, and has done nothing. Then the command has been overtaken,
// or another rollout has moved and the change is tried again. A create's body is too large to keep for that.
void handle_while_allowed(const Services& services, const Exchange& original, const Handle& handle) {
  const HttpRequest& request = original.request();
  const bool may_repeat = request.method != "PUT";
  const HttpFields& headers = request.headers;
  original.review_answer([&services, handle, may_repeat,
                          kept = may_repeat ? request : HttpRequest{.headers = headers},
                          as_of = headers.at(kCheckedHeader),
                          names = original.names()](HttpResponse answer, const HttpRespond& send) {
    const Result<HttpResponse> checked = check_response(answer);
    if (checked || checked.error().code != Errc::busy) return send(std::move(answer));
    const Exchange exchange(kept, names, send);
    services.on_core([exchange, answer, as_of, may_repeat, handle, &services] {
      check_rollout(services, exchange, [=, &services] {
        if (exchange.request().headers.at(kCheckedHeader) == as_of) return exchange.respond(answer);
        if (may_repeat) return handle_while_allowed(services, exchange, handle);
        exchange.refuse(fail(Errc::unavailable, "the rollouts have changed meanwhile; try again"));
      });
    });
  });
  services.on_worker([original, handle] { handle(original); });
}

}  // namespace

void check_rollout(const Services& services, const Exchange& exchange, const std::function<void()>& next) {
  if (!needs_check(exchange)) return next();
  const auto decide = [&services, exchange, next,
                       driver = exchange.request().headers.at(kRolloutHeader)](const Json& all) {
    const auto is_its_own = [&](const Json& record) {
      return lets_change(record, driver, exchange.names().vm);
    };
    if (std::ranges::none_of(all.at("rollouts"), is_its_own)) {
      return exchange.refuse(fail(Errc::conflict, reason::kOvertaken,
                                  "another `keel apply` has taken over {}", exchange.names().vm));
    }
    services.on_core([exchange, next, as_of = to_text(all.at("as_of"))] {
      exchange.request().headers[kCheckedHeader] = as_of;
      next();
    });
  };
  with_rollouts(services, exchange, decide);
}

std::vector<Entry> rollout_conditions(const Exchange& exchange) {
  if (!needs_check(exchange)) return {};
  return {{.key = kRolloutsKey, .revision = std::stoll(exchange.request().headers.at(kCheckedHeader))}};
}

void fence_rollouts(Router& router, const Services& services) {
  router.set_condition([&services](const Exchange& exchange, const auto& handle) {
    if (!needs_check(exchange)) return handle(exchange);
    services.on_core([=, &services] {
      check_rollout(services, exchange, [=, &services] { handle_while_allowed(services, exchange, handle); });
    });
  });
}

void add_rollout_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/rollouts", on_core(services, show)});
  router.add({.method = "PUT",
              .pattern = "/v1/rollouts",
              .handler = on_core(services, replace),
              .parameters = {"as_of"},
              .max_body = limits::kRollouts});
  router.add({"POST", "/v1/vms/{vm}/rollout", on_core(services, mark), {"revision", "base"}});
}

}  // namespace keel::host
