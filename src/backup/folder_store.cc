#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <random>

#include "backup/object.h"
#include "backup/object_store.h"
#include "os/descriptor.h"
#include "storage/try.h"

namespace keel::backup {
namespace {

namespace fs = std::filesystem;

tl::unexpected<Error> cannot(std::string_view verb, const fs::path& path, int code = errno) {
  return fail(Errc::io, "cannot {} {}: {}", verb, path.string(), std::strerror(code));
}

// Less those of unfinished objects, which begin with a dot.
Result<std::vector<std::string>> names_in(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != end(entry); entry.increment(error)) {
    if (std::string name = entry->path().filename(); !name.starts_with('.')) names.push_back(std::move(name));
  }
  if (error) return cannot("read", folder, error.value());
  std::ranges::sort(names);
  return names;
}

// It never makes its root, which may be missing because a volume is not mounted.
class FolderStore final : public ObjectStore {
 public:
  FolderStore(fs::path root, MountNote note) : root_(std::move(root)), guard_(std::move(note)) {}

  Result<> put(const std::string& folder, const std::string& name, std::string_view bytes) override {
    KEEL_TRY(check_root());
    const fs::path place = root_ / folder;
    if (mkdir(place.c_str(), ACCESSPERMS) == 0 ? !sync_path(root_) : errno != EEXIST)
      return cannot("make", place);
    const fs::path unfinished = place / fmt::format(".{}.{:x}", name, std::random_device()());
    std::ofstream file(unfinished, std::ios::binary);
    file.write(bytes.data(), std::ssize(bytes));
    file.close();
    if (file && sync_path(unfinished) && ::rename(unfinished.c_str(), (place / name).c_str()) == 0 &&
        sync_path(place))
      return {};
    const auto error = cannot("write to", place);
    unlink(unfinished.c_str());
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
    const fs::path place = root_ / folder;
    KEEL_TRY(check_root());
    if (access(place.c_str(), F_OK) != 0 && errno == ENOENT) return Listing{};
    return names_in(place).map([&](const std::vector<std::string>& names) {
      Listing listing;
      auto name = std::ranges::upper_bound(names, after);
      for (; name != names.end() && listing.entries.size() < most; ++name) {
        std::error_code gone;
        const uint64_t size = file_size(place / *name, gone);
        listing.entries.push_back({*name, gone ? 0 : size});
      }
      listing.more = name != names.end();
      return listing;
    });
  }

  Result<bool> has(const std::string& folder, const std::set<std::string>& names) override {
    KEEL_TRY(check_root());
    for (const std::string& name : names) {
      const fs::path path = root_ / folder / name;
      if (access(path.c_str(), F_OK) == 0) continue;
      return errno == ENOENT ? Result<bool>(false) : cannot("read", path);
    }
    return true;
  }

  Result<std::vector<std::string>> folders(const std::string& prefix) override {
    return names_in(root_).map([&](std::vector<std::string> names) {
      std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
      return names;
    });
  }

 private:
  Result<> check_root() { return guard_.check(root_); }

  const fs::path root_;
  MountGuard guard_;
};

}  // namespace

std::shared_ptr<ObjectStore> open_folder(fs::path root, MountNote note) {
  return std::make_shared<FolderStore>(std::move(root), std::move(note));
}

}  // namespace keel::backup
