#include "protocol/releases/rollout_mark.h"

#include "base/protobuf.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/wire/reasons.h"

namespace keel {

KEEL_FIELDS(RolloutMark, (1, fence), (2, base));

RolloutMark RolloutMark::in(const DeviceState& state) {
  const auto found = state.extensions.find({extension::kRolloutMark, ""});
  if (found == state.extensions.end()) return {};
  return protobuf::decode<RolloutMark>(Bytes(std::string(found->second))).value_or(RolloutMark{});
}

device::Extension RolloutMark::as_event() const {
  return {extension::kRolloutMark, "", protobuf::encode(*this)};
}

Result<> RolloutMark::admit(std::optional<uint64_t> revision) const {
  if (revision.value_or(fence) >= fence) return {};
  return fail(Errc::conflict, reason::kOvertaken, "the VM's rollout has gone on from revision {} to {}",
              *revision, fence);
}

}  // namespace keel
