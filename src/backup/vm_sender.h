// One replica's part in its VM's backup. It always keeps a backlog, and sends while the VM's holder wants it
// to.
#pragma once

#include "backup/chain.h"
#include "backup/world.h"
#include "base/lifetime.h"

namespace keel::backup {

// What a sender finds in the store.
struct Tip {
  std::optional<ObjectName> newest;  // It can be restored.
  uint64_t highest = 0;
  std::set<VmId> namesakes;
};

class VmSender {
 public:
  // With a failover, and the time that the store takes, this keeps the store within 10 s of the VM.
  static constexpr Duration kBatchEvery = 4s;
  static constexpr size_t kBatchBytes = 8 * MiB;

  VmSender(const World& world, Position start) : world_(world), backlog_(start) {}

  void applied(Position previous, const Checkpoint& checkpoint);
  void see(Source source, Time at, int64_t time_ms);  // After that look's checkpoints.
  void on(const BackupOrder& order);

  void step(bool may_cut, bool may_read);  // Does what is due.
  // Lower goes first: the VMs whose backups wait for pages, and of those the one that has waited longest.
  auto urgency() const { return std::tuple(!chain_ || chain_->could_be_whole(), wants_pages_since_); }

  const Source& source() const { return source_; }
  Backlog& backlog() { return backlog_; }
  size_t bytes_under_way() const { return bytes_under_way_; }
  bool has_pages_under_way() const { return has_pages_; }
  size_t take_bytes_read() { return std::exchange(bytes_read_, 0); }
  size_t take_bytes_sent() { return std::exchange(bytes_sent_, 0); }
  bool has_begun() const { return has_begun_; }  // Some host has been asked to send.
  BackupReport report() const;
  int64_t latest_ms(Time at) const;  // By any clock that has not been outvoted.

 private:
  enum class Stage : uint8_t {
    idle,
    listing,  // To find what the chain can go on from.
    reading,
    awaiting_look,  // Which shows how far the images had come by the end of the read.
    storing,
    confirming,  // That the store still has the last object.
  };

  // An object is kept until the store has it, since it may be there already, and the next must name it.
  struct Parcel {
    Draft draft;
    std::string bytes;
  };

  int64_t date_ms(Time at) const;
  CheckpointNumber knows_after() const;  // As in BackupReport.
  bool is_appointed() const;
  bool is_overdue() const;
  void made_progress();
  void enter(Stage stage);
  void back_off(const Error& error);
  void drop_chain();
  void list();
  void on_listed(const Tip& tip);
  int64_t turn_at(Time time) const;  // It has one batch in each.
  void go_on(bool may_cut, bool may_read);
  void read(ReadPlan plan);
  void cut(const std::optional<PagesRead>& read);
  void store();
  void confirm();

  const World& world_;
  Backlog backlog_;
  Source source_;
  Time looked_at_;
  int64_t time_ms_ = 0;  // Of the latest look, by this host's clock.
  const Time first_seen_at_ = world_.now();
  BackupOrder order_;
  bool has_begun_ = false;
  Time ordered_at_ = kLongAgo;

  Stage stage_ = Stage::idle;
  Time entered_at_;
  Time not_before_ = kLongAgo;
  std::string trouble_;
  std::optional<Time> trying_since_;  // The present step, with its repeats.
  Time progressed_at_ = kLongAgo;
  bool waited_for_replica_ = false;
  std::optional<Chain> chain_;
  std::set<VmId> namesakes_;
  Time cut_at_ = kLongAgo;
  Time wants_pages_since_ = Time::max();
  std::optional<PagesRead> read_;
  ImageProgress images_read_;       // As they were before the latest read.
  std::shared_ptr<Parcel> parcel_;  // While it is being stored, only that job may touch it.
  size_t bytes_under_way_ = 0;
  size_t bytes_read_ = 0;
  size_t bytes_sent_ = 0;
  bool has_pages_ = false;
  Lifetime jobs_;
};

}  // namespace keel::backup
