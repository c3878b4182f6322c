// The folder of a host's console files, and the bound on its size. Files are only added to and deleted, and
// never renamed, so a shipper cannot lose its place. For one thread, which may wait for the disk.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "os/descriptor.h"

namespace keel::host {

class ConsoleFolder {
 public:
  struct Options {
    std::filesystem::path path;
    uint64_t room = 0;
    Duration keep{};
    std::function<Result<>()> may_write;  // Asked before each new file, since mounts change.
  };

  explicit ConsoleFolder(Options options) : options_(std::move(options)) {}

  // After a failure, the files have whole lines from the start of these, or none.
  Result<> append(VmId vm, const std::string& name, std::string_view lines);
  // Fails if anything that was appended since the last call may not be durable.
  Result<> sync(VmId vm);
  // Deletes the files of VMs that have not been `present` for as long as they are kept.
  void sweep(const std::set<VmId>& present, Time now);

 private:
  struct File {
    std::filesystem::path path;
    uint64_t size = 0;
  };
  struct Files {
    std::deque<File> all;  // The oldest first.
    uint64_t size = 0;
    Descriptor last;  // Unless that is closed for good. An earlier daemon's may end in mid-line.
    Result<> synced;
    std::optional<Time> absent_since;
  };

  uint64_t largest_file() const;
  void find_old_files();
  Result<> begin_file(Files& files, VmId vm, const std::string& name);
  Result<> write(Files& files, std::string_view lines);
  Result<> make_room(uint64_t bytes);
  Result<> remove_oldest(Files& files);
  static void sync_last(Files& files);
  static void close_last(Files& files);

  const Options options_;
  std::map<VmId, Files> vms_;
  uint64_t size_ = 0;
  bool knows_old_files_ = false;
  int64_t latest_number_ = 0;
};

}  // namespace keel::host
