#include <nlohmann/json.hpp>

#include "storage/directory.h"
#include "storage/format_1/migration.h"
#include "storage/format_1/scan.h"
#include "storage/posix_file_system.h"
#include "storage/segments/survey.h"
#include "storage/try.h"

namespace keel::storage {
namespace {

using Json = nlohmann::ordered_json;

Json describe(Position position) {
  return {{"generation", position.generation.value}, {"number", position.number}};
}

Json describe(const CatalogReplica& replica) {
  const ReplicaMeta& meta = replica.meta;
  return {{"name", meta.name},
          {"vm", to_hex(meta.vm.value)},
          {"memory_pages", meta.sizes.memory_pages},
          {"disk_pages", meta.sizes.disk_pages},
          {"promised", meta.promised.value},
          {"stamp", meta.stamp.value},
          {"copying_over", meta.copying_over ? Json(*meta.copying_over) : Json()},
          {"committed", replica.committed},
          {"last", describe(replica.log.empty() ? replica.applied : replica.log.back().checkpoint.position)}};
}

std::string describe(uint32_t format, const Catalog& catalog, const std::string& new_damage) {
  const std::string& damage = new_damage.empty() ? catalog.damage : new_damage;
  Json replicas = Json::array();
  for (const auto& [vm, replica] : catalog.replicas) replicas.push_back(describe(replica));
  const Json all{{"format", format},
                 {"disk", to_hex(catalog.identity.id.value)},
                 {"boots", catalog.identity.boots},
                 {"position", catalog.position},
                 {"damage", damage.empty() ? Json() : Json(damage)},
                 {"replicas", std::move(replicas)}};
  return all.dump(2, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

Result<std::string> dump_directory(const std::filesystem::path& path) {
  const auto files = open_posix_file_system(path);
  KEEL_TRY(files);
  const auto old = is_format_1(**files);
  KEEL_TRY(old);
  if (*old) {
    return scan_directory(**files).map(
        [](const Scan& scan) { return describe(1, scan.catalog, scan.damage); });
  }
  const auto survey = segments::survey(**files, segments::Settings().segment);
  KEEL_TRY(survey);
  if (!survey->found && survey->damage.empty()) {
    return fail(Errc::not_found, "{} is not a Keel data directory", path.native());
  }
  return describe(survey->pool.format, survey->contents.catalog, survey->damage);
}

Result<DiskIdentity> identity_in(FileSystem& files) {
  const auto old = is_format_1(files);
  KEEL_TRY(old);
  if (*old) return scan_directory(files).map([](const Scan& scan) { return scan.catalog.identity; });
  return segments::survey(files, segments::Settings().segment).map([](const segments::Survey& survey) {
    return survey.contents.catalog.identity;
  });
}

}  // namespace keel::storage
