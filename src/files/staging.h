// The guest kernel's side of parcel.h: it adds a release to the disk, or says what that would take.
#pragma once

#include "files/parcel.h"
#include "files/release_store.h"

namespace keel::files {

// Thrown when a release cannot be had, with the reason for its operator.
struct Rejection {
  std::string why;
};

// Returns the encoded answer. For Ask::lay there is none, and the files are then those of the new release
// `name`. Whatever it has written when it stops, the disk can still show the errand's two releases.
std::string run_errand(Volume& volume, const Errand& errand, const std::string& name,
                       const ReleaseStore::Kept& kept, const ReleaseStore::Switching& switching = {});

// Throws Rejection if the disk does not keep it.
void show_release(ReleaseStore& store, const std::string& name, const ReleaseStore::Kept& kept);

}  // namespace keel::files
