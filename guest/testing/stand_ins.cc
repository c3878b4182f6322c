// As much of the kernel as its sockets need, so that a test can use them with no VM.
#include "kernel/clocks.h"
#include "kernel/processes.h"

namespace keel::kernel {

File::File(int flags) : flags(flags), number_(0) {}
struct stat File::status() const { return {.st_ino = number_}; }

Process& current_process() {
  static Process process{.started = 0};
  return process;
}

std::map<int, ProcessPointer>& all_processes() {
  static std::map<int, ProcessPointer> none;
  return none;
}

int64_t nanoseconds_in(const timeval&) { std::abort(); }
std::span<char> writable(uint64_t, size_t) { std::abort(); }

}  // namespace keel::kernel
