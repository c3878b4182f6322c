#include "host/audit/copies.h"

#include <sys/stat.h>

#include "base/line_sums.h"
#include "config/files.h"
#include "host/api/host_call.h"
#include "host/api/routes.h"
#include "host/durable_file.h"

namespace keel::host {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNamePrefix = "/keel/audit/";
constexpr Duration kRepairEvery = 15s;
constexpr Duration kCallTimeout = 10s;
constexpr size_t kMostBytes =
    16 * AuditCopies::kFileBytes;  // A full file still takes the results of its actions.

fs::path folder_of(const Services& services) { return services.config.log_dir / "audit"; }
fs::path path_of(const Services& services, const std::string& file) {
  return folder_of(services) / (file + ".jsonl");
}

Json list_files(const Services& services) {
  Json files = Json::array();
  std::error_code missing;
  for (const fs::path& path : fs::directory_iterator(folder_of(services), missing)) {
    struct stat status {};
    if (path.extension() != ".jsonl" || ::stat(path.c_str(), &status) != 0) continue;
    const Duration changed = std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec);
    files.push_back({{"name", path.stem()}, {"bytes", status.st_size}, {"changed_ns", changed.count()}});
  }
  return {{"files", std::move(files)}};
}

void list(const Services& services, const Exchange& exchange) {
  run_soon(services.files, [&services, exchange] { exchange.reply(list_files(services)); });
}

void list_names(const Services& services, const Exchange& exchange) {
  services.leases.list(std::string(kNamePrefix), exchange.then([exchange](const std::vector<Entry>& entries) {
    Json names = Json::array();
    for (const Entry& entry : entries) names.push_back(entry.key.substr(kNamePrefix.size()));
    exchange.reply({{"files", std::move(names)}});
  }));
}

void read(const Services& services, const Exchange& exchange) {
  run_soon(services.files, [&services, exchange] {
    Result<std::string> lines = read_file(path_of(services, exchange.names().file), kMostBytes);
    if (!lines) return exchange.refuse(lines.error());
    exchange.respond({.body = std::move(*lines), .content_type = "application/x-ndjson"});
  });
}

}  // namespace

AuditLengths lengths_in(const Json& listing) {
  AuditLengths lengths;
  for (const Json& file : listing.at("files")) lengths[file.at("name")] = file.at("bytes");
  return lengths;
}

// Each host has its own rank for each file, so a host that comes or goes moves only its share of them.
std::vector<const HostRecord*> rank_for(const std::string& file, const std::map<HostId, HostRecord>& hosts) {
  std::vector<const HostRecord*> ranked;
  ranked.reserve(hosts.size());
  for (const auto& [name, host] : hosts) ranked.push_back(&host);
  std::ranges::sort(ranked, {}, [seed = hash64(file)](const HostRecord* host) {
    return std::pair(host->mode == HostMode::removing, hash64(host->name.value, seed));
  });
  return ranked;
}

AuditCopies::AuditCopies(const Services& services, Executor disk)
    : services_(services), disk_(std::move(disk)), repairer_(services.core) {
  repairer_.after(kRepairEvery, [this] { repair(); });
}

void AuditCopies::add_routes(Router& router) {
  const auto append = [this](const Exchange& exchange) {
    const Result<uint64_t> offset = exchange.number("offset");
    if (!offset) return exchange.refuse(offset.error());
    run_soon(disk_, [this, exchange, offset = *offset] {
      const auto length =
          append_durably(path_of(services_, exchange.names().file), exchange.request().body, offset);
      length ? exchange.respond({.body = std::to_string(*length)}) : exchange.refuse(length.error());
    });
  };
  router.add({"POST", "/v1/audit/{file}", append, {"offset"}, Access::hosts, kMostBytes});
  router.add({"GET", "/v1/audit", on_core(services_, list_names)});
  router.add({"GET", "/v1/hosts/{host}/audit", on_named_host(services_, list)});
  router.add({"GET", "/v1/hosts/{host}/audit/{file}", on_named_host(services_, read)});
}

std::vector<HostRecord> AuditCopies::keepers(const std::string& file) const {
  const Sites sites(services_.addresses.records());
  std::set<std::string> domains;
  std::vector<HostRecord> chosen;
  for (const HostRecord* host : rank_for(file, services_.addresses.records())) {
    if (chosen.size() < kReplicas && domains.insert(sites.domain_of(*host)).second) chosen.push_back(*host);
  }
  return chosen;
}

void AuditCopies::send(const HostRecord& host, const std::string& file, uint64_t offset, std::string bytes,
                       Callback<uint64_t> done) {
  if (host.name == services_.config.name) {
    return run_soon(disk_, [this, file, offset, bytes = std::move(bytes), done = std::move(done)] {
      services_.on_core(
          [done, length = append_durably(path_of(services_, file), bytes, offset)] { done(length); });
    });
  }
  call_host(services_, host,
            {.method = "POST",
             .target = fmt::format("/v1/audit/{}?offset={}", file, offset),
             .body = std::move(bytes),
             .timeout = kCallTimeout},
            [done = std::move(done)](const Result<std::string>& length) {
              done(length.and_then([](const std::string& text) { return parse_number(text, "a length"); }));
            });
}

void AuditCopies::enrol(const std::string& file) {
  if (!enrolled_.insert(file).second) return;
  services_.leases.swap(std::string(kNamePrefix) + file, 0, services_.config.name.value,
                        [this, file](const Result<Swapped>& swapped) {
                          if (!swapped) enrolled_.erase(file);
                        });
}

// Whoever has a copy sees to it that the keepers do too, so a file outlives all of its first hosts.
void AuditCopies::repair() {
  run_soon(services_.files, [this] {
    services_.on_core([this, mine = lengths_in(list_files(services_))] {
      repairer_.after(kRepairEvery, [this] { repair(); });
      std::map<HostId, Lengths> due;
      for (const auto& [file, length] : mine) {
        enrol(file);
        for (const HostRecord& keeper : keepers(file)) due[keeper.name][file] = length;
      }
      for (const auto& [name, wanted] : due) {
        if (name == services_.config.name || !filling_.insert(name).second) continue;
        const HostRecord& keeper = *services_.addresses.find(name);
        call_host(services_, keeper, {.target = "/v1/hosts/-/audit", .timeout = kCallTimeout},
                  [this, keeper, wanted = wanted](const Result<std::string>& listing) {
                    const Result<Lengths> present = listing.and_then(parse_json).map(lengths_in);
                    present ? fill(keeper, wanted, *present) : void(filling_.erase(keeper.name));
                  });
      }
    });
  });
}

void AuditCopies::fill(const HostRecord& keeper, const Lengths& wanted, const Lengths& present) {
  const auto offsets = std::make_shared<Lengths>();
  for (const auto& [file, length] : wanted) {
    const uint64_t has = present.contains(file) ? present.at(file) : 0;
    if (has < length) {
      (*offsets)[file] = has;
    } else {
      wanted_since_.erase({keeper.name, file});
    }
  }
  send_in_turn(keeper, offsets);
}

// A damaged copy is better than none, but any host with a sound one gets its turn first.
bool AuditCopies::leaves_to_others(const HostId& keeper, const std::string& file) {
  const Time since = wanted_since_.try_emplace({keeper, file}, steady_now()).first->second;
  return steady_now() < since + 4 * kRepairEvery;
}

void AuditCopies::send_in_turn(const HostRecord& keeper, const std::shared_ptr<Lengths>& offsets) {
  if (offsets->empty()) return void(filling_.erase(keeper.name));
  const auto next = offsets->extract(offsets->begin());
  run_soon(services_.files, [this, keeper, offsets, file = next.key(), offset = next.mapped()] {
    std::string rest = read_file(path_of(services_, file), kMostBytes).value_or("");
    const bool sound = line_sums::is_sound_file(rest);
    rest.erase(0, offset);
    services_.on_core([this, keeper, offsets, file, offset, sound, rest = std::move(rest)] {
      if (!sound && leaves_to_others(keeper.name, file)) return send_in_turn(keeper, offsets);
      send(keeper, file, offset, rest, [this, keeper, offsets](const Result<uint64_t>& length) {
        if (!length) offsets->clear();
        send_in_turn(keeper, offsets);
      });
    });
  });
}

}  // namespace keel::host
