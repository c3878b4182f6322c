// The files of one copy, in the memory of a host or a client. An archive or a guest may say anything, so this
// takes only what stays within its top: each entry's parent is an earlier folder, and so never a link.
#pragma once

#include <map>

#include "files/copy_steps.h"

namespace keel::files {

// Begins each `request` that Keel draws, which none of 0.5.0 did.
inline constexpr std::string_view kDrawnRequest = "keel-drawn-";

// Room for an archive's headers, beside limits::kCopyBytes.
inline constexpr size_t kLargestCopyArchive = 320 * MiB;

class Copy {
 public:
  struct Item {
    CopyEntry entry;
    std::vector<CopyData> data;
  };

  static Result<Copy> of_file(const Bytes& content, uint32_t permissions, int64_t modified);
  // Of the archive's one entry `top` and what is in that, or else of a folder that holds all. It refuses
  // devices and named pipes.
  static Result<Copy> from_tar(const Bytes& tar, const std::string& top = "");
  // From `send_copy`.
  static Result<Copy> from_pieces(const std::vector<Bytes>& pieces);

  const std::vector<Item>& items() const { return items_; }
  uint64_t bytes() const { return bytes_; }
  size_t files() const;  // With links.
  bool is_folder() const;
  uint64_t hash_of_contents() const;  // Whatever the order, the modes, the times and the holes.

  std::vector<Bytes> to_pieces(CopyBegin begin, CopyName name) const;
  Result<std::string> to_tar(const std::string& top) const;
  std::string to_content() const;  // Of a top that is a file.

 private:
  // These throw Error.
  void add(CopyEntry entry);
  void add(CopyData data);
  void add_with_parents(CopyEntry entry);

  std::vector<Item> items_;
  std::map<std::string, size_t, std::less<>> by_path_;
  uint64_t bytes_ = 0;
};

// The name under which a path is copied into a folder. Empty if it stands for what is in a folder, as "a/."
// does.
std::string name_to_copy(std::string_view path);

Result<> check_verdict(const CopyVerdict& verdict);

}  // namespace keel::files
