#include <nlohmann/json.hpp>

#include "storage/bulk_writer.h"
#include "storage/directory.h"
#include "storage/format.h"
#include "storage/images.h"
#include "storage/posix_file_system.h"
#include "storage/scan.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

using Json = nlohmann::ordered_json;

Json describe(Position position) {
  return {{"generation", position.generation.value}, {"number", position.number}};
}

Result<> check(FileSystem& files, const CatalogReplica& replica) {
  if (replica.images_synced) KEEL_TRY(Images::check(files, replica.meta, replica.images));
  for (LogEntry entry : replica.log) KEEL_TRY(load_body(files, entry, replica.meta.sizes));
  return {};
}

Json describe(FileSystem& files, const CatalogReplica& replica) {
  const ReplicaMeta& meta = replica.meta;
  const auto sound = check(files, replica);
  return {{"name", meta.name},
          {"vm", to_hex(meta.vm.value)},
          {"memory_pages", meta.sizes.memory_pages},
          {"disk_pages", meta.sizes.disk_pages},
          {"promised", meta.promised.value},
          {"stamp", meta.stamp.value},
          {"copying_over", meta.copying_over ? Json(*meta.copying_over) : Json()},
          {"synced", describe(replica.applied)},
          {"committed", replica.committed},
          {"last", describe(replica.log.empty() ? replica.applied : replica.log.back().checkpoint.position)},
          {"files", Images::names(meta.vm, replica.images)},
          {"damage", sound ? Json() : Json(sound.error().message)}};
}

}  // namespace

Result<std::string> dump_directory(const std::filesystem::path& path) {
  const auto files = open_posix_file_system(path);
  KEEL_TRY(files);
  const auto scan = scan_directory(**files);
  KEEL_TRY(scan);
  if (!scan->snapshot && scan->damage.empty()) {
    return fail(Errc::not_found, "{} is not a Keel data directory", path.native());
  }
  const Catalog& catalog = scan->catalog;
  const std::string& damage = scan->damage.empty() ? catalog.damage : scan->damage;
  Json replicas = Json::array();
  for (const auto& [vm, replica] : catalog.replicas) replicas.push_back(describe(**files, replica));
  const Json all{{"format", kFormatVersion},
                 {"disk", to_hex(catalog.identity.id.value)},
                 {"boots", catalog.identity.boots},
                 {"position", catalog.position},
                 {"damage", damage.empty() ? Json() : Json(damage)},
                 {"log",
                  {{"segments", scan->live_segments},
                   {"next_frame", scan->end.sequence},
                   {"next_offset", scan->end.offset},
                   {"bulk_bytes", scan->bulk_bytes}}},
                 {"replicas", std::move(replicas)}};
  return all.dump(2, ' ', false, Json::error_handler_t::replace);
}

}  // namespace keel::storage
