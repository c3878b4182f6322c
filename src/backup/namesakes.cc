#include "backup/namesakes.h"

namespace keel::backup {
namespace {

bool knows(const Tenure& one, const Tenure& other) { return one.knows && one.knows->contains(other.id); }

// Whether `later` had taken the name from `earlier` by then. If neither precedes the other, there is a doubt.
bool precedes(const Tenure& earlier, const Tenure& later, int64_t time_ms) {
  const bool by_clocks = earlier.began_ms < later.began_ms;
  // Its cluster came back, and went on after the copy's. Only an operator knows which was the one in use.
  const bool outlasted_it = by_clocks && std::min(earlier.last_ms, time_ms) > later.last_ms;
  if (outlasted_it && !earlier.is_deleted_by(time_ms) && !later.is_deleted_by(time_ms) &&
      knows(later, earlier))
    return false;
  if (knows(earlier, later) &&
      knows(later, earlier)) {  // Both have run at once, as when a cluster came back.
    if (earlier.is_deleted_by(time_ms) != later.is_deleted_by(time_ms)) return earlier.is_deleted_by(time_ms);
    return by_clocks && !later.beginning_lost;
  }
  if (knows(earlier, later)) return false;
  const bool outlived_it = !earlier.deleted_ms && later.is_deleted_by(std::min(time_ms, earlier.last_ms));
  const bool still_had_it = earlier.deleted_ms && earlier.last_ms > time_ms;
  if (outlived_it || still_had_it) return false;
  // Where one's objects do not say whom it knew, it too may have known the other.
  if (knows(later, earlier))
    return earlier.knows || earlier.deleted_ms || !earlier.first_generation || by_clocks;
  // Only clocks order the backups of 0.5.0. But within one cluster, a name's generations rise.
  const bool generations_differ = later.deleted_ms && !earlier.deleted_ms && later.first_generation &&
                                  later.first_generation < earlier.first_generation;
  return by_clocks && !generations_differ;
}

// Of a VM whose traces all come after that time.
bool may_have_begun(const Tenure& other, const Tenure& bearer, int64_t time_ms) {
  const bool came_first = knows(bearer, other) && other.knows && !knows(other, bearer);
  return came_first || (other.beginning_lost && bearer.last_ms < time_ms);
}

}  // namespace

Tenure Tenure::of(const History& history) {
  const std::optional<int64_t> marked = history.marked(Mark::Kind::began);
  Tenure tenure{.id = history.vm().id, .beginning_lost = !marked, .deleted_ms = history.deleted_ms()};
  if (!tenure.deleted_ms) {
    tenure.deleted_ms = history.set_aside_ms();
    tenure.is_set_aside = tenure.deleted_ms.has_value();
  }
  tenure.began_ms = std::min(marked.value_or(kEndOfTime), tenure.deleted_ms.value_or(kEndOfTime));
  for (const StoredObject& object : history.listed()) {
    tenure.began_ms = std::min(tenure.began_ms, object.time_ms);
    tenure.last_ms = std::max(tenure.last_ms, object.time_ms);
    tenure.first_generation = object.position.generation;
    if (object.number == 1) tenure.beginning_lost = false;
  }
  return tenure;
}

std::optional<size_t> bearer_at(std::span<const Tenure> namesakes, int64_t time_ms) {
  const auto has_begun = [&](const Tenure& each) { return each.began_ms <= time_ms; };
  if (std::ranges::none_of(namesakes, has_begun))
    return std::ranges::max_element(namesakes, {}, &Tenure::beginning_lost) - namesakes.begin();
  for (const Tenure& bearer : namesakes) {
    const auto yields = [&](const Tenure& other) {
      if (&other == &bearer) return true;
      return has_begun(other) ? precedes(other, bearer, time_ms) : !may_have_begun(other, bearer, time_ms);
    };
    if (has_begun(bearer) && std::ranges::all_of(namesakes, yields)) return &bearer - namesakes.data();
  }
  return std::nullopt;
}

}  // namespace keel::backup
