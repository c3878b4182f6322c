// All that one host does for one VM: it always has a replica, sometimes claims, and sometimes holds.
#pragma once

#include "protocol/holder/holder.h"
#include "protocol/node/surveys.h"
#include "protocol/node/watchdog.h"

namespace keel {

class Vm {
 public:
  // `origin` is what Replica's constructors take. `on_primary` is called when a Primary comes or goes.
  template <class Origin>
  Vm(Context& context, Surveys& surveys, Origin&& origin,
     std::function<void(const std::string& name)> on_primary)
      : context_(context),
        surveys_(surveys),
        replica_(context, std::forward<Origin>(origin)),
        watchdog_(context, replica_),
        warmup_(context, replica_),
        on_primary_(std::move(on_primary)) {}

  // Stores the program, and only then the record, so that a record never lacks its VM.
  void create(VmRecord record, Replica::Seed seed, std::vector<Entry> conditions, Callback<VmRecord> done);

  // Makes this replica the only member. `seen` is the record that the operator's decision was about.
  void force(const VmRecord& seen, Callback<VmRecord> done, bool holder_is_stuck = false);

  void tick();
  // Nothing is under way, so most ticks can be left out.
  bool at_rest(Time now) const;
  void on_record();  // The directory has a newer one under this VM's name.
  void excuse(Duration stall) { watchdog_.excuse(stall); }
  void stop_holding();
  void begin_life(bool suspect);
  void end_life();

  void on(const HostId& from, const Ask& ask);
  void on(const HostId& from, const AskAnswer& answer);
  void on(const HostId& from, const Fence& fence);
  void on(const HostId& from, const Promise& promise);
  void on(const HostId& from, const Refusal& refusal);
  void on(const HostId& from, const Fetch& fetch);
  void on(const HostId& from, const Prepare& prepare);
  void on(const HostId& from, const Prepared& prepared);
  void on(const HostId& from, const Handover& handover);
  void on(const HostId& from, const Invitation& invitation);

  // Requests to the replica.
  template <class Request>
  void to_replica(const HostId& from, const Request& request) {
    if (!replica_.votes()) return;
    // Its holder has adopted a log, so this one's part as the source is over.
    if (source_ && request.route == replica_.route()) source_.reset();
    replica_.on(from, request);
    if (holder_ && from != context_.self()) holder_->advance();
  }

  // Answers from a replica that this host is feeding.
  template <class Answer>
  void to_feeder(const HostId& from, const Answer& answer) {
    if (source_ && source_->claimant == answer.route) return source_->feeder.on(answer);
    if constexpr (requires(Copier& copier) { copier.on(answer); }) {
      Takeover* takeover = holder_ ? holder_->takeover() : nullptr;
      if (Copier* copier = takeover ? takeover->copier_for(answer.route) : nullptr) return copier->on(answer);
    }
    Feeder* feeder = holder_ ? holder_->group().feeder_for(from, answer.route) : nullptr;
    if (feeder == nullptr) return;
    if constexpr (std::is_same_v<Answer, Appended>) return holder_->on(*feeder, answer);
    feeder->on(answer);
    holder_->advance();
  }

  Replica& replica() { return replica_; }
  Holder* holder() { return holder_.get(); }
  // There is positive evidence that the VM does not need the replica.
  bool removable() const { return removable_; }
  ReplicaStatus replica_status() const;

 private:
  enum class Reason : uint8_t { create, failover, handover, forced };
  BOOST_DESCRIBE_NESTED_ENUM(Reason, create, failover, handover, forced)

  // This replica has the freshest log, and is feeding it to a claimant.
  struct Source {
    Source(Context& context, Replica& replica, const HostId& to, const Fetch& fetch);

    Route claimant;
    bool whole;  // As the replica was when it was asked.
    Time asked_at;
    Feed feed;
    Feeder feeder;
  };
  // This host has given the VM up, and waits for its heir's fence.
  struct Offer {
    Handover handover;
    Time made_at;
    Time sent_at = kLongAgo;
  };

  const VmRecord* record() const;
  bool unwanted() const;
  bool unwanted_by(const VmRecord& record) const;
  bool holder_silent() const;
  bool able() const;
  void refresh_record();
  void on_read(const Result<VmRecord>& read);
  void ask_whether_needed(const VmRecord& record);
  void watch();
  void tend_holder();
  void fail_over(const VmRecord& record);
  void ask_services(const VmRecord& record);
  void ask_former_outlets(const VmRecord& record, const OutletNames& outlets);
  bool awaits_former_outlets(const VmRecord& record) const;
  void ask_outlet(const VmRecord& record, const std::string& outlet, Callback<Opened> done);
  void check_disagreement(const VmRecord& record, const std::string& outlet);
  void ask_in_turn(const VmRecord& record, OutletNames outlets);
  void tend_offer();
  void publish(const VmRecord& record, const std::vector<Entry>& conditions, Time give_up_at,
               const Callback<VmRecord>& done);
  void bury(VmRecord record);
  void claim(const VmRecord& seen, Generation released, Reason why);
  void on_claimed(const VmRecord& seen, const VmRecord& wanted, const Result<VmRecord>& now,
                  Generation released, Reason why);
  void note_release(const HostId& from, Generation generation);
  bool won(const VmRecord& record) const;
  void hold(const VmRecord& record, Generation released, Reason why,
            const std::vector<KnownLife>& lives = {});
  void on_ended(std::optional<Handover> offer);
  void grow_patient();
  void depose(const std::string& why);
  void give_way(const std::string& why);  // To a later generation.

  Context& context_;
  Surveys& surveys_;
  Replica replica_;
  Watchdog watchdog_;
  Warmup warmup_;
  std::function<void(const std::string&)> on_primary_;
  std::unique_ptr<Source> source_;
  std::unique_ptr<Holder> holder_;
  std::optional<Offer> offer_;
  Generation released_;  // The last that this host held, or won and gave up.
  Generation given_up_;  // The last that its holder has told this host it has released.
  Generation seen_;      // The latest that the record has shown.
  struct {
    Generation generation;
    std::string text;
  } fault_;  // The last that a primary met here.
  Duration patience_ = timing::kTakeoverStep;
  Duration claim_took_{};  // The latest, in the lease store.
  Time abandoned_at_ = kLongAgo;
  bool swapping_ = false;  // A claim, or the first record, is on its way to the lease store.
  bool swapping_for_holder_ = false;
  std::string store_trouble_;
  Time next_read_ = kLongAgo;
  bool removable_ = false;
  // What the external services have said of the record's generation, for a takeover by suspects alone.
  Generation service_agrees_;
  bool ran_until_rebuild_ = false;  // As this daemon saw for itself, so they need not be asked.
  Generation service_disagrees_;
  bool replaced_ = false;  // By a copy, whose fence is no sign of an old lease store.
  struct {
    Generation generation;
    Time until;
    size_t unanswered = 0;
    bool fenced = false;
  } former_outlets_;
  std::string service_trouble_;
  Time next_question_ = kLongAgo;
  Lifetime life_;
};

}  // namespace keel
