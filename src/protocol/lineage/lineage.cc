#include "protocol/lineage/lineage.h"

#include "base/protobuf.h"

namespace keel::lineage {

struct Ancestor {
  VmId id;  // 0 stands for any that are not known.
  bool sole = false;
  // The swaps that an operator let the next VM repeat end at these numbers of its guest, at these outlets.
  std::vector<std::string> outlets;
  std::vector<uint64_t> accepted_until;
};
struct Unstarted {
  bool so = true;  // An empty value would remove the extension.
  uint64_t last_restart = 0;
};

}  // namespace keel::lineage

namespace keel {
KEEL_FIELDS(lineage::Ancestor, (1, id), (2, sole), (3, outlets), (4, accepted_until));
KEEL_FIELDS(lineage::Unstarted, (1, so), (2, last_restart));
}  // namespace keel

namespace keel::lineage {
namespace {

device::Extension extension_of(const Ancestor& ancestor) {
  return {extension::kAncestor, to_hex(ancestor.id.value), protobuf::encode(ancestor)};
}

Ancestor ancestor_in(std::string_view value) {
  return protobuf::decode<Ancestor>(Bytes(std::string(value))).value_or(Ancestor{});
}

bool has_ancestors(const DeviceState& state) {
  const auto first = state.extensions.lower_bound({extension::kAncestor, ""});
  return first != state.extensions.end() && first->first.first == extension::kAncestor;
}

std::string unstarted_value(const DeviceState& state) {
  return protobuf::encode(Unstarted{.last_restart = last_restart(state)});
}

}  // namespace

Ancestors of_original(const DeviceState& state) {
  Ancestors all;
  for (const auto& [name, value] : state.extensions) {
    if (name.first != extension::kAncestor) continue;
    const Ancestor ancestor = ancestor_in(value);
    if (ancestor.id && ancestor.id == state.origin->id) continue;
    // The acceptance was for that VM. Until it has used it up, a copy of it could repeat the same swaps.
    bool sole = ancestor.sole && ancestor.outlets.size() == ancestor.accepted_until.size();
    for (size_t i = 0; sole && i < ancestor.outlets.size(); ++i)
      sole = state.stream(ancestor.outlets[i]).issued() >= ancestor.accepted_until[i];
    sole ? all.sole.push_back(ancestor.id) : void(all.shared = true);
  }
  return all;
}

bool is_only_heir(const DeviceState& state) {
  return has_ancestors(state) && std::ranges::all_of(state.extensions, [](const auto& extension) {
           const auto& [name, value] = extension;
           return name.first != extension::kAncestor || ancestor_in(value).sole;
         });
}

bool may_come_from(const DeviceState& state, VmId vm) {
  const auto has = [&](VmId id) {
    return state.extensions.contains({extension::kAncestor, to_hex(id.value)});
  };
  return has(vm) || has({}) || (state.import.parts > 0 && !has_ancestors(state));
}

void add_original(DeviceState& state, VmId original) {
  // Releases before 0.4.0 recorded no ancestors.
  if (state.import.parts > 0 && !has_ancestors(state)) state.apply(extension_of({}));
  state.apply(extension_of({original}));
}

device::Extension only_copy_of(VmId original, const std::map<std::string, uint64_t>& accepted_until) {
  Ancestor ancestor{original, true};
  for (const auto& [outlet, last] : accepted_until) {
    ancestor.outlets.push_back(outlet);
    ancestor.accepted_until.push_back(last);
  }
  return extension_of(ancestor);
}

uint64_t last_restart(const DeviceState& state) {
  return state.restarts.empty() ? 0 : state.restarts.back().id;
}

void await_start(DeviceState& state) {
  state.apply(device::Extension{extension::kUnstarted, "", unstarted_value(state)});
}

bool awaits_start(const DeviceState& state) { return state.extensions.contains({extension::kUnstarted, ""}); }

device::Extension started() { return {extension::kUnstarted}; }

void make_drill(DeviceState& state) {
  state.apply(device::Extension{extension::kDrill, "", protobuf::encode(Unstarted{})});
}

bool is_drill(const DeviceState& state) { return state.extensions.contains({extension::kDrill, ""}); }

bool as_imported(const DeviceState& state) {
  return awaits_start(state) && state.extensions.at({extension::kUnstarted, ""}) == unstarted_value(state);
}

}  // namespace keel::lineage
