#include "kernel/exec.h"

#include <cstring>

#include "kernel/machine.h"
#include "kernel/process.h"

namespace keel::kernel {

void (*load_first_program)() = [] {
  give_up_loading(launch().arguments.at(0), strerrordesc_np(ENOENT), ENOENT);
};

void give_up_loading(std::string_view path, std::string_view why, int error) {
  note("cannot run " + std::string(path) + ": " + std::string(why));
  exit_guest(error == ENOENT ? kNotFound : kCannotRun);
}

}  // namespace keel::kernel
