#include "kernel/machine.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <string>

namespace keel::kernel {

void note(std::string_view line) {
  // In parts, since there may be no memory to join them in.
  for (const std::string_view part : {std::string_view("keel: "), line, std::string_view("\n")})
    forward(SYS_write, STDERR_FILENO, part.data(), part.size());
}

void exit_guest(int code) { _exit(code); }

}  // namespace keel::kernel
