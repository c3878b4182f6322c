#include "storage/directory.h"

#include <algorithm>
#include <fstream>
#include <random>

#include "storage/posix_file_system.h"
#include "storage/thread_workers.h"
#include "storage/try.h"

namespace keel::storage {
Duration kernel_dirty_limit() {
  int64_t centiseconds = 0;
  std::ifstream("/proc/sys/vm/dirty_expire_centisecs") >> centiseconds;
  return std::clamp<Duration>(centiseconds * 10ms, 30s, kBestDirtyLimit);
}

Result<OpenedStore> open_directory(const std::filesystem::path& path,
                                   const boost::asio::any_io_executor& core, Options options) {
  KEEL_TRY(make_private_directory(path));
  auto files = open_posix_file_system(path);
  KEEL_TRY(files);
  options.dirty_for = kernel_dirty_limit();
  std::random_device device;
  return open_store(std::move(*files), make_thread_workers(core), options,
                    std::uniform_int_distribution<uint64_t>()(device));
}

}  // namespace keel::storage
