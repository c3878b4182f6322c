// Loads the program from the VM's own files.
#pragma once

#include <string_view>

namespace keel::kernel {

// Loads argv[0] and its dynamic loader, and points the first thread's registers at them.
extern void (*load_first_program)();
// If that cannot be done: says why on the console, and ends the guest as a shell would, with 126 or 127.
[[noreturn]] void give_up_loading(std::string_view path, std::string_view why, int error);

}  // namespace keel::kernel
