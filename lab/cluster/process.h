// Child processes that cannot outlive this one.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "setup/files.h"

namespace keel::cluster {

struct Command {
  std::vector<std::string> arguments;    // The program first: a path, or a name to look for.
  std::vector<std::string> environment;  // NAME=value, over this process's own.
  std::filesystem::path hosts_file;      // If set, what it sees as /etc/hosts. Needs a private network.
};

// The leader of a new process group. Its id stays reserved until this object is destroyed, so
// no signal can reach a stranger. Not thread-safe.
class Process {
 public:
  // Its output is appended to `log`.
  static Result<std::unique_ptr<Process>> start(const Command& command, const std::filesystem::path& log);
  explicit Process(pid_t pid) : pid_(pid) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  // Kills the group and waits for its leader and its daemon.
  ~Process();

  // The daemon is the keeld that the leader supervises, or else the leader itself.
  pid_t pid() const;
  bool exited() const;
  bool exited_with(int code) const;
  std::vector<pid_t> children() const;  // Of the daemon.

  void signal_daemon(int signal) const;
  void signal_group(int signal) const;
  // After SIGSTOP: waits until no thread of the daemon is inside a system call.
  void wait_until_stopped() const;
  void wait_until_exited(Duration most) const;

 private:
  pid_t pid_;
  mutable pid_t supervised_ = 0;
  mutable Descriptor supervised_handle_;  // Its id is not this process's to reserve.
};

// Runs a command to its end and returns its output. Any exit status but 0 is an error.
Result<std::string> run(const Command& command, std::string_view input = {});

// Looks in PATH and in the sbin directories, which an ordinary user's PATH leaves out.
Result<std::filesystem::path> find_program(const std::string& name);

std::filesystem::path own_directory();

}  // namespace keel::cluster
