// What an operator can ask of the cluster. Like real commands, all but `create` may fail and are then
// dropped.
#pragma once

#include "sim/clients.h"

namespace keel::sim {

class Operator {
 public:
  Operator(World& world, Clients& clients) : world_(world), clients_(clients) {}

  // Tries until the VM has a record. With no `hosts`, the controller or chance places it.
  void create(const std::string& vm, ImageSizes sizes, std::vector<HostId> hosts = {});
  // Deletes the VM, and creates another under its name.
  void recreate(const std::string& vm);
  // The VM that has this name and is not being deleted, if any.
  VmAudit* find(const std::string& vm);

  void move(const std::string& vm, const HostId& to);
  void cancel_move(const std::string& vm);
  void replace_backup(const std::string& vm, const HostId& with);
  void set_hosts(const std::string& vm, std::vector<HostId> hosts);
  void set_running(const std::string& vm, bool run);
  // The latest start or stop has been answered, so no earlier one can still take effect.
  bool has_set_running(const std::string& vm) const { return run_commands_.at(vm)->answered; }
  void restart(const std::string& vm);
  // With a program that crashes as it starts. No client may notice.
  void restart_in_vain(const std::string& vm);
  RestartRequest restart_request(const std::string& vm, Prelude prelude);
  // Asks the VM's holder, once.
  void send_restart(const std::string& vm, const RestartRequest& request, const Callback<>& done);
  void read_console(const std::string& vm);
  void drain(Host& host, bool for_removal);
  void end_drain(Host& host);
  void declare_lost(const Host& host);
  // From now on, tries whenever the store is old, whether or not a host has noticed.
  void rebuild_lease_store(Duration after);

  // Repeats the goal to the VM's hosts, and starts it again if it was stopped or has exited.
  void revive(const std::string& vm);

  std::optional<std::string> outlets;  // For each program from now on, in place of a random list.
  // In place of those, it has the default outlet and those for calls. kCallee has a port.
  bool makes_calls = false;
  network::Rules rules;  // For each VM that it creates.
  int ring_size = 2;     // With that, a VM of the ring calls the next in place of kCallee.

 private:
  struct Command {
    bool wanted = true;
    bool answered = false;
  };

  void send_run_command(const std::string& vm, bool run, const std::shared_ptr<Command>& command,
                        bool fences);
  void acknowledge_whenever_held(const std::string& vm);
  Environment choose_settings(const std::string& vm);
  void change_goal(const std::string& vm, std::function<void(const VmRecord&, Goal&)> change);
  void create_on(const std::string& vm, ImageSizes sizes, const std::vector<HostId>& hosts);
  void await_deletion(const std::string& vm, VmAudit& old);

  World& world_;
  Clients& clients_;
  std::set<std::string> deleting_;
  std::set<std::string> restarted_;
  std::map<std::string, std::shared_ptr<Command>> run_commands_;  // Each VM's latest start or stop.
};

}  // namespace keel::sim
