// Confines the runner, which must be assumed to belong to its guest.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace keel::vm {

// Makes this process die with the daemon.
void die_with(pid_t daemon);

// From here on, a system call made by guest code traps to the runner. One made by the runner's code is
// allowed only if it can affect nothing outside this process and its channel; any other kills it.
void enter_sandbox(uint64_t guest_memory);

}  // namespace keel::vm
