#include "protocol/releases/past_restarts.h"

#include "base/codec.h"
#include "base/hash.h"
#include "protocol/state/extension_kinds.h"

namespace keel::past_restarts {
namespace {

// An id is a hash, so its first byte spreads the entries evenly over the extensions. Each entry is the id and
// one of these.
constexpr char kSucceeded = '+';
constexpr char kFailed = '-';
constexpr size_t kEntryBytes = sizeof(uint64_t) + 1;
// The first and lowest of an id. Should two names agree in these, the later restart is refused.
constexpr size_t kNameBytes = 5;
constexpr uint64_t kNameBits = (uint64_t{1} << (8 * kNameBytes)) - 1;

std::string key_for(uint64_t id) { return encode(id).substr(0, 1); }

std::string_view entries_beside(const DeviceState& state, uint64_t id) {
  const auto found = state.extensions.find({extension::kPastRestarts, key_for(id)});
  return found != state.extensions.end() ? std::string_view(found->second) : "";
}

std::optional<device::Restarted> find_packed(const DeviceState& state, uint64_t id,
                                             size_t bytes = sizeof(uint64_t)) {
  const std::string wanted = encode(id).substr(0, bytes);
  for (auto rest = entries_beside(state, id); rest.size() >= kEntryBytes; rest.remove_prefix(kEntryBytes)) {
    if (!rest.starts_with(wanted)) continue;
    return device::Restarted{id, rest[sizeof id] == kSucceeded
                                     ? ""
                                     : "this restart has failed, too long ago for the VM to know why"};
  }
  return std::nullopt;
}

size_t count(const DeviceState& state) {
  size_t bytes = 0;
  for (auto next = state.extensions.lower_bound({extension::kPastRestarts, ""});
       next != state.extensions.end() && next->first.first == extension::kPastRestarts; ++next)
    bytes += next->second.size();
  return bytes / kEntryBytes;
}

}  // namespace

uint64_t id_of(std::string_view name, uint64_t hash_of_contents) {
  return (hash64(name) & kNameBits) | (hash_of_contents & ~kNameBits);
}

bool has_namesake(const DeviceState& state, uint64_t id) {
  const auto is_namesake = [&](const device::Restarted& past) { return ((past.id ^ id) & kNameBits) == 0; };
  return std::ranges::any_of(state.restarts, is_namesake) || find_packed(state, id, kNameBytes);
}

std::optional<device::Restarted> find(const DeviceState& state, uint64_t id) {
  const auto recent = std::ranges::find(state.restarts, id, &device::Restarted::id);
  return recent != state.restarts.end() ? *recent : find_packed(state, id);
}

bool any_has_failed(const DeviceState& state) {
  for (auto next = state.extensions.lower_bound({extension::kPastRestarts, ""});
       next != state.extensions.end() && next->first.first == extension::kPastRestarts; ++next) {
    const std::string_view entries = next->second;
    for (size_t at = kEntryBytes - 1; at < entries.size(); at += kEntryBytes) {
      if (entries[at] == kFailed) return true;
    }
  }
  return std::ranges::any_of(state.restarts, [](const auto& past) { return !past.failure.empty(); });
}

Result<> make_room(Journal& journal) {
  const DeviceState& state = journal.state();
  if (count(state) >= kMost)
    return fail(Errc::too_large, "a VM remembers at most {} restarts, and this one has had them all", kMost);
  for (const device::Restarted& past : state.restarts) {
    if (find_packed(state, past.id)) continue;
    std::string entries(entries_beside(state, past.id));
    entries += encode(past.id) + (past.failure.empty() ? kSucceeded : kFailed);
    journal.record(device::Extension{extension::kPastRestarts, key_for(past.id), std::move(entries)});
  }
  return {};
}

}  // namespace keel::past_restarts
