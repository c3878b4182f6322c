#include "protocol/devices/inbox_notes.h"

#include "protocol/limits.h"
#include "protocol/state/notes.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

struct TagNote {
  std::string client;
  uint64_t number = 0;
  std::string tag;
};
struct EndedNote {
  std::vector<uint64_t> tickets;
};
struct SizeNote {
  uint64_t size = 0;
};
struct ReassignedNote {
  bool reassigned = false;
};
struct ReusedNote {
  bool reused = false;
};
struct ReplacedNote {
  std::string copy;
};
struct CalledNote {
  bool called = false;
};
struct OwnerlessNote {
  bool is_fixed = false;
  Floor floor;
};
struct FloorNote {
  Floor floor;
};

}  // namespace

KEEL_FIELDS(ReusedNote, (1, reused));
KEEL_FIELDS(ReplacedNote, (1, copy));
KEEL_FIELDS(CalledNote, (1, called));
KEEL_FIELDS(OwnerlessNote, (1, is_fixed), (2, floor));
KEEL_FIELDS(FloorNote, (1, floor));
KEEL_FIELDS(TagNote, (1, client), (2, number), (3, tag));
KEEL_FIELDS(SizeNote, (1, size));
KEEL_FIELDS(EndedNote, (1, tickets));
KEEL_FIELDS(ReassignedNote, (1, reassigned));

namespace inbox_notes {
namespace {

constexpr int kTagsPerSweep = 3;  // More than each request adds, so that the sweep keeps up.
constexpr size_t kMostEnded = 2 * limits::kOpenRequests;  // More than a guest can have open.
constexpr size_t kSmallBody = 4 * KiB;

void erase(Journal& journal, uint32_t kind, const std::string& key) {
  if (journal.state().extensions.contains({kind, key})) journal.record(device::Extension{kind, key});
}

bool has_tags(const DeviceState& state) {
  const auto first = state.extensions.lower_bound({extension::kTag, ""});
  return first != state.extensions.end() && first->first.first == extension::kTag;
}

std::string text_of(const RequestKey& key) { return fmt::format("{}/{}", key.client, key.number); }

}  // namespace

uint64_t hash_of_tag(std::string_view tag) { return tag.empty() ? 0 : hash64(tag) | 1; }

uint64_t tag_of(const DeviceState& state, const RequestKey& key) {
  return has_tags(state) ? hash_of_tag(read_note<TagNote>(state, extension::kTag, text_of(key)).tag) : 0;
}

void set_tag(Journal& journal, const RequestKey& key, const std::string& tag) {
  if (tag.empty() && !has_tags(journal.state())) return;
  if (tag.empty()) return erase(journal, extension::kTag, text_of(key));
  journal.record(device::Extension{extension::kTag, text_of(key),
                                   protobuf::encode(TagNote{key.client, key.number, tag})});
}

void sweep_tags(Journal& journal, std::string& cursor, const std::function<bool(const RequestKey&)>& needed) {
  const auto& all = journal.state().extensions;
  for (int count = 0; count < kTagsPerSweep; ++count) {
    const auto next = all.upper_bound({extension::kTag, cursor});
    if (next == all.end() || next->first.first != extension::kTag) return cursor.clear();
    cursor = next->first.second;
    const auto note = read_note<TagNote>(journal.state(), extension::kTag, cursor);
    if (!needed({note.client, note.number})) erase(journal, extension::kTag, cursor);
  }
}

std::vector<uint64_t> ended_tickets(const DeviceState& state) {
  return read_note<EndedNote>(state, extension::kEnded, "").tickets;
}

void add_ended_tickets(Journal& journal, const std::vector<uint64_t>& tickets) {
  if (tickets.empty()) return;
  std::vector<uint64_t> all = ended_tickets(journal.state());
  all.insert(all.end(), tickets.begin(), tickets.end());
  if (all.size() > kMostEnded) all.erase(all.begin(), all.end() - kMostEnded);
  journal.record(device::Extension{extension::kEnded, "", protobuf::encode(EndedNote{std::move(all)})});
}

size_t body_size(const DeviceState& state, uint64_t ticket) {
  return read_note<SizeNote>(state, extension::kBodySize, std::to_string(ticket)).size;
}

void set_body_size(Journal& journal, uint64_t ticket, size_t size) {
  if (size <= kSmallBody) return erase(journal, extension::kBodySize, std::to_string(ticket));
  journal.record(as_note(extension::kBodySize, std::to_string(ticket), SizeNote{size}));
}

void sweep_body_sizes(Journal& journal) {
  for (const std::string& ticket : note_keys(journal.state(), extension::kBodySize)) {
    if (!journal.state().import.open &&
        !journal.state().open.contains(std::strtoull(ticket.c_str(), nullptr, 10)))
      erase(journal, extension::kBodySize, ticket);
  }
}

std::vector<std::string> reassigned_names(const DeviceState& state) {
  return note_keys(state, extension::kReassigned);
}

void set_reassigned(Journal& journal, const std::string& name, bool reassigned) {
  if (!reassigned) return erase(journal, extension::kReassigned, name);
  journal.record(device::Extension{extension::kReassigned, name, protobuf::encode(ReassignedNote{true})});
}

Floor forgotten_floor(const DeviceState& state, const std::string& name) {
  return read_note<FloorNote>(state, extension::kForgotten, name).floor;
}

void raise_forgotten_floor(Journal& journal, const std::string& name, Floor floor) {
  if (floor > forgotten_floor(journal.state(), name))
    journal.record(device::Extension{extension::kForgotten, name, protobuf::encode(FloorNote{floor})});
}

size_t count_forgotten(const DeviceState& state) {
  return std::distance(state.extensions.lower_bound({extension::kForgotten, ""}),
                       state.extensions.lower_bound({extension::kForgotten + 1, ""}));
}

Floor inherited_floor(const DeviceState& state, const std::string& owner) {
  return read_note<FloorNote>(state, extension::kInheritedFloor, owner).floor;
}

void raise_inherited_floor(Journal& journal, const std::string& owner, Floor floor) {
  if (floor > inherited_floor(journal.state(), owner))
    journal.record(as_note(extension::kInheritedFloor, owner, FloorNote{floor}));
}

Floor ownerless_floor(const DeviceState& state) {
  if (const auto note = read_note<OwnerlessNote>(state, extension::kOwnerlessFloor); note.is_fixed)
    return note.floor;
  Floor highest;
  // Nobody else can use a name of Keel's own senders.
  const auto count = [&](const std::string& owner, Floor floor) {
    if (!owner.starts_with(senders::kVm)) highest = std::max(highest, floor);
  };
  for (const std::string& owner : note_keys(state, extension::kInheritedFloor))
    count(owner, inherited_floor(state, owner));
  for (const auto& [owner, floor] : state.replies.clients().inherited()) count(owner, floor);
  return highest;
}

void fix_ownerless_floor(Journal& journal, Floor floor) {
  const auto note = read_note<OwnerlessNote>(journal.state(), extension::kOwnerlessFloor);
  if (!note.is_fixed || note.floor != floor)
    journal.record(as_note(extension::kOwnerlessFloor, "", OwnerlessNote{true, floor}));
}

bool is_name_reused(const DeviceState& state, VmId vm) {
  return state.extensions.contains({extension::kNameReused, to_hex(vm.value)});
}

void note_name_reused(Journal& journal, VmId vm) {
  if (is_name_reused(journal.state(), vm)) return;
  journal.record(
      device::Extension{extension::kNameReused, to_hex(vm.value), protobuf::encode(ReusedNote{true})});
}

std::string replaced_by(const DeviceState& state, VmId vm) {
  return read_note<ReplacedNote>(state, extension::kReplaced, to_hex(vm.value)).copy;
}

void note_replaced(Journal& journal, VmId vm, const std::string& copy) {
  if (!copy.empty() && replaced_by(journal.state(), vm).empty())
    journal.record(as_note(extension::kReplaced, to_hex(vm.value), ReplacedNote{copy}));
}

bool was_called(const DeviceState& state) { return state.extensions.contains({extension::kCalled, ""}); }

void note_called(Journal& journal) {
  if (!was_called(journal.state())) journal.record(as_note(extension::kCalled, "", CalledNote{true}));
}

}  // namespace inbox_notes
}  // namespace keel
