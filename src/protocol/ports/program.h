// A VM's program, and the request to replace it.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/network/rules.h"
#include "protocol/ports/machine.h"
#include "protocol/program/file_choices.h"

namespace keel {

inline constexpr Duration kDefaultUpAfter = 8s;
inline constexpr Duration kDefaultStartWithin = 60s;
inline constexpr Duration kDefaultFinishWithin = 5s;
inline constexpr Duration kDefaultGrace = 30s;

// What an operator gave, apart from the code itself.
struct Program {
  std::string name;    // Of its file, if the operator said.
  std::string sha256;  // Of that file, in hexadecimal.
  std::vector<std::string> arguments;
  std::vector<std::string> environment;  // Each is NAME=VALUE.

  bool has_root() const { return name.starts_with('/'); }
  bool operator==(const Program&) const = default;
};

struct NewProgram {
  // A machine whose kernel puts files on the disk, says so (Epoch::root_laid), and then starts the program.
  struct Files {
    Bytes image;
    uint32_t memory_pages = 0;
  };

  Program program;
  Bytes image;  // Changes that turn a memory of zeros into the program, about to start.
  // Without a port, a program is up when it first asks for an input, exits with 0, or has run for this long.
  // 0 also skips the rehearsal.
  Duration up_after{};
  Duration start_within = kDefaultStartWithin;  // With a port, it has failed unless it listens by then.
  Bytes executable;                             // Without a root: the file that `image` was made from.
  std::optional<Files> files;                   // If it needs any that the disk may lack.
  std::vector<Bytes> disk;                      // For a new VM with a root, as in NewVm.
};

// Those of an image's patches that are to one space.
inline Bytes changes_to(Space space, std::string_view changes) {
  std::string kept;
  for (std::string_view before = changes; const auto patch = take_patch(changes); before = changes) {
    if (patch->header.space == space) kept += before.substr(0, before.size() - changes.size());
  }
  return Bytes(std::move(kept));
}

struct RestartRequest {
  uint64_t id = 0;  // The same in each repeat.
  NewProgram with;
  bool keeps_arguments = false;              // They are what the caller found the old program to have.
  Duration finish_within{};                  // For the requests that the old program has been given.
  std::vector<std::string> old_environment;  // That the new one was made from.
  std::optional<ImageSizes> sizes;           // That it was loaded for, if they may not be the old program's.
  bool spares_requests = false;              // It gives up instead of abandoning any.
  Duration grace = kDefaultGrace;            // From SIGTERM until the old program is killed. 0 sends none.
  std::optional<uint64_t> back;              // A kept release to start, in place of `with`.
  bool spares_swaps = false;                 // It ends no program that waits for a swap's outcome.
  bool once = false;                         // It starts a job only under a name that it is given.
  std::optional<uint64_t> rollout;           // The revision of the rollout's record, if one sends it.
  FileChoices file_choices;                  // With `back`.
  bool old_restarts_settled = false;  // No restart without a name will be repeated (unnamed_restarts.h).
  bool probes = false;                // It only rehearses `back`, and sends that a request.
  bool kills =
      false;  // It may end a job that is unfinished, and a stopped program that cannot end by itself.
  std::optional<network::Rules> rules;  // Those that come with `with`. Their address does not count.
  std::string hostnames;                // As in Release, of the one that it replaces.
};

inline std::string to_string(const GuestExit& exit) {
  return exit.signal != 0 ? fmt::format("crashed with signal {}", exit.signal)
                          : fmt::format("exited with code {}", exit.code);
}

// How the error begins when the VM has its old release: untouched, or started afresh.
inline constexpr std::string_view kKeepsOldProgram = "the VM keeps its old program: ";
// How it begins when a probe's request gets an error. After any other failure, a probe has shown nothing.
inline constexpr std::string_view kFailsProbe = "in a rehearsal, `GET /` ";
inline constexpr std::string_view kAlreadyRestarting = "the VM is already restarting";

}  // namespace keel
