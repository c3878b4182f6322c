// How the guest's program was started, and how it ends.
#pragma once

#include <sys/resource.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "vm/services.h"

namespace keel::kernel {

// As the loader put them on the program's stack. A VM's settings reach the kernel as KEEL_ variables.
struct Launch {
  std::vector<std::string> arguments;  // From argv[0].
  std::vector<std::string> environment;
  uint64_t vdso = 0;

  std::optional<std::string> variable(std::string_view name) const;
};

const Launch& launch();
// `stack` is where argc is, or 0 if that is not known.
void read_launch(uint64_t stack);

// An object at namespace scope that has a function run once the launch is known, before the program.
struct AtStart {
  explicit AtStart(void (*start)()) { all().push_back(start); }
  static std::vector<void (*)()>& all();
};

// An exit with code 0, one with another code, a fatal signal, or a lack of memory. The last may come in the
// middle of a system call.
enum class Ending : uint8_t { success, failure, signal, no_memory };
void prepare_to_end(Ending ending);
inline void (*at_end)(Ending ending) = nullptr;  // Part of that, if it is set.
inline void (*drain_connections)(bool was_asked) = [](bool) {
};  // The last part. It may take many checkpoints.
inline bool host_has_signalled = false;
inline bool host_has_sent_kill = false;
// As any process but the first ends, before its descriptors close. It must neither allocate nor wake a
// thread.
inline void (*at_end_of_child)(bool has_failed) = [](bool) {};

// The guest's exit codes when its program cannot start, as a shell has them.
inline constexpr int kCannotRun = 126;
inline constexpr int kNotFound = 127;

const rlimit& limit_of(int resource);  // For the current process.

}  // namespace keel::kernel
