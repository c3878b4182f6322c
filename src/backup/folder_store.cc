#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <fstream>
#include <random>

#include "backup/object.h"
#include "backup/object_store.h"
#include "backup/store_folder.h"
#include "storage/try.h"

namespace keel::backup {
namespace {

namespace fs = std::filesystem;

tl::unexpected<Error> cannot(std::string_view verb, const fs::path& path, int code = errno) {
  return fail(Errc::io, "cannot {} {}: {}", verb, path.string(), std::strerror(code));
}

bool write_durably(int folder, const std::string& name, std::string_view bytes) {
  const Descriptor file(openat(folder, name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, DEFFILEMODE));
  if (!file) return false;
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(*file, bytes.data(), bytes.size()));
    if (written < 0) return false;
    bytes.remove_prefix(written);
  }
  return fsync(*file) == 0;
}

// It never makes its root, which may be missing because a volume is not mounted.
class FolderStore final : public ObjectStore {
 public:
  explicit FolderStore(fs::path root) : root_(std::move(root)) {}

  Result<> put(const std::string& folder, const std::string& name, std::string_view bytes) override {
    const Result<StoreFolder> root = enter();
    KEEL_TRY(root);
    if (mkdirat(root->descriptor(), folder.c_str(), ACCESSPERMS) == 0 ? fsync(root->descriptor()) != 0
                                                                      : errno != EEXIST)
      return root->cannot("make", folder);
    const Descriptor place(openat(root->descriptor(), folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!place) return root->cannot("write to", folder);
    const std::string unfinished = fmt::format(".{}.{:x}", name, std::random_device()());
    if (write_durably(*place, unfinished, bytes) &&
        renameat(*place, unfinished.c_str(), *place, name.c_str()) == 0 && fsync(*place) == 0)
      return {};
    const auto error = root->cannot("write to", folder);
    unlinkat(*place, unfinished.c_str(), 0);
    return error;
  }

  Result<std::string> get(const std::string& folder, const std::string& name) override {
    const fs::path path = root_ / folder / name;
    std::error_code error;
    const uint64_t size = file_size(path, error);
    if (error == std::errc::no_such_file_or_directory)
      return fail(Errc::not_found, "there is no {}", path.string());
    if (error) return cannot("read", path, error.value());
    std::string bytes(std::min<uint64_t>(size, kLargestObject), '\0');
    if (!std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes)))
      return cannot("read", path);
    return bytes;
  }

  Result<Removal> remove(const std::string& folder, std::span<const std::string> names) override {
    for (const std::string& name : names) {
      const fs::path path = root_ / folder / name;
      if (unlink(path.c_str()) != 0 && errno != ENOENT) return cannot("remove", path);
    }
    return Removal::gone;
  }

  Result<Listing> list(const std::string& folder, const std::string& after, size_t most) override {
    const Result<StoreFolder> root = enter();
    KEEL_TRY(root);
    const Result<std::vector<std::string>> names = root->names_in(folder);
    if (!names && names.error().code == Errc::not_found) return Listing{};
    KEEL_TRY(names);
    Listing listing;
    auto name = std::ranges::upper_bound(*names, after);
    for (; name != names->end() && listing.entries.size() < most; ++name) {
      struct stat status {};
      const bool gone = fstatat(root->descriptor(), (fs::path(folder) / *name).c_str(), &status, 0) != 0;
      listing.entries.push_back({*name, gone ? 0 : static_cast<uint64_t>(status.st_size)});
    }
    listing.more = name != names->end();
    return listing;
  }

  Result<bool> has(const std::string& folder, const std::set<std::string>& names) override {
    const Result<StoreFolder> root = enter();
    KEEL_TRY(root);
    for (const std::string& name : names) {
      const std::string path = fs::path(folder) / name;
      if (faccessat(root->descriptor(), path.c_str(), F_OK, 0) == 0) continue;
      return errno == ENOENT ? Result<bool>(false) : root->cannot("read", path);
    }
    return true;
  }

  // A command may look before the hosts have marked a new store.
  Result<std::vector<std::string>> folders(const std::string& prefix) override {
    const Result<StoreFolder> root = StoreFolder::open(root_);
    KEEL_TRY(root);
    return root->names_in(".").map([&](std::vector<std::string> names) {
      std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
      return names;
    });
  }

  void demand_marker() override { demands_marker_ = true; }

 private:
  // A bare folder must neither take objects nor pass for a store that has lost them.
  Result<StoreFolder> enter() const {
    Result<StoreFolder> root = StoreFolder::open(root_);
    KEEL_TRY(root);
    KEEL_TRY(root->check(demands_marker_));
    return root;
  }

  const fs::path root_;
  std::atomic<bool> demands_marker_ = false;
};

}  // namespace

std::shared_ptr<ObjectStore> open_folder(fs::path root) {
  return std::make_shared<FolderStore>(std::move(root));
}

}  // namespace keel::backup
