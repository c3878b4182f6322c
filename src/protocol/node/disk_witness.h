// Notices a disk that was emptied, damaged or restored from an old copy. Such a disk gets a new id, which
// gives every replica on it a new id too: they keep their data, but vote only after being added again.
//
// The evidence is the host's own record in the lease store, and what peers remember of it.
#pragma once

#include "base/lifetime.h"
#include "protocol/context.h"

namespace keel {

class DiskWitness {
 public:
  // The host does not vote (Context::trouble) until its disk has been checked.
  DiskWitness(Context& context, DiskIdentity identity, std::string damage);

  void tick();
  void fail(const std::string& why);
  DiskMark mark() const { return {context_.disk, context_.boot, context_.ports.store.position()}; }
  // Whether a peer's memory shows a rollback. The disk is then being renewed.
  bool exposed_by(const HostId& peer, const std::vector<DiskMark>& marks);

 private:
  enum class Stage : uint8_t { reading, saving, announcing, voting, failed };

  std::string suspicion(const Entry& entry) const;
  void save(const std::string& suspicion);
  void read_record();
  void write_record();

  Context& context_;
  std::string key_;
  DiskIdentity identity_;
  std::string damage_;
  uint64_t position_at_start_;
  Stage stage_ = Stage::reading;
  Revision revision_ = 0;
  std::string recorded_;
  Time next_try_ = kLongAgo;
  Lifetime life_;
};

}  // namespace keel
