#include "cluster/usage.h"

#include <sstream>

#include "protocol/limits.h"
#include "setup/files.h"

namespace keel::cluster {
namespace {

std::string read_proc(pid_t pid, std::string_view file) {
  return read_text(fmt::format("/proc/{}/{}", pid, file));
}

// The number after `label` at the start of a line, or 0.
uint64_t field(const std::string& text, std::string_view label) {
  size_t at = text.find(fmt::format("\n{}:", label));
  return at == std::string::npos ? 0 : std::strtoull(&text[at + label.size() + 2], nullptr, 10);
}

// Its own, and that of the children that it has waited for.
Duration cpu_time(pid_t pid) {
  std::string stat = read_proc(pid, "stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int index = 3; index < 14; ++index) fields >> skipped;
  int64_t ticks = 0;
  for (int64_t index = 14, value = 0; index < 18 && fields >> value; ++index) ticks += value;
  return ticks * Duration(1s) / sysconf(_SC_CLK_TCK);
}

// A guest's addresses are offsets in its image, so the runner's own memory lies above the largest image.
uint64_t runner_kib(pid_t pid) {
  std::istringstream lines(read_proc(pid, "smaps"));
  uint64_t kib = 0;
  bool guest = false;
  for (std::string line; std::getline(lines, line);) {
    if (line.find('-') < line.find(' ')) guest = std::stoull(line, nullptr, 16) < limits::kMemory;
    if (!guest) kib += field("\n" + line, "Anonymous");
  }
  return kib;
}

}  // namespace

void add_work(const Process& daemon, Usage& usage) {
  usage.cpu += cpu_time(daemon.pid());
  usage.disk_bytes += field(read_proc(daemon.pid(), "io"), "write_bytes");
  for (pid_t runner : daemon.children()) usage.cpu += cpu_time(runner);
}

uint64_t overhead_bytes(const Process& daemon) {
  std::string status = read_proc(daemon.pid(), "status");
  uint64_t kib = field(status, "RssAnon") + field(status, "RssShmem") + field(status, "VmPTE");
  for (pid_t runner : daemon.children())
    kib += runner_kib(runner) + field(read_proc(runner, "status"), "VmPTE");
  return kib * KiB;
}

}  // namespace keel::cluster
