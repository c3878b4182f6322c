#include "protocol/devices/inbox_notes.h"

#include "base/protobuf.h"
#include "protocol/limits.h"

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
struct ReassignedNote {
  bool reassigned = false;
};
struct ReusedNote {
  bool reused = false;
};
struct ForgottenNote {
  Floor floor;
};

}  // namespace

KEEL_FIELDS(ReusedNote, (1, reused));
KEEL_FIELDS(ForgottenNote, (1, floor));
KEEL_FIELDS(TagNote, (1, client), (2, number), (3, tag));
KEEL_FIELDS(EndedNote, (1, tickets));
KEEL_FIELDS(ReassignedNote, (1, reassigned));

namespace inbox_notes {
namespace {

constexpr int kTagsPerSweep = 3;  // More than each request adds, so that the sweep keeps up.
constexpr size_t kMostEnded = 2 * limits::kOpenRequests;  // More than a guest can have open.

template <class Note>
Note read(const DeviceState& state, uint32_t kind, const std::string& key) {
  const auto found = state.extensions.find({kind, key});
  if (found == state.extensions.end()) return {};
  return protobuf::decode<Note>(Bytes(std::string(found->second))).value_or(Note{});
}

void erase(Journal& journal, uint32_t kind, const std::string& key) {
  if (journal.state().extensions.contains({kind, key})) journal.record(device::Extension{kind, key});
}

std::string text_of(const RequestKey& key) { return fmt::format("{}/{}", key.client, key.number); }

}  // namespace

std::string tag_of(const DeviceState& state, const RequestKey& key) {
  return read<TagNote>(state, extension::kTag, text_of(key)).tag;
}

void set_tag(Journal& journal, const RequestKey& key, const std::string& tag) {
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
    const auto note = read<TagNote>(journal.state(), extension::kTag, cursor);
    if (!needed({note.client, note.number})) erase(journal, extension::kTag, cursor);
  }
}

std::vector<uint64_t> ended_tickets(const DeviceState& state) {
  return read<EndedNote>(state, extension::kEnded, "").tickets;
}

void add_ended_tickets(Journal& journal, const std::vector<uint64_t>& tickets) {
  if (tickets.empty()) return;
  std::vector<uint64_t> all = ended_tickets(journal.state());
  all.insert(all.end(), tickets.begin(), tickets.end());
  if (all.size() > kMostEnded) all.erase(all.begin(), all.end() - kMostEnded);
  journal.record(device::Extension{extension::kEnded, "", protobuf::encode(EndedNote{std::move(all)})});
}

std::vector<std::string> reassigned_names(const DeviceState& state) {
  std::vector<std::string> names;
  for (auto next = state.extensions.lower_bound({extension::kReassigned, ""});
       next != state.extensions.end() && next->first.first == extension::kReassigned; ++next)
    names.push_back(next->first.second);
  return names;
}

void set_reassigned(Journal& journal, const std::string& name, bool reassigned) {
  if (!reassigned) return erase(journal, extension::kReassigned, name);
  journal.record(device::Extension{extension::kReassigned, name, protobuf::encode(ReassignedNote{true})});
}

Floor forgotten_floor(const DeviceState& state, const std::string& name) {
  return read<ForgottenNote>(state, extension::kForgotten, name).floor;
}

void raise_forgotten_floor(Journal& journal, const std::string& name, Floor floor) {
  if (floor > forgotten_floor(journal.state(), name))
    journal.record(device::Extension{extension::kForgotten, name, protobuf::encode(ForgottenNote{floor})});
}

size_t count_forgotten(const DeviceState& state) {
  return std::distance(state.extensions.lower_bound({extension::kForgotten, ""}),
                       state.extensions.lower_bound({extension::kForgotten + 1, ""}));
}

bool is_name_reused(const DeviceState& state, VmId vm) {
  return state.extensions.contains({extension::kNameReused, to_hex(vm.value)});
}

void note_name_reused(Journal& journal, VmId vm) {
  if (is_name_reused(journal.state(), vm)) return;
  journal.record(
      device::Extension{extension::kNameReused, to_hex(vm.value), protobuf::encode(ReusedNote{true})});
}

}  // namespace inbox_notes
}  // namespace keel
