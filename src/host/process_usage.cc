#include "host/process_usage.h"

#include <sys/resource.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include "base/bytes.h"

namespace keel::host {
namespace {

// The number after `label` in a file such as /proc/self/status; 0 if the process has gone.
uint64_t proc_field(const std::string& file, std::string_view label) {
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) {
    if (line.starts_with(label)) return std::strtoull(line.c_str() + label.size(), nullptr, 10);
  }
  return 0;
}

uint64_t resident_bytes(const std::string& process) {
  const std::string status = "/proc/" + process + "/status";
  return (proc_field(status, "RssAnon:") + proc_field(status, "RssShmem:")) * KiB;
}

double cpu_seconds(pid_t process) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0) return 0;
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

double seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

ProcessUsage measure_process_usage() {
  rusage ended{};
  getrusage(RUSAGE_CHILDREN, &ended);
  ProcessUsage usage{.daemon_cpu_s = cpu_seconds(0),
                     .guests_cpu_s = seconds(ended.ru_utime) + seconds(ended.ru_stime),
                     .daemon_memory = resident_bytes("self"),
                     .disk_written = proc_field("/proc/self/io", "write_bytes:"),
                     .disk_read = proc_field("/proc/self/io", "read_bytes:")};
  std::error_code ignored;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task", ignored)) {
    std::ifstream children(thread.path() / "children");
    for (pid_t child = 0; children >> child;) {
      usage.guests_cpu_s += cpu_seconds(child);
      usage.guests_memory += resident_bytes(std::to_string(child));
    }
  }
  return usage;
}

}  // namespace keel::host
