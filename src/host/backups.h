// Connects src/backup to a host. The core only notes each checkpoint that a replica applies, and hands those
// to another thread a few times a second. It never waits for that thread, nor for the object store.
#pragma once

#include "backup/world.h"
#include "base/lifetime.h"
#include "host/services.h"

namespace keel::host {

// For the core thread.
class Backups {
 public:
  Backups(const Services& services, std::shared_ptr<backup::ObjectStore> store);
  ~Backups();

  void applying(VmId vm, Position previous, const Checkpoint& checkpoint);
  void notice(const HostId& from, const Message& message);
  void add_to(HostReport& report);

  void deleted(const VmRecord& tombstone);

  struct Wished {
    BackupStatus status;
    std::optional<uint64_t> wish;  // As in BackupOrder.
  };
  // On the VM's holder: has a new base sent, unless the present one is no longer `base`.
  Result<Wished> replace_base(const VmStatus& vm, uint64_t base);
  uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  struct Clerk;

  struct Watched {
    ImageProgress images;
    bool chosen = true;  // Until its record shows otherwise.
    bool deleted = false;
    VmId replaces;              // As in VmStatus, until this VM has a backup of its own.
    bool stands_alone = false;  // It has run, and has a base of its own. Only its holder knows.
    uint64_t wish = 0;
    CheckpointNumber reached = 0;  // As far as this host knows.
    std::shared_ptr<const storage::ImageReader> reader;
  };

  // A VM that a deleted copy had replaced.
  struct Original {
    VmId id;
    VmRecord copy;
    int64_t time_ms = 0;
    bool set_aside = false;  // As in backup::Deletion.
  };

  void tick();
  void look();
  void note_deletions();
  void mark_deleted(const VmRecord& record, VmId vm, const Watched& watched);
  void mark_lost_originals();
  void note_originals(const std::vector<VmStatus>& held);
  std::optional<backup::Source> watch(Watched& watched, ImageProgress images);
  void on_damage(const ImageProgress& before, const std::string& why);

  const Services& services_;
  Timer ticker_;
  bool store_found_;
  uint64_t ticks_ = 0;
  std::map<VmId, Watched> watched_;
  std::vector<backup::Look::Applied> applied_;
  std::map<VmId, BackupStatus> statuses_;
  uint64_t sent_bytes_ = 0;
  std::vector<Original> originals_;  // Until the lease store has said whether they still exist.
  bool asks_for_records_ = false;
  std::unique_ptr<Clerk> clerk_;
  Lifetime life_;
};

}  // namespace keel::host
