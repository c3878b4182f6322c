#include "storage/directory.h"

#include <random>

#include "storage/posix_file_system.h"
#include "storage/thread_workers.h"
#include "storage/try.h"

namespace keel::storage {

Result<OpenedStore> open_directory(const std::filesystem::path& path,
                                   const boost::asio::any_io_executor& core, Options options) {
  KEEL_TRY(make_private_directory(path));
  return DataFolder::at(path).and_then(
      [&](const auto& folder) { return open_directory(folder, core, std::move(options)); });
}

Result<OpenedStore> open_directory(const std::shared_ptr<DataFolder>& folder,
                                   const boost::asio::any_io_executor& core, Options options) {
  options.check = [&checked = *folder] { return checked.check(); };  // The store keeps it alive.
  std::random_device device;
  return open_store(folder, make_thread_workers(core), options,
                    std::uniform_int_distribution<uint64_t>()(device));
}

}  // namespace keel::storage
