#include "backup/store_folder.h"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "backup/object.h"
#include "protocol/records/record.h"
#include "storage/try.h"

namespace keel::backup {
namespace {

constexpr const char* kMarker = ".keel-store";

std::string greeting_of(const HostId& host) { return ".keel-greeting-" + host.value; }

// Calls `take` with each name until it gives false. After a failure, errno says why.
bool walk(int root, const std::string& folder, const std::function<bool(std::string_view)>& take) {
  const int opened = openat(root, folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const std::unique_ptr<DIR, int (*)(DIR*)> entries(opened < 0 ? nullptr : fdopendir(opened), closedir);
  if (!entries) return false;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(entries.get());
    if (entry == nullptr) return errno == 0;
    if (entry->d_name[0] != '.' && !take(entry->d_name)) return true;
  }
}

}  // namespace

Result<StoreFolder> StoreFolder::open(const std::filesystem::path& path) {
  Descriptor opened(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!opened) return fail(Errc::io, "cannot read {}: {}", path.string(), std::strerror(errno));
  return StoreFolder(path, std::move(opened));
}

tl::unexpected<Error> StoreFolder::cannot(std::string_view verb, const std::string& name) const {
  const char* reason = std::strerror(errno);
  return fail(Errc::io, "cannot {} {}: {}", verb, (name == "." ? path_ : path_ / name).string(), reason);
}

Result<std::vector<std::string>> StoreFolder::names_in(const std::string& folder) const {
  std::vector<std::string> names;
  const auto add = [&](std::string_view name) {
    names.emplace_back(name);
    return true;
  };
  if (!walk(descriptor(), folder, add))
    return errno == ENOENT ? fail(Errc::not_found, "there is no {}", (path_ / folder).string())
                           : cannot("read", folder);
  std::ranges::sort(names);
  return names;
}

bool StoreFolder::has(const std::string& name) const {
  return faccessat(descriptor(), name.c_str(), F_OK, 0) == 0;
}

bool StoreFolder::has_marker() const { return has(kMarker); }

Result<> StoreFolder::check(bool demands_marker) const {
  bool is_store = has_marker();
  const auto look = [&](std::string_view name) {
    is_store = VmFolder::parse(name).has_value();
    return !is_store;
  };
  if (!is_store && !demands_marker && !walk(descriptor(), ".", look)) return cannot("read", ".");
  if (is_store) return {};
  return fail(Errc::unavailable,
              "{} is not a store, so its share may not be mounted. If it is the right folder, run "
              "`keel backup init` on it",
              path_.string());
}

Result<> StoreFolder::touch(const std::string& name) const {
  if (has(name)) return {};
  const Descriptor made(openat(descriptor(), name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, DEFFILEMODE));
  if (!made || fsync(descriptor()) != 0) return cannot("make", name);
  return {};
}

Result<> StoreFolder::mark() const { return touch(kMarker); }

Result<> StoreFolder::greet(const HostId& self, const std::vector<HostId>& hosts) const {
  KEEL_TRY(touch(greeting_of(self)));
  // A host that has heard of no other yet must not agree with itself.
  if (hosts.size() < kReplicas) return {};
  if (!std::ranges::all_of(hosts, [&](const HostId& host) { return has(greeting_of(host)); })) return {};
  KEEL_TRY(mark());
  for (const HostId& host : hosts) unlinkat(descriptor(), greeting_of(host).c_str(), 0);
  return {};
}

}  // namespace keel::backup
