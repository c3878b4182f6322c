#include "host/api/hostname_routes.h"

#include "gateway/hostnames.h"
#include "host/api/forward.h"
#include "host/api/rollout_fence.h"
#include "host/hostname_keeper.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

using gateway::Exposure;
using Last = std::optional<Exposure>;

// A command that changes a hostname in use returns when hosts that are well have polled. Their handshakes
// then ask for the right certificates, and below the tenth level no VM refuses a host that is behind.
constexpr Duration kTimeToSpread = gateway::Hostnames::kPollEvery * 5 / 4;

Json exposure_json(const Exposure& exposure) {
  return {{"hostname", exposure.hostname},
          {"vm", exposure.vm},
          {"id", to_hex(exposure.vm_id.value)},
          {"exposed", exposure.exposed},
          {"had_old_default", exposure.had_old_default},
          {"settings", to_json(exposure.terms)}};
}

Exposure with_vm_deleted(Exposure exposure) {
  exposure.exposed = false;
  exposure.vm_deleted_ns = wall_clock_ns();
  return exposure;
}

// The answer to a listing, which can have many megabytes. So the worker makes it, once for each change, and
// all who ask share it.
class Listing {
 public:
  HttpResponse response_for(const gateway::Hostnames::Snapshot& records) {
    if (std::exchange(of_, records).lock() != records) text_ = text_of(*records);
    return {.stream = [text = text_, sent = size_t{0}](const Callback<std::string>& give) mutable {
      std::string piece = text->substr(sent, kPiece);
      sent += piece.size();
      give(std::move(piece));
    }};
  }

 private:
  static constexpr size_t kPiece = 64 * KiB;

  static std::shared_ptr<const std::string> text_of(const gateway::Hostnames::Records& records) {
    Json all = Json::array();
    for (const auto& [hostname, record] : records) {
      if (record->exposure.exposed) all.push_back(exposure_json(record->exposure));
    }
    return std::make_shared<std::string>(to_text({{"hostnames", std::move(all)}}) + '\n');
  }

  gateway::Hostnames::Snapshot::weak_type of_;
  std::shared_ptr<const std::string> text_;
};

void list(const Services& services, const std::shared_ptr<Listing>& listing, const Exchange& exchange) {
  const auto answer = [=, &services] {
    exchange.respond(listing->response_for(services.hostnames.snapshot()));
  };
  services.on_core([=, &services] {
    services.hostnames.refresh(exchange.then([=, &services] { services.on_worker(answer); }));
  });
}

// The hostname's record, which then says so if its VM has been deleted.
void read_last(const Services& services, const Exchange& exchange, const std::string& hostname,
               const std::function<void(const Last&)>& next) {
  services.hostnames.read(hostname, exchange.then([=, &services](const Last& last) {
    if (!last || last->vm_deleted_ns != 0) return next(last);
    read_record(services, last->vm, [=, &services](const Result<VmRecord>& record) {
      if (!record && record.error().code != Errc::not_found) return exchange.refuse(record.error());
      if (record && record->id == last->vm_id) return next(last);
      const auto read_again = [=, &services](const Exposure&) {
        services.hostnames.read(hostname, exchange.then(next));
      };
      services.hostnames.replace(last, with_vm_deleted(*last), exchange.then(read_again));
    });
  }));
}

void store(const Services& services, const Exchange& exchange, const Last& last, const Exposure& next) {
  if (const Result<> wanted = exchange.still_wanted(); !wanted) return exchange.refuse(wanted.error());
  const bool spreads = last && last->exposed && (!next.exposed || next.terms != last->terms);
  change_hostname(services, last, next, rollout_conditions(exchange), exchange.then([=, &services] {
    run_after(services.core, spreads ? kTimeToSpread : Duration{},
              [=] { exchange.reply(exposure_json(next)); });
  }));
}

struct Wish {
  Exposure exposure;  // Without its terms.
  Json settings;
  bool accepts_repeats = false;
  bool only_checks = false;
};

Result<Wish> read_wish(const Exchange& exchange) {
  const std::string& body = exchange.request().body;
  const Result<std::string> hostname = gateway::parse_hostname(exchange.parameter("hostname").value_or(""));
  if (!hostname) return pass_on(hostname);
  const Result<Json> settings = parse_json(body.empty() ? "{}" : body);
  if (!settings) return pass_on(settings);
  if (const auto valid = gateway::change_terms({}, *settings); !valid) return pass_on(valid);
  const Result<bool> accepts_repeats = exchange.flag("accept_repeats");
  if (!accepts_repeats) return pass_on(accepts_repeats);
  return exchange.flag("check").map([&](bool check) {
    return Wish{{.hostname = *hostname, .vm = exchange.names().vm}, *settings, *accepts_repeats, check};
  });
}

void grant(const Services& services, const Exchange& exchange, const Wish& wish, const Last& last) {
  if (!last && services.hostnames.snapshot()->size() >= gateway::kMostHostnames)
    return exchange.refuse(
        fail(Errc::too_large, "a cluster has at most {} hostnames", gateway::kMostHostnames));
  Exposure wanted = wish.exposure;
  if (last && last->vm_id == wanted.vm_id) {
    wanted.terms = last->terms;
    wanted.had_old_default = last->had_old_default && !wish.settings.contains("no_effect_statuses");
  } else if (last && last->vm == wanted.vm) {
    // Making a VM anew, or importing it, must not let in those whom its namesake kept out.
    wanted.terms.client_ca = last->terms.client_ca;
    wanted.terms.credential_headers = last->terms.credential_headers;
  }
  wanted.terms = change_terms(wanted.terms, wish.settings).value();
  const Result<Exposure> next =
      succeed(last, wanted, wish.accepts_repeats, last ? services.hostnames.deleted_for(*last) : Duration{});
  if (!next) return exchange.refuse(next.error());
  if (wish.only_checks) return exchange.reply(exposure_json(*next));
  if (!last || last->vm_id == next->vm_id) return store(services, exchange, last, *next);
  // Until its last VM knows, a host that is behind could bring the same new key there.
  tell_vm(services, *last, [&services, exchange, last, next = *next](const Result<>& told) {
    if (told) return store(services, exchange, last, next);
    exchange.refuse(
        fail(Errc::conflict, reason::kHostnameTaken,
             "{} has not confirmed that it has lost {} ({}). Try again once it has a primary, or delete it",
             last->vm, last->hostname, told.error().message));
  });
}

void expose(const Services& services, const Exchange& exchange) {
  const Result<Wish> read = read_wish(exchange);
  if (!read) return exchange.refuse(read.error());
  const auto with_vm = [&services, exchange, wish = *read](const Result<VmRecord>& record) mutable {
    // A check may be for a VM that is about to be created.
    if (!record && !(wish.only_checks && record.error().code == Errc::not_found))
      return exchange.refuse(record.error());
    if (!wish.only_checks && record->sizes.key_pages == 0)
      return exchange.refuse(
          fail(Errc::conflict, "{} has no room for keys: give it a key_room_mib", record->name));
    if (record) wish.exposure.vm_id = record->id;
    read_last(services, exchange, wish.exposure.hostname,
              [&services, exchange, wish](const Last& last) { grant(services, exchange, wish, last); });
  };
  services.hostnames.refresh(
      exchange.then([=, &services] { read_record(services, exchange.names().vm, with_vm); }));
}

void unexpose(const Services& services, const Exchange& exchange) {
  const Result<std::string> hostname = gateway::parse_hostname(exchange.parameter("hostname").value_or(""));
  if (!hostname) return exchange.refuse(hostname.error());
  services.hostnames.read(*hostname, exchange.then([=, &services](const Last& last) {
    if (!last || last->vm != exchange.names().vm)
      return exchange.refuse(fail(Errc::not_found, "{} does not lead to {}", *hostname, exchange.names().vm));
    Exposure next = *last;
    next.exposed = false;
    store(services, exchange, last, next);
  }));
}

}  // namespace

void release_hostnames(const Services& services, VmId vm, std::function<void()> done) {
  services.hostnames.refresh([&services, vm, done = std::move(done)](const Result<>&) {
    std::vector<Exposure> own;
    const gateway::Hostnames::Snapshot records = services.hostnames.snapshot();
    for (const auto& [hostname, record] : *records) {
      if (record->exposure.vm_id == vm && record->exposure.vm_deleted_ns == 0)
        own.push_back(record->exposure);
    }
    if (own.empty()) return done();
    const auto count = [done, left = std::make_shared<size_t>(own.size())](const Result<Exposure>&) {
      if (--*left == 0) done();
    };
    for (const Exposure& each : own) services.hostnames.replace(each, with_vm_deleted(each), count);
  });
}

void add_hostname_routes(Router& router, const Services& services) {
  router.add({"GET",
              "/v1/hostnames",
              std::bind_front(list, std::cref(services), std::make_shared<Listing>()),
              {},
              Access::viewers});
  router.add({.method = "POST",
              .pattern = "/v1/vms/{vm}/expose",
              .handler = on_core(services, expose),
              .parameters = {"hostname", "accept_repeats", "check"},
              .max_body = 2 * gateway::kLargestClientCa});
  router.add({"POST", "/v1/vms/{vm}/unexpose", on_core(services, unexpose), {"hostname"}});
}

}  // namespace keel::host
