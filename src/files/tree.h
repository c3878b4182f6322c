// A root as its sender holds it, and the sender's side of parcel.h.
#pragma once

#include <memory>

#include "files/parcel.h"
#include "files/root.h"

namespace keel::files {

struct RootOptions {
  bool whole = false;                    // The last release's files that the root lacks are removed.
  std::vector<std::string> overwrite;    // See Parcel.
  bool overwrites_only_changes = false;  // Not where the root has the same as the last release.
  bool is_current = false;               // See Rest::shrinks.
};

// For any thread.
class Tree {
 public:
  static Result<std::shared_ptr<const Tree>> from_tar(Bytes tar, size_t most_bytes);

  // In hexadecimal. It depends on the paths, contents, hard links and permissions alone.
  const std::string& id() const { return id_; }
  std::string id_without_links() const;  // As releases before 0.6.0 made it.
  const Bytes& tar() const { return tar_; }

  // The items that the VM lacks, with no contents.
  Result<Parcel> differences(const Inventory& inventory, const RootOptions& options) const;
  void add_contents(Parcel& parcel, const Comparison& comparison) const;
  // For a VM of which nothing is known.
  Parcel everything(bool whole) const;

  explicit Tree(Bytes tar);  // Only for `from_tar`.

 private:
  Bytes tar_;
  mutable SparseDisk disk_;  // Only read, once the tree is made.
  Listing listing_;
  std::map<std::string, std::string> same_as_;
  std::string id_;
};

// Lists the files that `unpack_root` has put on a VM's disk, as its first release. Returns their id.
Result<std::string> record_first_release(Blocks& disk);

}  // namespace keel::files
