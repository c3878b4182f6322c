// The guest kernel's side of parcel.h: it adds a release to the disk, or says what that would take.
#pragma once

#include "files/parcel.h"
#include "files/release_store.h"
#include "protocol/program/file_choices.h"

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
// The same for a release whose program is to start. It also throws, with the files as they were, if the
// guest's data is in the way at a path for which `choices` has nothing.
void return_to_release(ReleaseStore& store, const std::string& name, const FileChoices& choices,
                       const ReleaseStore::Kept& kept);

}  // namespace keel::files
