// The writing half of recovery: makes what the scan found durable, replays the committed part of each
// log into its images, and records any damage. A crash at any step leaves it to be done again.
#pragma once

#include "storage/images.h"
#include "storage/log_writer.h"

namespace keel::storage {

struct Recovery {
  Catalog catalog;
  uint64_t snapshot_serial = 0;
  OpenLog log;
  std::vector<uint64_t> bulk_files;
  uint64_t bulk_bytes = 0;
  std::map<VmId, std::shared_ptr<Images>> images;
};

Result<Recovery> recover(FileSystem& files, Workers& workers, const LogSizes& sizes, uint64_t random);

}  // namespace keel::storage
