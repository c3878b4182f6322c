#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

namespace keel {

// For the first line of `main`. The first files opened would take the numbers of closed standard streams.
// Messages would then be written into them, and a runner would close one of its own in their place.
inline void fill_closed_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0 && open("/dev/null", O_RDWR) != stream) std::_Exit(EXIT_FAILURE);
  }
}

}  // namespace keel
