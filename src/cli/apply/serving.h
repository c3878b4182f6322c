// Whether VMs serve. docs/operations/apply.md says what that means.
#pragma once

#include <set>

#include "cli/apply/mark.h"
#include "cli/apply/plan.h"
#include "cli/health.h"
#include "protocol/wire/status.h"

namespace keel::cli {

inline constexpr Duration kRestartWait = 6h;  // A host allows up to an hour for each phase.
// For a health path that should pass already.
inline constexpr Duration kHealthPatience = 5s;

// Sends a request of Keel's own to a copy of the VM that runs this release. See kFailsProbe.
Result<> probe_release(ApiClient& api, const std::string& vm, uint64_t release);

class Watch {
 public:
  Watch(Crew& crew, double watch_s);

  // For a program that has just been started in place of the one that is marked. It may take a while to
  // become healthy, and is then watched. A crash counts against it even if its policy has restarted it.
  void add_new(const Step& step, const Mark& before);
  // For one that only has to serve now.
  void add_old(const Step& step);
  // Returns once all of them serve. Errc::conflict, with its name and why, for the first that does not. VMs
  // of an earlier call are judged again, since a fault can take a while to show.
  Result<> run();

  // It gives up with reason::kOvertaken if a new program's VM has seen a later revision of its rollout.
  void fence_at(std::optional<uint64_t> revision) { revision_ = revision; }

  bool has(const Step& step) const { return vms_.contains(step.name); }
  // The VM that has been found not to serve, if any, and why.
  const Step* culprit() const { return culprit_; }
  const std::string& complaint() const { return complaint_; }
  std::optional<uint64_t> judged_release(const Step& step) const { return vms_.at(step.name).release; }
  // New services that no client's request has tried: those whose health path has passed, or the others.
  std::vector<std::string> untried(bool by_health_path) const;
  // The services that are not to be relied on: they run and have no health path, and no VM of their group has
  // passed a probe or answered a request well. None if nothing is to be watched.
  std::vector<const Step*> unproven() const;
  // A group of which no VM runs or has finished its job, if there is one and anything is to be watched.
  const Step* stopped_service() const;
  void has_passed_probe(const Declaration& declared) { probed_.insert(&declared); }

 private:
  // Each VM goes through these in order. One that stops running, as in a failover, goes back to the first.
  enum class Stage : uint8_t {
    starting,   // Until it is up, and its health path passes.
    watched,    // While requests come.
    answering,  // Until it is seen not to sit on its open requests.
    healthy,    // Until its health path passes once more.
    serves,
  };
  struct Vm {
    const Step* step;
    bool is_new;
    Mark before;
    std::optional<HealthCheck> health;
    Stage stage = Stage::starting;
    Time since;  // In this stage.
    uint64_t generation = 0;
    std::optional<uint64_t> release;  // That is being judged.
    bool check_due = false;
    std::optional<std::string> unhealthy;  // Why its health path has not passed in this stage.
    bool has_finished = false;
    bool has_replied = false;
    bool has_replied_well = false;
    bool has_heard_outlets = false;  // In this stage, it has been seen to wait for none.
    std::optional<Time> excused;     // When it was last seen to wait for an outlet.

    void enter(Stage next);
  };

  void add(const Step& step, bool is_new, const Mark& before);
  Pending look(const Json& listing);
  Pending judge(Vm& vm, const Json& now);
  Pending advance(Vm& vm, const Json& now);
  Pending wait_or_blame(Vm& vm, Duration patience, const std::string& why);
  bool waits_for_outlet(Vm& vm);
  Result<> check_health();

  Crew& crew_;
  Duration watch_;
  std::optional<uint64_t> revision_;
  std::map<std::string, Vm> vms_;  // By name.
  std::set<const Declaration*> probed_;
  const Step* culprit_ = nullptr;
  std::string complaint_;
};

}  // namespace keel::cli
