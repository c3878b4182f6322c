// The guest kernel's side of copy_steps.h. It keeps these in the volume's hidden folder:
//
//   incoming   the copy that is arriving, out of the program's sight
//   copies     a count, and then a ring with the ids of the latest copies, for kernels and hosts of 0.5.0
//   copies-settled  how many of that count have a name, or will not be repeated
//   copy-names see copy_names.h
//
// One transaction moves the first into place and adds to the others. So the program sees all of a copy or
// none, and whichever host or program comes next, the disk says whether it was made.
#pragma once

#include "files/copy_steps.h"
#include "files/volume.h"

namespace keel::files {

inline constexpr size_t kRememberedCopies = 4096;

// Its caller frees the orphans that it leaves.
class CopyReceiver {
 public:
  enum class State : uint8_t {
    untidy,  // A copy that has ended, perhaps under an earlier program, may have left something.
    ready,   // It passes over the rest of any such copy.
    receiving,
  };

  CopyReceiver(Volume& volume, uid_t user, gid_t group) : volume_(volume), user_(user), group_(group) {}

  State state() const { return state_; }
  // Removes one leftover, or becomes ready. It throws Refusal.
  void tidy();
  void end_tidying();  // If something is left, the next copy fails.
  // Not while it is untidy. It gives one verdict for each copy, and never throws.
  std::optional<CopyVerdict> take(std::string_view piece);
  void cancel() { state_ = State::untidy; }

 private:
  struct Leftover {
    Place place;
    uint64_t empty_until = 0;  // If it is a folder.
  };

  bool take_step(CopyBegin& begin);  // Each is true if the copy is now in place.
  bool take_step(CopyName name);
  bool take_step(const CopyEntry& entry);
  bool take_step(const CopyData& data);
  bool take_step(CopyEnd);
  static bool take_step(const CopyVerdict&) { throw Refusal{EPROTO}; }

  void prepare();
  Place staged(std::string_view path);
  Place find_target();
  void merge(const Place& from, const Place& to);
  void remember();

  Volume& volume_;
  const uid_t user_;
  const gid_t group_;
  State state_ = State::untidy;
  std::vector<Leftover> leftovers_;  // Each is in the one before.
  CopyBegin copy_;
  std::optional<CopyName> name_;  // A host of 0.5.0 sends none.
  std::string current_;           // The path that a Refusal would be about.
  Inode file_ = 0;                // These two are of the last entry.
  timespec modified_{};
};

bool has_copy(Volume& volume, uint64_t id);
// The verdict for a repeat of the copy, or nothing if it has not been made.
std::optional<CopyVerdict> find_copy(Volume& volume, uint64_t id, CopyName name);

// Gives what is at `path`, and then a verdict. Sockets are left out.
void send_copy(Volume& volume, const std::string& path, PieceWriter& out);

}  // namespace keel::files
