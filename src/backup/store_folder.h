// Tells a folder that is a store from the bare folder that a missing share leaves in its place.
//
// A store has a marker. An operator can make that. So can the hosts, once each has left a greeting in the
// folder: that proves that they all share it, and no bare folder can pass. A store from before 0.7.0 has only
// VMs' backups to show, but so has a bare folder that such a release wrote into. Those therefore count only
// for whoever has never seen the marker.
#pragma once

#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "os/descriptor.h"

namespace keel::backup {

// Each call blocks. Names are looked up in the folder that was opened, whatever is mounted or unmounted
// later.
class StoreFolder {
 public:
  static Result<StoreFolder> open(const std::filesystem::path& path);  // Whether or not it is a store.

  int descriptor() const { return *descriptor_; }
  // In order, and less those that begin with a dot. Errc::not_found if there is no such folder.
  Result<std::vector<std::string>> names_in(const std::string& folder) const;

  bool has_marker() const;
  Result<> check(bool demands_marker) const;  // Errc::unavailable if it is no store.
  Result<> mark() const;
  // Leaves this host's greeting, and marks the folder if all `hosts` have left theirs.
  Result<> greet(const HostId& self, const std::vector<HostId>& hosts) const;

  tl::unexpected<Error> cannot(std::string_view verb, const std::string& name) const;  // With errno's reason.

 private:
  StoreFolder(std::filesystem::path path, Descriptor opened)
      : path_(std::move(path)), descriptor_(std::move(opened)) {}

  bool has(const std::string& name) const;
  Result<> touch(const std::string& name) const;

  std::filesystem::path path_;
  Descriptor descriptor_;
};

}  // namespace keel::backup
