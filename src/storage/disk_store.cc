#include "storage/disk_store.h"

#include "storage/format_1/migration.h"
#include "storage/format_1/scan.h"
#include "storage/segments/segment_store.h"
#include "storage/segments/start.h"
#include "storage/sure_reads.h"
#include "storage/try.h"

namespace keel::storage {

bool is_store_file(std::string_view name) {
  return segments::is_segment_store_file(name) || is_format_1_file(name);
}

Result<OpenedStore> open_store(std::shared_ptr<FileSystem> files, std::unique_ptr<Workers> workers,
                               const Options& options, uint64_t random) {
  const auto sure = with_sure_reads(*files);
  const auto old = is_format_1(*sure);
  KEEL_TRY(old);
  if (*old) KEEL_TRY(migrate(*sure, *workers, options.settings, random));
  auto started = segments::start(*sure, *workers, options.settings, random);
  KEEL_TRY(started);
  KEEL_TRY(retire_format_1(*files));
  return segments::run_store(std::move(files), std::move(workers), options, std::move(*started));
}

}  // namespace keel::storage
