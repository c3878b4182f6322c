// How a daemon becomes its host's newest life, and what it tells the next.
//
// A life begins with a swap of the host's record in the lease store. Its replicas are suspect unless the life
// before left evidence that this disk has all that it acknowledged. A disk that is known to be empty, damaged
// or old gets a new id, and so does every replica on it: they keep their data, but vote only after being
// added again. No life begins in a folder that is not the store's place (records/place.h).
#pragma once

#include "base/lifetime.h"
#include "protocol/context.h"

namespace keel {

// The detail of `disk_renewed` in a host's first life, in which it had nothing to lose.
inline constexpr const char* kHostIsNew = "the host is new";

class Lives {
 public:
  struct Hooks {
    std::function<void(const std::optional<Evidence>&)> began;
    std::function<void()> ended;    // The host must stop its guests.
    std::function<bool()> writing;  // Some replica has an answer waiting for the disk.
  };

  // The host does not vote (Context::trouble) until its life has begun.
  Lives(Context& context, const Recovered& recovered, Hooks hooks);

  void tick();
  void fail(const std::string& why);
  // The host has learnt something of its VMs that the lease store must not be allowed to forget unnoticed.
  void note_news() { news_ = true; }
  void on_newer_life(const HostId& according_to);
  // Votes no more, and leaves evidence in the lease store.
  void stop();

  bool stopped() const { return stage_ != Stage::stopping; }
  bool held_still() const { return stage_ == Stage::held && !hooks_.writing(); }  // For a rebuild.
  Era era() const { return era_of(identity_.boots); }
  bool may_hold_still() const { return stage_ < Stage::stopping && context_.leases.reachable(); }
  // 0 while another daemon may be this host. It then rises whenever the lease store may have forgotten the
  // host.
  uint64_t introductions() const { return reason_to_exit_.empty() ? introductions_ : 0; }
  const std::string& reason_to_exit() const { return reason_to_exit_; }

 private:
  enum class Stage : uint8_t { waiting, renewing, held, registering, saving, living, stopping, over };

  void check_owner(const LifeRecord& own, const Callback<>& done);
  void on_checked();
  void enter(Stage stage, std::string trouble);
  void exit(std::string why);
  bool has_no_rival(const LifeRecord& before);
  bool has_its_place(const LifeRecord& before);
  void register_after(const LifeRecord& before);
  std::optional<Evidence> evidence_of(const LifeRecord& before) const;
  bool is_old_copy(const LifeRecord& before) const;
  std::string sign_of_loss(const LifeRecord& before) const;
  void probe_disk();
  void note_position();
  void write_if_due();
  void forget_old_commits();
  void write();
  void on_written(const LifeRecord& now);
  void begin();

  Context& context_;
  Hooks hooks_;
  const BootId boot_;
  const DiskIdentity found_;  // At the start.
  DiskIdentity identity_;
  uint64_t saved_serial_;  // The latest that the disk would still have after a power cut.
  std::string damage_;
  const uint64_t position_at_start_;
  const std::optional<Evidence> in_memory_;
  std::optional<Time> grants_end_;  // Those of the life that left it.
  Stage stage_ = Stage::waiting;
  LifeRecord record_;                    // As last stored.
  std::optional<LifeRecord> unwritten_;  // It is sent again, unchanged, until its outcome is known.
  std::optional<Evidence> inherited_;
  bool probing_ = false;
  Life found_gone_;  // No daemon answered at that life's address.
  std::optional<std::pair<Seal::State, Revision>> introduced_in_;
  uint64_t introductions_ = 0;
  bool news_ = false;
  Time next_write_ = kLongAgo;
  Time next_news_ = kLongAgo;
  Time next_probe_ = kLongAgo;
  bool new_commits_ = false;
  Time commits_paid_until_ = kLongAgo;  // Each write for them costs kBetweenNews, and a few may be owed.
  Time began_at_ = kLongAgo;
  uint64_t position_seen_ = 0;
  Time next_position_ = kLongAgo;
  std::array<uint64_t, 2> positions_{};  // The store's, at the last two looks.
  std::string reason_to_exit_;
  Lifetime stage_lifetime_;
  Lifetime lifetime_;
};

}  // namespace keel
