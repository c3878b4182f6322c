// Whether the cluster has room for a plan's VMs.
#include "control/room.h"
#include "host/api/forward.h"
#include "host/api/overview.h"
#include "host/api/routes.h"
#include "protocol/limits.h"

namespace keel::host {
namespace {

constexpr uint64_t kMostVms = 100'000;
constexpr size_t kLargestQuestion = 16 * MiB;

Result<uint64_t> read_number(const Json& item, const char* field, uint64_t most) {
  const Json number = item.value(field, Json(0U));
  if (number.is_number_unsigned() && number <= most) return number.get<uint64_t>();
  return fail(Errc::invalid, "{} must be a whole number from 0 to {}", field, most);
}

Result<ImageSizes> read_sizes(const Json& item) {
  ImageSizes sizes;
  for (const auto& [field, pages, most] : {std::tuple("memory_mib", &sizes.memory_pages, limits::kMemory),
                                           {"disk_mib", &sizes.disk_pages, limits::kDisk},
                                           {"key_room_mib", &sizes.key_pages, limits::kKeyRoom}}) {
    const Result<uint64_t> mib = read_number(item, field, most / MiB);
    if (!mib) return pass_on(mib);
    *pages = static_cast<uint32_t>(*mib * MiB / kPageSize);
  }
  return sizes;
}

Result<WantedRoom> read_wanted(const std::string& body) {
  const Json items = parse_json(body).value_or(Json());
  if (!items.is_array() || !std::ranges::all_of(items, &Json::is_object))
    return fail(Errc::invalid, "the body must be a JSON array of objects");
  WantedRoom wanted;
  uint64_t vms = 0;
  for (const Json& item : items) {
    const Result<ImageSizes> sizes = read_sizes(item);
    if (!sizes) return pass_on(sizes);
    const Result<uint64_t> count = read_number(item, "count", kMostVms);
    if (!count) return pass_on(count);
    const Json vm = item.value("vm", Json());
    const Json site = item.value("prefer_site", Json(""));
    if (vm.is_string() == (*count > 0) || !site.is_string())
      return fail(Errc::invalid, "each item has a vm's name or else a count, and prefer_site is a name");
    vms += std::max<uint64_t>(*count, 1);
    if (vms > kMostVms) return fail(Errc::too_large, "a question is about {} VMs at most", kMostVms);
    if (vm.is_string()) {
      wanted.grown[vm] = *sizes;
    } else {
      wanted.created.push_back({*count, *sizes, site});
    }
  }
  return wanted;
}

Fleet fleet_of(const Overview& overview) {
  Fleet fleet;
  for (const auto& [name, record] : overview.hosts) {
    FleetHost& host = fleet.hosts[name] = {record};
    if (overview.reports.contains(name)) host.report = overview.reports.at(name);
  }
  for (const VmRecord& record : overview.records) fleet.vms.push_back(std::make_shared<VmRecord>(record));
  std::ranges::sort(fleet.vms, {}, &VmRecord::name);
  return fleet;
}

void answer(const Services& services, const Exchange& exchange) {
  gather_cluster(services, exchange, [exchange](const Overview& overview) {
    const Result<WantedRoom> wanted = read_wanted(exchange.request().body);
    if (!wanted) return exchange.refuse(wanted.error());
    if (overview.lease_store_error || overview.records_remembered || !overview.hosts_listed)
      return exchange.refuse(fail(Errc::unavailable, "the lease store does not answer"));
    const Result<> room = check_room(fleet_of(overview), *wanted);
    if (!room && room.error().code != Errc::busy) return exchange.refuse(room.error());
    exchange.reply({{"ok", room.has_value()}, {"reason", room ? Json() : Json(room.error().message)}});
  });
}

}  // namespace

void add_room_routes(Router& router, const Services& services) {
  router.add({.method = "POST",
              .pattern = kRoomPattern,
              .handler = on_core(services, answer),
              .max_body = kLargestQuestion});
}

}  // namespace keel::host
