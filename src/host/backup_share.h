// Tells the bare folder of a share that this host has never had mounted from a store that is still empty.
//
// Nothing in the folder can, so each host notes its folder's mount in the lease store. A folder with no
// backup in it is bare if another host has another folder at that path, by a closer mount. One that has a
// backup needs no mount, as on the machine that serves the share.
#pragma once

#include "backup/object_store.h"
#include "host/services.h"

namespace keel::host {

// For the core thread.
class BackupShare {
 public:
  struct Sight {
    std::string folder;
    size_t below_mount = 0;  // How many folders deep.
    uint64_t inode = 0;      // Hosts may mount one share at different depths.
    bool used = false;
  };

  // For any thread. It blocks.
  static Result<Sight> look(backup::ObjectStore& store, const std::string& folder, bool known_used);

  explicit BackupShare(const Services& services) : services_(services) {}

  // Gives the reason to send nothing, which is empty if there is none. It fails while that is not known. A
  // host that has nothing to send asks nothing, so that an empty store costs the lease store nothing.
  void judge(const Sight& sight, bool has_vms, Callback<std::string> done);

 private:
  void publish(const Sight& sight);
  std::string why_bare(const Sight& sight) const;

  const Services& services_;
  std::optional<std::vector<Entry>> notes_;  // As last listed.
  Lifetime lifetime_;
};

}  // namespace keel::host
