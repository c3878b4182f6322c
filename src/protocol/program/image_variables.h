// The two KEEL_ variables that a client sets, as it would set any other. docs/images.md describes them.
#pragma once

namespace keel {

// Where the guest's kernel starts a program that has a root. The kernels of 0.4.0 ignore it.
inline constexpr const char* kWorkdirVariable = "KEEL_WORKDIR";
// Which settings came from an image and not from the operator. Only `keel` reads it.
inline constexpr const char* kImageDefaultsVariable = "KEEL_IMAGE_DEFAULTS";

}  // namespace keel
