// Keeps snapshots of the disk image by saving blocks before they change. The store could pin a view instead,
// but the whole host would then reuse no space for as long as a program takes to start.
#include "protocol/replica/replica.h"

namespace keel {

void Replica::snapshot_disk(Callback<std::shared_ptr<const DiskSnapshot>> done) {
  if (!images_will_hold()) return done(fail(Errc::unavailable, "the VM's images are still catching up"));
  const auto snapshot = std::make_shared<DiskSnapshot>(log_.position(applying_));
  snapshots_.push_back(snapshot);
  // The store answers this once the checkpoints that it already has are in the images.
  context_.ports.store.read_pages(meta_.vm, Space::disk, {},
                                  life_.guard([snapshot, done = std::move(done)](const Result<Bytes>& read) {
                                    if (!read) return done(pass_on(read));
                                    done(snapshot);
                                  }));
}

// Whether the checkpoints up to `last` may be applied. If not, it leads to `apply_committed` again.
bool Replica::snapshots_allow(CheckpointNumber last) {
  std::erase_if(snapshots_, [](const auto& held) {
    const auto snapshot = held.lock();
    return !snapshot || snapshot->lapsed();
  });
  if (saving_) return false;
  for (const auto& held : snapshots_) {
    const auto snapshot = held.lock();
    if (!snapshot) continue;
    std::set<uint32_t> blocks;
    for (CheckpointNumber number = applying_ + 1; number <= last; ++number) {
      const Bytes changes = log_.at(number).changes().front();
      for (std::string_view rest = changes.view(); const auto patch = take_patch(rest);) {
        const PatchHeader& header = patch->header;
        if (header.space == Space::disk && !snapshot->has(header.page)) blocks.insert(header.page);
      }
    }
    if (blocks.empty()) continue;
    saving_ = true;
    context_.ports.store.read_pages(meta_.vm, Space::disk, {blocks.begin(), blocks.end()},
                                    applies_.guard([this, snapshot](const Result<Bytes>& read) {
                                      read ? snapshot->save(*read) : snapshot->lapse();
                                      saving_ = false;
                                      if (!read && read.error().code == Errc::corrupt)
                                        mark_damaged(read.error().message);
                                      apply_committed();
                                    }));
    return false;
  }
  return true;
}

void Replica::drop_snapshots() {
  for (const auto& held : std::exchange(snapshots_, {})) {
    if (const auto snapshot = held.lock()) snapshot->lapse();
  }
  saving_ = false;
}

}  // namespace keel
