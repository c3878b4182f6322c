// The steps between a won claim and a running guest: fence, adopt, settle, wait and load.
#pragma once

#include "protocol/holder/membership.h"
#include "protocol/holder/warmup.h"

namespace keel {

class Takeover {
 public:
  // `wake` is called when the disk has answered. A step that makes no progress for `patience` fails.
  Takeover(Context& context, Replica& local, Group& group, Membership& membership, Warmup& warmup,
           Duration patience, std::function<void()> wake);

  Takeover(const Takeover&) = delete;
  ~Takeover() { local_.note_lost_commit(0); }

  // Does what has become possible. Gives the VM's devices once the guest may run.
  Result<std::optional<Journal>> advance();
  void tick();
  // That host has stopped the guest of that generation for good, which may end the wait for its lease.
  void on_release(const HostId& from, Generation released);
  // The copy that an answer is for, if it is the one that a stand-in gets before any log is adopted.
  Copier* copier_for(const Route& route);
  std::string describe() const;
  bool needs_operator() const { return lost_commit_ != 0; }
  std::vector<HostId> awaited() const;  // Silent hosts without which those that have promised are no quorum.
  // How long it has lacked nothing but a second disk. Zero while it waits for anything else.
  Duration wait_for_backups() const;
  // It lacks nothing but what its own disk is to read, and has had no answer for all of its patience.
  bool reads_hang() const;

 private:
  enum class Step : uint8_t { fence, fetch, settle, load, wait };

  // A slow backup's promise waits behind all that its disk was given. Meanwhile a stand-in gets the local
  // images, which hold only what is committed. It gets no log and no stamp, so it counts for nothing until
  // the usual copy has compared every page.
  struct HeadStart {
    HeadStart(Context& context, Replica& local, const HostId& to, const Route& stand_in);

    Route route;
    Feed feed;
    Copier copier;
  };

  void choose_log();
  void choose_source();
  bool is_source(const Promise& promise) const;
  bool has_every_commit(const Freshness& freshness) const;
  bool is_freshest_of_quorum(const Freshness& freshness) const;
  bool has_lost_more(const Member& member, const Freshness& freshness) const;
  const Member* longest_lost_log() const;
  CheckpointNumber missed_commit(const Freshness& freshness) const;
  void fetch();
  bool source_lost() const;
  void adopt();
  void settle();
  bool lacks_only_a_backup() const;
  void enter(Step step);
  bool stalled();
  bool others_could_do_better() const;

  Context& context_;
  Replica& local_;
  Group& group_;
  Membership& membership_;
  Warmup& warmup_;
  Duration patience_;
  std::function<void()> wake_;
  Step step_ = Step::fence;
  CheckpointNumber lost_commit_ = 0;  // It was committed, and the quorum that has answered lacks it.
  uint64_t progress_ = 0;
  Time began_;
  std::vector<Member> members_;  // As claimed. A member may be unmarked before the wait.
  HostId last_holder_;
  bool last_holder_ran_;  // It had the generation just before this one, and this log shows that it resumed.
  Time leases_end_ = Time::max();
  Time progress_at_;
  std::optional<Time> feeds_at_;  // At the latest, the log that it has chosen.
  std::optional<Time> alone_since_;
  std::optional<Duration> settled_after_;  // How long a majority took to have the log.
  std::optional<HeadStart> head_start_;
  HostId source_;
  Route source_route_;
  Time fetched_at_ = kLongAgo;
  std::optional<Result<Journal>> loaded_;
  Lifetime life_;
};

}  // namespace keel
