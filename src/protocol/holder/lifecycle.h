// What a VM is doing, as one named stage, and the restart or delete that is changing it.
#pragma once

#include "protocol/holder/deletion.h"
#include "protocol/holder/means.h"
#include "protocol/holder/restart.h"
#include "protocol/holder/rule_keeper.h"

namespace keel {

class Lifecycle {
 public:
  // A VM is in the first of these that fits it. The stage follows from the journal, the record and the
  // operations below, so a later holder finds the same one.
  enum class Stage : uint8_t {
    halted,
    importing,
    replacing,  // A restart has begun to end the old program, and is not over.
    exited,
    stopped,
    deleting,    // The lease store has yet to say whether a delete took effect.
    resting,     // For a restart that has yet to touch the program.
    protecting,  // It lacks its three replicas.
    held,        // An operator must first acknowledge or accept something.
    running,
  };

  explicit Lifecycle(Means means) : means_(std::move(means)) {}

  Stage stage() const;
  bool should_run() const;
  bool wants_machine() const;      // It should run, and no delete or hand-over has stopped it for now.
  std::string why_closed() const;  // Empty if it takes new requests.
  // A restart is under way, and will end by itself.
  bool is_restarting() const;
  // A restart or a delete keeps new requests waiting.
  bool holds_requests() const { return deletion_ || (restart_ && restart_->holds_requests()); }
  bool in_phase(RestartPhase phase) const { return restart_ && restart_->phase() == phase; }
  // After the status has all else. It leaves the reason of a VM that is running to the caller.
  void describe(VmStatus& status) const;

  void advance(bool handing_over);
  // The one that is under way, or else a new one.
  Deletion& deletion(Deletion::ChangeGoal change_goal);

  // lifecycle_requests.cc
  Restart* restart() const { return restart_.get(); }
  void resume_restart();  // One that the journal has.
  void begin_restart(RestartRequest request, Callback<> done);
  bool knows_restart(uint64_t id) const;
  // Gives the present program other declarations (program/declarations.h), if its environment is still
  // `seen`.
  void declare(const Environment& seen, const Environment& wanted, Callback<> done);
  // Raises the fence to `revision`, and sets or with an empty text removes the base. See RolloutMark.
  void mark_for_rollout(uint64_t revision, const std::optional<std::string>& base, Callback<> done);

 private:
  struct Description {
    VmState state;
    std::string reason;
    bool is_between_programs = false;  // So an exit is no news.
    bool is_untried = false;  // Its replicas are no protection until some host has shown that it can run it.
  };

  bool restart_lets_run() const;
  Description description(const VmStatus& status) const;
  Description describe_replacing() const;
  Description describe_exited(const VmStatus& status) const;
  void drive_restart(bool handing_over);
  bool drop_restart_if_over();

  // lifecycle_requests.cc
  Result<> check_open_to_change() const;
  Result<Release> choose_release(const RestartRequest& request) const;
  bool repeats_present_run(const RestartRequest& request, const Release& current) const;
  Result<> name_run(Release& job, const std::string& name);
  Result<> may_name_run(const std::string& name) const;

  const Means means_;
  Tenure& tenure_ = means_.tenure;
  std::unique_ptr<Restart> restart_;
  std::optional<Deletion> deletion_;
  RuleKeeper rule_keeper_{tenure_, means_.output};
};

}  // namespace keel
