#include "protocol/releases/guest_sizes.h"

#include "protocol/wire/wire_schema.h"

namespace keel {

device::Extension pin(ImageSizes sizes) { return {extension::kGuestSizes, "", protobuf::encode(sizes)}; }

std::optional<ImageSizes> pinned_sizes(const DeviceState& state) {
  const auto found = state.extensions.find({extension::kGuestSizes, ""});
  if (found == state.extensions.end()) return std::nullopt;
  const Result<ImageSizes> sizes = protobuf::decode<ImageSizes>(Bytes(std::string(found->second)));
  return sizes ? std::optional(*sizes) : std::nullopt;
}

}  // namespace keel
