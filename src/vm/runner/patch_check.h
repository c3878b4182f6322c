// For tests: applies each patch of memory to a copy of the image, as a replica will, and ends the runner if
// the page then fails its sum. A wrong patch that was committed would damage every replica alike.
//
// It is off unless keeld has kCheckPatchesVariable, since it doubles a runner's memory and the time of a cut.
// Turn it on after any change to the tracking of pages (journal/decisions/guests/cheaper-cuts.md).
#pragma once

#include <unordered_map>

#include "vm/runner/image.h"

namespace keel::vm {

class PatchCheck {
 public:
  void check(std::string_view changes);

 private:
  const Image image_{Space::memory};
  // Each page that has had a patch. The image holds the others as they were.
  std::unordered_map<uint32_t, std::array<char, kPageSize>> pages_;
};

}  // namespace keel::vm
