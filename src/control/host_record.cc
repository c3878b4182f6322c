#include "control/host_record.h"

#include <boost/describe/enum_from_string.hpp>
#include <boost/describe/enum_to_string.hpp>

#include "protocol/records/stored_json.h"

namespace keel {
namespace {

using stored_json::json;
using stored_json::take;
using stored_json::take_or;
using Change = std::function<Result<>(HostRecord&)>;

constexpr int kFormat = 1;

HostRecord parse(json in) {
  if (take(in, "format") != kFormat) throw std::invalid_argument("this version cannot read its format");
  HostRecord record;
  record.name.value = take(in, "name");
  record.rack = take(in, "rack");
  record.site = take_or(in, "site", "");
  record.site_lost = take_or(in, "site_lost", false);
  record.peer_address = take(in, "peer_address");
  record.api_address = take(in, "api_address");
  record.memory_bytes = take(in, "memory_bytes");
  record.disk_bytes = take(in, "disk_bytes");
  record.most_replicas = take_or(in, "most_replicas", record.most_replicas);
  record.filling = take(in, "filling");
  if (!boost::describe::enum_from_string(take(in, "mode").get<std::string>().c_str(), record.mode)) {
    throw std::invalid_argument("its mode is unknown");
  }
  for (const json& text : take_or(in, "addresses", {})) {
    const Result<network::Ipv4> address = network::parse_ipv4(text.get<std::string>());
    if (!address) throw std::invalid_argument(address.error().message);
    record.addresses.insert(*address);
  }
  record.version = take_or(in, "version", record.version);
  record.unknown = stored_json::to_unknown(in);
  return record;
}

void change_from(LeaseStore& leases, const HostId& name, const Entry& entry, const Change& change,
                 const Callback<HostRecord>& done, bool fences) {
  const auto before = entry.revision == 0 ? HostRecord{.name = name} : decode_host(entry);
  if (!before) return done(before);
  HostRecord after = *before;
  if (auto changed = change(after); !changed) return done(pass_on(changed));
  if (after == *before && !fences) return done(after);
  leases.swap(host_key(name), entry.revision, encode_host(after),
              [&leases, name, change, done](const Result<Swapped>& swapped) {
                if (!swapped) return done(pass_on(swapped));
                if (swapped->done) return done(decode_host(swapped->now));
                // The write that got in first has fenced the earlier ones.
                change_from(leases, name, swapped->now, change, done, false);
              });
}

}  // namespace

std::string_view to_string(HostMode mode) { return boost::describe::enum_to_string(mode, "?"); }

std::string host_key(const HostId& name) { return std::string(kHostKeyPrefix).append(name.value); }

std::string encode_host(const HostRecord& record) {
  json known{{"format", kFormat},
             {"name", record.name.value},
             {"rack", record.rack},
             {"peer_address", record.peer_address},
             {"api_address", record.api_address},
             {"memory_bytes", record.memory_bytes},
             {"disk_bytes", record.disk_bytes},
             {"most_replicas", record.most_replicas},
             {"mode", to_string(record.mode)},
             {"filling", record.filling},
             {"version", record.version}};
  if (!record.site.empty()) known["site"] = record.site;
  if (record.site_lost) known["site_lost"] = true;
  for (const network::Ipv4 address : record.addresses)
    known["addresses"].push_back(network::to_text(address));
  return stored_json::join(known, stored_json::from_unknown(record.unknown));
}

Result<HostRecord> decode_host(const Entry& entry) {
  if (entry.revision == 0) {
    return fail(Errc::not_found, "there is no host named {}", entry.key.substr(entry.key.rfind('/') + 1));
  }
  try {
    HostRecord record = parse(stored_json::parse(entry.value));
    record.revision = entry.revision;
    return record;
  } catch (const std::exception& error) {
    return fail(Errc::corrupt, "{} is not a host record: {}", entry.key, error.what());
  }
}

std::string encode_host_name(const HostId& name) {
  return json{{"format", kFormat}, {"host", name.value}}.dump();
}

std::optional<HostId> decode_host_name(const Entry& entry) {
  json in = json::parse(entry.value, nullptr, false);
  if (!in.is_object() || in["format"] != kFormat || !in["host"].is_string()) return std::nullopt;
  return HostId{in["host"]};
}

void change_host(LeaseStore& leases, const HostId& name, const Change& change,
                 const Callback<HostRecord>& done, bool fences) {
  leases.get(host_key(name), [&leases, name, change, done, fences](const Result<Entry>& entry) {
    if (!entry) return done(pass_on(entry));
    change_from(leases, name, *entry, change, done, fences);
  });
}

}  // namespace keel
