// The files of the release that is starting.
#pragma once

namespace keel::kernel {

// Makes the files those of the release that the launch names. If the loader has put a files::Errand in the
// VM's memory, this first runs it. It ends the guest if the errand was only a question, or if either fails.
void take_release();

}  // namespace keel::kernel
