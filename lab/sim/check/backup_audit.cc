#include "sim/check/backup_audit.h"

#include <ranges>

#include "sim/describe.h"

namespace keel::sim {
namespace {

using backup::History;
using backup::StoredObject;

// Hosts learn each other's times from messages, which a fault can hold up for this long.
constexpr Duration kMisdating = 6s;

// A copy of the store that is never down.
struct View {
  View(std::map<std::string, std::string> objects, const backup::VmFolder& vm) {
    store.objects = std::move(objects);
    history = History::open(store, vm).value();
    KEEL_ASSERT(history->list_all());
  }

  backup::testing::MemoryStore store;
  std::optional<History> history;
};

}  // namespace

void BackupAudit::applying(Position previous, const Checkpoint& checkpoint) {
  applied_.try_emplace({checkpoint.position.generation, checkpoint.position.number},
                       Applied{previous, checkpoint, sim_.now()});
}

Result<> BackupAudit::restore(backup::ObjectStore& store, const backup::VmFolder& vm,
                              const StoredObject& instant) {
  ++sim_.counters[Sight::backups_restored];
  const Result<uint64_t> digest = backup::testing::restored_digest(store, key_, vm, instant);
  KEEL_TRY(digest);
  std::vector<const Checkpoint*> line;
  for (Position at = instant.position; at.number > 0; at = applied(at).previous)
    line.push_back(&applied(at).checkpoint);
  backup::testing::Images images;
  for (const Checkpoint* checkpoint : line | std::views::reverse) images.apply(*checkpoint);
  if (*digest == images.digest()) return {};
  return fail(Errc::corrupt, "it gives other images than the VM had");
}

void BackupAudit::reported(const backup::VmFolder& vm, const BackupStatus& status, Position reached) {
  if (status.lag == 0s) {
    Position at = status.head.position;
    while (at.number > reached.number) at = applied(at).previous;
    if (at != reached)
      sim_.fail("backups: no lag is shown at {}, with {} in the store", describe(reached),
                describe(status.head.position));
  }
  if (status.head.number == 0 || std::exchange(checked_, status.head) == status.head) return;
  std::map<std::string, std::string> objects = lost_;
  objects.insert(store_.objects.begin(), store_.objects.end());
  View view(std::move(objects), vm);
  const auto& listed = view.history->listed();
  const auto head = std::ranges::find(listed, status.head, &StoredObject::as_head);
  const Result<> sound =
      head != listed.end() ? restore(view.store, vm, *head) : fail(Errc::not_found, "the store never had it");
  if (!sound)
    sim_.fail("backups: {} is called backed up, but {}", describe(status.head.position),
              sound.error().message);
}

std::string BackupAudit::lacks(const backup::VmFolder& vm, Position reached) {
  View view(store_.objects, vm);
  const std::optional<StoredObject> latest = view.history->at(backup::kEndOfTime).value();
  if (!latest) return "the store has nothing whole";
  if (latest->position != reached)
    return fmt::format("a restore gives {}, not {}", describe(latest->position), describe(reached));
  const Result<> sound = restore(view.store, vm, *latest);
  return sound ? "" : sound.error().message;
}

void BackupAudit::check_history(const backup::VmFolder& vm) {
  View view(store_.objects, vm);
  for (const StoredObject* instant : view.history->restorable()) {
    if (const Result<> sound = restore(view.store, vm, *instant); !sound)
      return sim_.fail("backups: the store has {}, but {}", describe(instant->position),
                       sound.error().message);
    const int64_t too_early = true_time_ms(applied(instant->position).at - kMisdating);
    const std::optional<StoredObject> meant = read_time(view.store, key_, *view.history, too_early)->earliest;
    if (meant && meant->hash == instant->hash)
      return sim_.fail("backups: a time long before {} means that checkpoint", describe(instant->position));
  }
}

}  // namespace keel::sim
