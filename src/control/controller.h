#pragma once

#include "control/placement_desk.h"
#include "control/planner.h"
#include "control/rebalance.h"
#include "control/sweeper.h"

namespace keel {

// Exists while this host is the controller. It works in rounds: read the fleet, plan, change goals.
// A round takes as many turns as it needs, since the same thread renews this host's leases.
// Everything that it starts is in the lease store, and the VMs' holders finish it without the controller.
class Controller {
 public:
  Controller(const ControlConfig& config, Node& node, Ports ports, FleetReader& reader);

  void tick();
  void place(const PlacementRequest& request, Callback<Placement> done);
  // It has long heard from too few hosts to be of use.
  bool should_resign() const { return should_resign_; }
  // Its own host has been removed from the cluster, so no other can find it.
  bool removed() const { return removed_; }
  // VMs that had unexplained replicas in the last two rounds.
  size_t unexplained_vms() const { return unexplained_vms_; }
  // VMs that should run, and none of whose hosts answered in the last round.
  size_t vms_with_hosts_down() const { return vms_with_hosts_down_; }
  // Answers the placements that are waiting. Call it before destroying a controller whose host lives on.
  void retire();

 private:
  struct Order {
    PlacementRequest request;
    Callback<Placement> done;
  };

  // What is left to do once the fleet has been read.
  struct Round {
    enum class Stage : uint8_t { counting, planning, acting, checking, rebalancing, concluding };

    FleetView fleet;
    Pins pins;
    std::set<HostId> lost;
    Time now;
    Stage stage = Stage::counting;
    Placer* placer = nullptr;  // The desk's.
    Plan plan;
    size_t announced = 0;
    size_t changed = 0;
    std::optional<Rebalancer> rebalancer;
  };

  void check_hosts();
  void start_round();
  void ask_through_backups(const FleetView& fleet);
  void list_and_finish(const FleetView& fleet);
  void list_if(bool needed, std::string_view prefix, std::function<void(const std::vector<Entry>&)> use);
  void give_up_round(const Error& error);
  void take_turn();
  bool finish_stage(Round& round, Turn& turn);
  bool act(Round& round, Turn& turn);
  void check(Round& round);
  void conclude(const Round& round);
  std::set<VmId> settled_strays(const Fleet& fleet, Time now);
  void count_unexplained(const Fleet& fleet, Time now);
  void look_for_old_records(const Fleet& fleet);
  void carry_out(const GoalChange& change);
  void set_filling(const std::vector<HostId>& hosts, bool filling);
  Pins read_pins(const Fleet& fleet, const std::vector<Entry>& entries);
  static void refuse(std::vector<Order>& orders, const Error& error);

  const ControlConfig& config_;
  Node& node_;
  Ports ports_;
  FleetReader& reader_;
  Planner planner_;
  PlacementDesk desk_;
  Sweeper sweeper_{ports_.leases, config_.keep_tombstones};

  // A placement goes through these in order, and leaves as soon as the view is good enough to answer it.
  std::vector<Order> arrived_;
  std::vector<Order> checking_;
  std::vector<Order> for_next_round_;
  std::vector<Order> in_round_;

  bool reading_ = false;  // Until the round is over.
  std::unique_ptr<Round> round_;
  size_t writing_ = 0;
  Time round_ended_ = kLongAgo;
  Duration busy_period_{};
  bool busy_ = true;
  Time heard_most_hosts_;
  bool missed_a_repair_ = false;
  bool should_resign_ = false;
  bool removed_ = false;
  Streaks<std::pair<VmId, Generation>> strays_;
  Streaks<VmId> unexplained_;
  size_t unexplained_vms_ = 0;
  size_t vms_with_hosts_down_ = 0;
  Lifetime lifetime_;
};

}  // namespace keel
