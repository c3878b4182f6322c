#include "backup/replay.h"

#include <unistd.h>

#include <cstring>
#include <future>

#include "protocol/wire/reasons.h"
#include "storage/try.h"

namespace keel::backup {
namespace {

constexpr size_t kObjectsAhead = 16;
constexpr uint64_t kBytesAhead = 32 * MiB;

using PageBytes = std::array<char, kPageSize>;

tl::unexpected<Error> io_error() {
  return fail(Errc::io, "cannot put the VM's images together on this machine: {}", std::strerror(errno));
}

}  // namespace

Result<Contents> fetch(ObjectStore& store, const SecretKey& key, const VmFolder& vm, const ObjectName& name) {
  const Result<std::string> bytes = store.get(vm.text(), name.text());
  if (!bytes && bytes.error().code == Errc::not_found)
    return fail(Errc::corrupt, reason::kObjectMissing, "the object {}/{} is missing", vm.text(), name.text());
  return bytes.and_then([&](std::string_view got) { return unseal(vm, name, key, got); });
}

Result<Reading> read_time(ObjectStore& store, const SecretKey& key, History& history, int64_t time_ms) {
  Result<Reading> reading = history.read_time(time_ms);
  while (reading && reading->earliest && time_ms != kEndOfTime) {
    const Result<Contents> contents = fetch(store, key, history.vm(), *reading->earliest);
    // Whoever goes on to use an unreadable instant fails, and can say more.
    if (!contents && (contents.error().code == Errc::corrupt || contents.error().is(reason::kWrongKey)))
      break;
    KEEL_TRY(contents);
    const int64_t late_by = contents->description.latest_ms - time_ms;
    if (late_by <= 0) break;
    const Result<std::optional<StoredObject>> earlier = history.at(reading->earliest->time_ms - late_by);
    KEEL_TRY(earlier);
    reading->earliest = *earlier;
  }
  return reading;
}

Result<> fetch_each(ObjectStore& store, const SecretKey& key, const VmFolder& vm,
                    std::span<const StoredObject> objects,
                    const std::function<Result<>(const StoredObject&, const Contents&)>& take) {
  std::deque<std::future<Result<Contents>>> ahead;
  uint64_t bytes_ahead = 0;
  auto next = objects.begin();
  for (const StoredObject& object : objects) {
    for (; next != objects.end() && ahead.size() < kObjectsAhead && bytes_ahead < kBytesAhead; ++next) {
      ahead.push_back(std::async(std::launch::async, [&, next] { return fetch(store, key, vm, *next); }));
      bytes_ahead += next->bytes;
    }
    const Result<Contents> contents = ahead.front().get();
    ahead.pop_front();
    bytes_ahead -= object.bytes;
    KEEL_TRY(contents);
    KEEL_TRY(take(object, *contents));
  }
  return {};
}

Result<> Replay::apply(std::string_view changes) {
  while (const std::optional<Patch> patch = take_patch(changes)) KEEL_TRY(apply(*patch));
  return {};
}

// A page need not pass its sum yet, since it may have been read ahead of this patch.
Result<> Replay::apply(const Patch& patch) {
  const auto [space, kind, size, page, sum] = patch.header;
  const int image = images_.at(static_cast<size_t>(space));
  auto& sums = sums_.at(static_cast<size_t>(space));
  if (kind == PatchKind::clear) {
    sums.clear();
    const off_t length = lseek(image, 0, SEEK_END);
    if (ftruncate(image, 0) != 0 || ftruncate(image, length) != 0) return io_error();
    return {};
  }
  const bool is_new = sums.insert_or_assign(page, sum).second;
  PageBytes content{};
  if (kind == PatchKind::ranges && !is_new &&
      pread(image, content.data(), kPageSize, offset_of(space, page)) < 0)
    return io_error();
  apply_patch(patch, content.data());
  errno = ENOSPC;  // A short write sets none.
  if (pwrite(image, content.data(), kPageSize, offset_of(space, page)) != kPageSize) return io_error();
  return {};
}

Result<> Replay::check(const PageVisitor& visit) const {
  for (const Space space : kSpaces) {
    const auto index = static_cast<size_t>(space);
    std::vector<std::pair<uint32_t, uint64_t>> pages(sums_.at(index).begin(), sums_.at(index).end());
    std::ranges::sort(pages);
    for (const auto& [page, sum] : pages) {
      PageBytes content{};
      if (pread(images_.at(index), content.data(), kPageSize, offset_of(space, page)) < 0) return io_error();
      if (page_sum(content.data()) != sum) {
        return fail(Errc::corrupt, reason::kObjectDamaged, "page {} of the VM's {} fails its checksum", page,
                    std::array{"memory", "disk", "state"}.at(index));
      }
      if (!all_zeros(content.data())) visit(space, page, content.data());
    }
  }
  return {};
}

}  // namespace keel::backup
