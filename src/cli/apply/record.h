// A rollout is one record in the lease store. It says which VMs the rollout owns, which way it is going, and
// which command drives it. Each change gives it a higher revision, and a VM refuses a lower one than it has
// seen, so a command that was frozen or overtaken restarts nothing later.
// Its other changes name the record's driver, and hosts refuse them once no record has that.
// journal/decisions/releases/a-rollout-is-one-record.md has the reasons.
#pragma once

#include <set>

#include "cli/apply/crew.h"
#include "cli/apply/mark.h"
#include "cli/apply/tightening.h"

namespace keel::cli {

using Names = std::set<std::string>;

struct RolloutRecord {
  enum class State : uint8_t {
    rolling,    // Only the same file goes on with it.
    committed,  // It has no restart left to do. Any command may remove the VMs' marks, and then the record.
    aborting,   // Its VMs go back. It can only end.
  };

  State state = State::rolling;
  std::string digest;  // Of the file's releases.
  Names vms;
  std::string failure;  // Why it is aborting. Empty if an operator asked.
  uint64_t revision = 0;
  std::string driver;  // Drawn by the command, which finds its own write by it when an answer is lost.
  // The other VMs that the command may create, change or prune. A later command can take any of them away.
  Names others;
  Tightenings tightenings;  // Each is here before it is made.

  bool overlaps(const Names& names) const;
  bool concerns(const Names& names) const;  // Likewise, with `others`.
};

Result<std::vector<RolloutRecord>> read_rollouts(ApiClient& api);
Result<std::vector<RolloutRecord>> read_rollouts(Crew& crew);  // With patience for the lease store.
// Takes these VMs from the `others` of every record.
Result<> take_from_others(Crew& crew, const Names& vms);
tl::unexpected<Error> overtaken();
tl::unexpected<Error> in_other_rollout(const Names& vms);

// One command's hold on a rollout. A change fails with reason::kOvertaken once another command has it.
class Claim {
 public:
  Claim(Crew& crew, RolloutRecord record) : crew_(crew), record_(std::move(record)) {}

  // Only writes the record, which has `others` alone. A later command that concerns them erases it.
  Result<> announce();
  // Writes the record, in place of any of the same file. Its revision is above `fence`, the highest that its
  // VMs have, since those outlive a rebuild of the lease store.
  // `announced`, if given, gives way to it, and must still be as it was written.
  Result<> take(uint64_t fence, Claim* announced = nullptr);
  bool took_over() const { return took_over_; }  // It has taken the place of another.
  Result<> enter(RolloutRecord::State state, const std::string& failure = "");
  // A committed one need not be taken for these.
  Result<> unmark();
  Result<> erase();  // Once its VMs have no marks.
  Result<> close() {
    return unmark().and_then([this] { return erase(); });
  }

  // If not, nothing is left to finish or to take back, and the record can go.
  bool may_have_marks() const { return may_have_marks_; }
  void begin_marking() { may_have_marks_ = true; }

  Crew& crew() const { return crew_; }
  const RolloutRecord& record() const { return record_; }
  // Runs a job for each of its VMs that still exists.
  Result<> for_each_vm(std::string_view doing,
                       const std::function<Result<>(ApiClient&, const std::string&)>& job);
  // Each returns once no restart of an earlier revision is under way on the VM, or can begin.
  Result<> fence(ApiClient& api, const std::string& vm) const { return tell(api, vm, ""); }
  Result<> mark(ApiClient& api, const std::string& vm, const Mark& mark) const;

 private:
  Result<> tell(ApiClient& api, const std::string& vm, const std::string& query) const;

  Crew& crew_;
  RolloutRecord record_;
  bool took_over_ = false;
  bool gave_way_ = false;
  bool may_have_marks_ = false;
};

// Such a failure says nothing of a release. Each job of a rollout looks at its VM first, so it can be
// repeated.
bool may_pass(const Error& error);
// The VM has refused a restart, or holds its new program, until an operator acts.
bool needs_operator(const Error& error);
// Names the VM, and has the crew repeat what may pass.
Result<> for_the_crew(const std::string& vm, const Result<>& result);

}  // namespace keel::cli
