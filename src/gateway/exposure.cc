#include "gateway/exposure.h"

#include <ranges>

#include "gateway/client_authority.h"
#include "protocol/calls/call_text.h"
#include "protocol/records/stored_json.h"
#include "protocol/wire/reasons.h"

namespace keel::gateway {
namespace {

using stored_json::take;

constexpr int kFormat = 1;
constexpr size_t kLongestHostname = 253;
constexpr size_t kLongestLabel = 63;
constexpr size_t kMostCredentialHeaders = 16;
constexpr std::array kOldDefault{401, 403, 404, 429};
constexpr const char* kChosenMark = "no_effect_is_chosen";

bool is_within(const Json& value, uint64_t least, uint64_t most) {
  return value.is_number_unsigned() && value >= least && value <= most;
}

Result<> read_term(const std::string& name, const Json& value, Terms& terms) {
  const auto is_list_of = [&](auto fits) { return value.is_array() && std::ranges::all_of(value, fits); };
  if (name == "key_lifetime_s") {
    if (!is_within(value, 1, kLongestKeyLifetimeS))
      return fail(Errc::invalid, "a key's lifetime is from 1 to {} seconds", kLongestKeyLifetimeS);
    terms.key_lifetime_s = value;
  } else if (name == "credential_headers") {
    const auto is_name = [](const Json& each) {
      return each.is_string() && is_field_name(each.get<std::string>()) &&
             each.get<std::string>().size() <= kLongestLabel;
    };
    if (!is_list_of(is_name) || value.size() > kMostCredentialHeaders)
      return fail(Errc::invalid, "credential headers are a list of up to {} names", kMostCredentialHeaders);
    terms.credential_headers.clear();
    for (const Json& header : value) terms.credential_headers.insert(lower_case(header.get<std::string>()));
  } else if (name == "no_effect_statuses") {
    if (!is_list_of([](const Json& each) { return is_within(each, 300, 599); }))
      return fail(Errc::invalid, "statuses that have no effect are a list of numbers from 300 to 599");
    terms.no_effect_statuses = value.get<std::set<uint32_t>>();
  } else if (name == "client_ca") {
    if (!value.is_string() || value.get<std::string>().size() > kLargestClientCa)
      return fail(Errc::invalid, "the clients' authorities are up to {} bytes of PEM", kLargestClientCa);
    terms.client_ca.clear();
    if (value.get<std::string>().empty()) return {};
    return certificates_in(value.get<std::string>()).map([&](std::string pem) {
      terms.client_ca = std::move(pem);
    });
  } else {
    return fail(Errc::invalid, "an exposure has no setting {}", name);
  }
  return {};
}

}  // namespace

Result<std::string> parse_hostname(std::string_view text) {
  if (text.ends_with('.')) text.remove_suffix(1);
  std::string hostname = lower_case(text);
  const auto is_label = [](const auto& part) {
    const std::string_view label(part.begin(), part.end());
    return !label.empty() && label.size() <= kLongestLabel &&
           label.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") == std::string_view::npos;
  };
  if (!hostname.empty() && hostname.size() <= kLongestHostname &&
      std::ranges::all_of(std::views::split(hostname, '.'), is_label))
    return hostname;
  return fail(Errc::invalid, "a hostname is a DNS name such as pay.example.com, with no port or wildcard");
}

Result<Terms> change_terms(Terms terms, const Json& settings) {
  if (!settings.is_object()) return fail(Errc::invalid, "an exposure's settings are a JSON object");
  for (const auto& [name, value] : settings.items()) {
    if (const Result<> read = read_term(name, value, terms); !read) return pass_on(read);
  }
  return terms;
}

Json to_json(const Terms& terms) {
  return {{"key_lifetime_s", terms.key_lifetime_s},
          {"credential_headers", terms.credential_headers},
          {"no_effect_statuses", terms.no_effect_statuses},
          {"client_ca", terms.client_ca}};
}

Json to_stored(const Terms& terms) {
  Json settings = to_json(terms);
  if (settings.at("no_effect_statuses") == Json(kOldDefault)) settings[kChosenMark] = true;
  return settings;
}

Json from_stored(Json settings) {
  if (settings.is_object() && settings.erase(kChosenMark) == 0 &&
      settings.value("no_effect_statuses", Json()) == Json(kOldDefault))
    settings["no_effect_statuses"] = Json::array();
  return settings;
}

std::string encode(const Exposure& exposure) {
  Json known = to_stored(exposure.terms);
  if (exposure.had_old_default) known["no_effect_statuses"] = kOldDefault;
  known.update({{"format", kFormat},
                {"hostname", exposure.hostname},
                {"vm", exposure.vm},
                {"id", to_hex(exposure.vm_id.value)},
                {"exposed", exposure.exposed},
                {"longest_lifetime_s", exposure.longest_lifetime_s},
                {"vm_deleted_ns", exposure.vm_deleted_ns},
                {"changed_ns", exposure.changed_ns}});
  if (exposure.has_lost_keys) known["has_lost_keys"] = true;
  return stored_json::join(known, stored_json::from_unknown(exposure.unknown));
}

Result<Exposure> decode_exposure(std::string_view text) try {
  Json in = stored_json::parse(text);
  const Json stored_statuses = in.value("no_effect_statuses", Json());
  in = from_stored(std::move(in));
  if (const Json format = take(in, "format"); format != kFormat)
    return fail(Errc::corrupt, "a hostname's record has format {}, which this version cannot read",
                format.dump());
  Exposure exposure{.hostname = take(in, "hostname"),
                    .vm = take(in, "vm"),
                    .vm_id = {from_hex(take(in, "id"))},
                    .exposed = take(in, "exposed"),
                    .terms = {take(in, "key_lifetime_s"), take(in, "credential_headers"),
                              take(in, "no_effect_statuses"), take(in, "client_ca")},
                    .longest_lifetime_s = take(in, "longest_lifetime_s"),
                    .vm_deleted_ns = take(in, "vm_deleted_ns"),
                    .changed_ns = take(in, "changed_ns")};
  exposure.had_old_default = exposure.terms.no_effect_statuses.empty() && !stored_statuses.empty();
  exposure.has_lost_keys = stored_json::take_or(in, "has_lost_keys", false);
  exposure.unknown = stored_json::to_unknown(in);
  return exposure;
} catch (const std::exception& error) {
  return fail(Errc::corrupt, "a hostname's record cannot be read: {}", error.what());
}

Result<Exposure> succeed(const std::optional<Exposure>& last, Exposure wanted, bool accepts_repeats,
                         Duration deleted_for) {
  wanted.longest_lifetime_s = wanted.terms.key_lifetime_s;
  if (!last) return wanted;
  wanted.has_lost_keys = last->has_lost_keys;
  if (last->vm_id == wanted.vm_id) {
    wanted.longest_lifetime_s = std::max(wanted.longest_lifetime_s, last->longest_lifetime_s);
    wanted.unknown = last->unknown;
    return wanted;
  }
  if (last->exposed) {
    return fail(Errc::conflict, reason::kHostnameTaken,
                "{0} leads to the VM {1}: see `keel vm unexpose {1} {0}`", last->hostname, last->vm);
  }
  // While that VM exists, a host that is cut from the lease store may still be bringing it new keys.
  const Duration wait = std::chrono::seconds(last->longest_lifetime_s) - deleted_for;
  if (last->vm_deleted_ns != 0 && wait <= Duration{}) return wanted;
  wanted.has_lost_keys = true;
  if (accepts_repeats) return wanted;
  const std::string way_out = last->vm_deleted_ns == 0
                                  ? fmt::format("Delete that VM and wait {} s", last->longest_lifetime_s)
                                  : fmt::format("Wait {} s", wait / 1s + 1);
  return fail(
      Errc::conflict, reason::kKeysStillLive,
      "{} has led to another VM, {} with id {}, and a client that repeats one of its idempotency keys "
      "would have the request run again. {}, or add --accept-repeats",
      last->hostname, last->vm, to_hex(last->vm_id.value), way_out);
}

}  // namespace keel::gateway
