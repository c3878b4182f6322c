// A program among a VM's own files.
#pragma once

#include "files/parcel.h"
#include "host/api/environment.h"
#include "protocol/ports/program.h"

namespace keel::host {

// What an errand must know of a VM's earlier releases.
struct RootHistory {
  Environment previous;         // Empty if it keeps no such release.
  uint64_t early_releases = 1;  // As in files::Errand.
};

// None of these is for the core. A program's name is its path, and one that gets new files gets the
// variable that names them too.

// The changes that start `program`, and fill a disk of zeros from the archive.
Result<NewProgram> load_first_root(Program program, std::string_view tar, const ImageSizes& sizes);

// A machine that is thrown away, and whose kernel runs an errand. Its memory has room for that.
using ErrandImage = NewProgram::Files;
// `current` is the environment of the VM's present release.
Result<ErrandImage> load_errand(files::Ask ask, std::string_view parcel, const Program& program,
                                uint32_t memory_pages, const Environment& current,
                                const RootHistory& history);

// For a restart, whose body is an archive, the differences of the root that the parameter `root` names, or
// empty.
Result<NewProgram> load_later_root(const Exchange& exchange, Program program, uint32_t memory_pages,
                                   const RootHistory& history);

// The id of the root that the VM was last given, or null.
Json root_json(const Environment& environment);

}  // namespace keel::host
