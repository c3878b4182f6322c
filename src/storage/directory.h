// The store on a real disk, with real threads.
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <filesystem>

#include "storage/data_folder.h"
#include "storage/disk_store.h"

namespace keel::storage {

// Opens the data directory, making and formatting it if need be. It blocks. Callbacks are posted to `core`.
// Errc::conflict if another store has it open; Errc::invalid if it is of another format version.
Result<OpenedStore> open_directory(const std::filesystem::path& path,
                                   const boost::asio::any_io_executor& core, Options options);
// The same, in a folder that the caller keeps, so that it can be mended and opened again.
Result<OpenedStore> open_directory(const std::shared_ptr<DataFolder>& folder,
                                   const boost::asio::any_io_executor& core, Options options);

// What a restart would find in the directory of a stopped host, as a JSON document. It changes nothing.
Result<std::string> dump_directory(const std::filesystem::path& path);
// The identity that it would find there. This changes nothing either.
Result<DiskIdentity> identity_in(FileSystem& files);

}  // namespace keel::storage
