// A VM's sizes and concurrency: reading them from a request, and changing them.
#include "host/api/size_routes.h"

#include "base/growth.h"
#include "host/api/environment.h"
#include "host/api/forward.h"
#include "host/api/rollout_fence.h"
#include "host/api/routes.h"
#include "host/api/views.h"
#include "protocol/limits.h"
#include "vm/loader.h"

namespace keel::host {
namespace {

constexpr uint64_t kPagesInMib = MiB / kPageSize;

Result<uint32_t> read_pages(const Exchange& exchange, std::string_view name, size_t least, size_t most,
                            std::optional<uint32_t> fallback) {
  if (fallback && !exchange.parameter(name)) return *fallback;
  const Result<uint64_t> mib = exchange.number(name);
  if (!mib) return pass_on(mib);
  if (*mib < least / MiB || *mib > most / MiB) {
    return fail(*mib < least / MiB ? Errc::invalid : Errc::too_large, "{} must be from {} to {}", name,
                least / MiB, most / MiB);
  }
  return static_cast<uint32_t>(*mib * kPagesInMib);
}

Result<> check_growth(const VmRecord& record, ImageSizes sizes) {
  if (sizes.key_pages < record.sizes.key_pages) {
    return fail(Errc::conflict, "{} has {} MiB of room for keys, which cannot shrink", record.name,
                record.sizes.key_pages / kPagesInMib);
  }
  if (!holds(sizes, record.sizes)) {
    return fail(Errc::conflict, "{} has {} MiB of memory and {} MiB of disk, and neither can shrink",
                record.name, record.sizes.memory_pages / kPagesInMib, record.sizes.disk_pages / kPagesInMib);
  }
  return {};
}

PlacementRequest growth_of(const VmRecord& record, ImageSizes sizes) {
  std::vector<HostId> hosts = record.hosts();
  std::iter_swap(hosts.begin(), std::ranges::find(hosts, record.holder));
  return {record.name,
          {sizes.memory_pages - record.sizes.memory_pages, sizes.disk_pages - record.sizes.disk_pages,
           sizes.key_pages - record.sizes.key_pages},
          std::move(hosts)};
}

void grow(const Services& services, const Exchange& original) {
  on_holder(services, original, [&services](const Exchange& exchange) {
    services.node.read_record(
        exchange.names().vm, exchange.then([&services, exchange](const VmRecord& record) {
          const Result<ImageSizes> sizes = read_sizes(exchange, record.sizes);
          const Result<> possible =
              sizes.and_then([&](ImageSizes wanted) { return check_growth(record, wanted); });
          if (!possible) return exchange.refuse(possible.error());
          const auto reply =
              exchange.then([exchange](const VmRecord& grown) { exchange.reply(record_json(grown)); });
          services.control.place(
              growth_of(record, *sizes),
              exchange.then([&services, exchange, record, sizes = *sizes, reply](const Placement&) {
                services.node.grow(record, sizes, while_holding<VmRecord>(services, reply),
                                   rollout_conditions(exchange));
              }));
        }));
  });
}

void set_concurrency(const Services& services, const Exchange& original) {
  const Result<uint32_t> number = read_concurrency(original, std::nullopt);
  if (!number) return original.refuse(number.error());
  on_holder(services, original, [&services, number = *number](const Exchange& exchange) {
    const std::string& vm = exchange.names().vm;
    const auto reply = exchange.then([exchange, vm, number] {
      exchange.reply({{"name", vm}, {"concurrency", number == 0 ? Json() : Json(number)}});
    });
    services.node.set_concurrency(vm, number, while_holding<void>(services, reply));
  });
}

}  // namespace

Result<uint32_t> read_concurrency(const Exchange& exchange, std::optional<uint64_t> fallback) {
  return exchange.number("concurrency", fallback).and_then([](uint64_t number) -> Result<uint32_t> {
    if (number <= limits::kOpenRequests) return static_cast<uint32_t>(number);
    return fail(Errc::invalid, "concurrency must be at most {}, which is all that an inbox holds",
                limits::kOpenRequests);
  });
}

Result<ImageSizes> read_sizes(const Exchange& exchange, std::optional<ImageSizes> present) {
  const Result<uint32_t> memory = read_pages(exchange, "memory_mib", kMinMemory, limits::kMemory,
                                             present ? std::optional(present->memory_pages) : std::nullopt);
  if (!memory) return pass_on(memory);
  const Result<uint32_t> keys = read_pages(exchange, "key_room_mib", limits::kLeastKeyRoom, limits::kKeyRoom,
                                           present ? present->key_pages : 0);
  if (!keys) return pass_on(keys);
  return read_pages(exchange, "disk_mib", 0, limits::kDisk, present ? present->disk_pages : 0)
      .map([&](uint32_t disk) {
        return ImageSizes{*memory, disk, *keys};
      });
}

void add_size_routes(Router& router, const Services& services) {
  router.add(
      {"POST", "/v1/vms/{vm}/grow", on_core(services, grow), {"memory_mib", "disk_mib", "key_room_mib"}});
  router.add({"POST", "/v1/vms/{vm}/concurrency", on_core(services, set_concurrency), {"concurrency"}});
}

}  // namespace keel::host
