#include "storage/directory.h"

#include <random>

#include "storage/ballast.h"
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
  const auto ballast = std::make_shared<Ballast>(*folder);
  options.check = [&checked = *folder, ballast] {  // The store keeps the folder alive.
    return checked.check().map([&] { std::ignore = ballast->top_up(); });  // It runs as well without.
  };
  const auto open = [&] {
    std::random_device device;
    return open_store(folder, make_thread_workers(core), options,
                      std::uniform_int_distribution<uint64_t>()(device));
  };
  Result<OpenedStore> opened = open();
  if (!opened && opened.error().code == Errc::busy && ballast->drop()) return open();
  return opened;
}

}  // namespace keel::storage
