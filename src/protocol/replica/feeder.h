// Brings one replica up to a log and keeps it there: by sending checkpoints from where it is, if the log
// reaches back that far, and otherwise from the present, while a copy fills in the rest.
#pragma once

#include "protocol/flow/slack.h"
#include "protocol/replica/copier.h"

namespace keel {

class Feeder {
 public:
  enum class State : uint8_t {
    following,  // It takes the log, and the guest keeps within its slack.
    stalled,    // It is absent, or leaves data unanswered, or has fallen off the log. The guest goes on.
    queued,     // It waits for a copy to begin. The guest goes on.
  };
  // What the guest may cut before this replica has taken more.
  struct Credit {
    int64_t bytes = 0;
    int64_t output_bytes = 0;  // For an epoch with an output.
    uint64_t epoch_bytes = 0;
    uint64_t uncommitted_bytes = 0;  // In all, if the commits depend on it.
  };

  // When a checkpoint left for a replica, and when that had it on its disk.
  struct Passage {
    Time sent_at;
    Time durable_at;
  };

  Feeder(const Feed& feed, HostId to, Route route, const LogShape& shape, bool suspect = false);

  void pump();         // Sends what is new.
  void tell_commit();  // Does not leave the news of a commit for the next checkpoint to carry.
  // Keeps the log's last checkpoint, and any after it, from `pump` until `release`.
  void hold_last();
  void release();
  // For a moment from now, the guest's other work waits while this replica has more than `most` to apply.
  void keep_within(uint64_t most);
  void tick();
  void on(const Appended& appended);
  void on(const Rejected& rejected);
  void on(const CopySums& sums);
  void on(const CopyDone& done);

  // What it is known to hold durably under this generation's stamp, and so may count towards a commit.
  std::optional<CheckpointNumber> vote() const { return vote_; }
  CheckpointNumber applied() const { return applied_; }
  bool copying() const { return copier_ && copier_->stage() != Copier::Stage::finished; }
  State state() const;
  bool slow() const;  // It lags, or has lately held the guest back.
  bool held_guest_lately() const { return feed_.context.now() - held_guest_at_ < flow::kStalled; }
  // Nothing if the guest does not wait for it. See flow::Window::epoch_bytes for `cheap_epoch`.
  std::optional<Credit> credit(uint64_t cheap_epoch = flow::kCheapEpoch) const;
  // It will need the checkpoints after this one.
  std::optional<CheckpointNumber> needs_after() const;
  // The age of the oldest checkpoint that it has not applied.
  Duration lag(Time now) const;
  // How much longer it needs, or has needed, to store the whole log than a full window explains.
  Duration time_behind(Time now) const;
  // How long its host takes over what it is sent. Unlike the lag, this leaves out the wait for a turn.
  Duration delay(Time now) const;
  std::optional<Passage> passage(CheckpointNumber number) const;  // If it is durable and not yet applied.
  uint64_t progress() const { return durable_ + applied_ + (copier_ ? copier_->steps_done() : 0); }
  void describe(FollowerStatus& status) const;

 private:
  struct Sent {
    CheckpointNumber number;
    size_t bytes;
    Time pushed_at;
    Time sent_at;
    std::optional<Time> durable_at;
  };

  const flow::Window& window() const { return sender_.path().window(); }
  void follow_from(const LogShape& shape);
  void tick_copier();
  bool takes_log() const { return !copier_ || copier_->stage() >= Copier::Stage::filling; }
  CheckpointNumber may_apply() const;
  void go_back(CheckpointNumber last_held);
  bool hurries(Time now) const;
  uint64_t untold_bytes() const;
  void send(std::vector<Checkpoint> checkpoints, bool hurry = false);
  void heard();
  CheckpointNumber taken() const;
  void note_taken();

  const Feed& feed_;
  HostId to_;
  Route route_;
  // A suspect may have helped to commit anything that the log had when this began.
  // It may be unable to apply anything before it holds as much, so no limit on unapplied bytes holds till
  // then.
  CheckpointNumber whole_at_;
  std::unique_ptr<Copier> copier_;
  uint32_t copies_ = 0;
  flow::Path::Sender sender_;
  flow::Slack slack_;

  uint64_t round_ = 0;
  CheckpointNumber sent_ = 0;
  std::optional<CheckpointNumber> held_from_;
  CheckpointNumber told_commit_ = 0;
  Time told_at_ = kLongAgo;
  Time sent_at_ = kLongAgo;
  std::optional<Time> unanswered_since_;
  std::deque<Sent> unapplied_;
  uint64_t unapplied_bytes_ = 0;

  std::optional<CheckpointNumber> vote_;
  CheckpointNumber durable_ = 0;
  CheckpointNumber applied_ = 0;
  Time moved_at_;                  // When it last took something, or had nothing that it could take.
  Time held_guest_at_ = kLongAgo;  // When the guest last had next to no credit.
  Time had_credit_at_;             // When it last had any.
  uint64_t kept_within_ = 0;
  Time kept_until_ = kLongAgo;
  bool reported_slow_ = false;
};

}  // namespace keel
