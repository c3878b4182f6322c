#include "control/control.h"

#include "control/commands.h"
#include "control/controller.h"
#include "control/election.h"
#include "protocol/records/life_record.h"

namespace keel {
namespace {

constexpr Duration kRegisterRetry = 500ms;
constexpr Duration kOwnRecordCheck = 3s;
// Long enough for a dead controller to be replaced.
constexpr Duration kPlacementPatience = 4 * kTerm;
constexpr Duration kPlacementRetry = 100ms;

}  // namespace

struct Control::Parts {
  ControlConfig config;
  Node& node;
  Ports ports;  // With the Node's lease store, which refuses old records.
  Alarms alarms{ports.clock};
  FleetReader reader{node, ports.leases, alarms};
  Commands commands{node, ports.leases, reader, alarms};
  LostHosts lost_hosts{ports.leases, reader};
  Election election{config.self.name, ports.clock, ports.leases};
  Lift lift{ports.clock, ports.leases, config.knock};
  std::unique_ptr<Controller> controller;
  bool registered = false;
  uint64_t introductions = 0;
  Lifetime lifetime;

  void register_host() {
    const auto describe = [self = config.self](HostRecord& record) -> Result<> {
      const HostRecord stored = std::exchange(record, self);
      record.mode = stored.mode;
      record.revision = stored.revision;
      record.version = own_versions().newest;
      record.unknown = stored.unknown;
      record.filling = true;
      return {};
    };
    change_host(ports.leases, config.self.name, describe, lifetime.guard([this](const auto& record) {
      registered = record.has_value();
      if (!registered) alarms.after(kRegisterRetry, [this] { register_host(); });
    }));
  }

  // This host may have started just as its site was being declared lost. But if this very life was declared
  // lost, the daemon is about to exit.
  void rejoin_site() {
    ports.leases.get(life_key(config.self.name), lifetime.guard([this](const Result<Entry>& entry) {
      if (const auto life = entry.and_then(decode_life); life && !life->lost) register_host();
    }));
  }

  // `keel host remove` refuses a host that a VM uses, so such a host's record was deleted by mistake.
  void keep_registered() {
    alarms.after(kOwnRecordCheck, [this] { keep_registered(); });
    if (introductions == 0) return;
    ports.leases.get(host_key(config.self.name), lifetime.guard([this](const Result<Entry>& entry) {
      if (!entry) return;
      if (const auto own = decode_host(*entry); own && own->site_lost) return rejoin_site();
      // A controller's round may have missed the record just before it was written again.
      if (entry->revision != 0) return registered ? void() : register_host();
      for (const ReplicaStatus& replica : node.report().replicas) {
        const VmRecord* known = node.known_record(replica.name);
        if (known == nullptr || !known->has_member(config.self.name, replica.id)) continue;
        return node.read_record(replica.name, lifetime.guard([this](const Result<VmRecord>& record) {
          if (record && record->member_on(config.self.name) != nullptr) register_host();
        }));
      }
    }));
  }

  void follow_election() {
    if (controller && controller->removed()) registered = false;
    if (controller && (!registered || controller->should_resign())) election.resign();
    if (election.leading() && !controller) {
      controller = std::make_unique<Controller>(config, node, ports, reader);
      ports.observer.event({.kind = EventKind::controller_elected});
    } else if (!election.leading() && controller) {
      std::exchange(controller, nullptr)->retire();
    }
  }

  void place_here(const PlacementRequest& request, Callback<Placement> done) const {
    if (controller && election.leading()) return controller->place(request, std::move(done));
    done(fail(Errc::unavailable, "{} is not the controller", config.self.name));
  }

  void place_once(const PlacementRequest& request, const Callback<Placement>& done) {
    if (election.leading()) return place_here(request, done);
    election.find([this, request, done](const Result<HostId>& name) {
      if (!name) return done(pass_on(name));
      if (*name == config.self.name) return place_here(request, done);
      ports.leases.get(host_key(*name), lifetime.guard([this, request, done](const Result<Entry>& entry) {
        const auto host = entry.and_then(decode_host);
        if (!host) return done(fail(Errc::unavailable, "{}", host.error().message));
        config.ask_controller(*host, request, done);
      }));
    });
  }

  void place(const PlacementRequest& request, Time deadline, const Callback<Placement>& done) {
    place_once(request, lifetime.guard([=, this](const Result<Placement>& placed) {
      if (placed || (placed.error().code != Errc::unavailable && placed.error().code != Errc::unknown)) {
        return done(placed);
      }
      if (ports.clock.now() >= deadline) {
        return done(fail(Errc::unavailable, "no controller could place the VM: {}", placed.error().message));
      }
      alarms.after(kPlacementRetry, [=, this] { place(request, deadline, done); });
    }));
  }
};

Control::Control(ControlConfig config, Node& node, Ports ports)
    : parts_(new Parts{std::move(config),
                       node,
                       {ports.clock, ports.network, ports.store, node.leases(), ports.machines, ports.outlets,
                        ports.observer, ports.evidence, ports.pulse, ports.resolver}}) {
  parts_->keep_registered();
}

Control::~Control() = default;

void Control::tick() {
  parts_->alarms.tick();
  // A second daemon under this name must not give the others its address.
  if (const uint64_t due = parts_->node.introductions(); std::exchange(parts_->introductions, due) < due)
    parts_->register_host();
  if (parts_->node.awaits_lift()) {
    if (parts_->registered) parts_->lift.tick();
    return;
  }
  if (parts_->registered) parts_->election.tick([this] { return parts_->ports.network.hosts().size(); });
  parts_->follow_election();
  if (parts_->controller) parts_->controller->tick();
}

bool Control::registered() const { return parts_->registered; }

bool Control::leading() const { return parts_->election.leading(); }

size_t Control::vms_with_hosts_down() const {
  return parts_->controller ? parts_->controller->vms_with_hosts_down() : 0;
}

size_t Control::unexplained_vms() const {
  return parts_->controller ? parts_->controller->unexplained_vms() : 0;
}

void Control::find_controller(Callback<HostId> done) { parts_->election.find(std::move(done)); }

void Control::place(const PlacementRequest& request, const Callback<Placement>& done) {
  parts_->place(request, parts_->ports.clock.now() + kPlacementPatience, done);
}

void Control::place_here(const PlacementRequest& request, Callback<Placement> done) {
  parts_->place_here(request, std::move(done));
}

void Control::move(const std::string& vm, const std::optional<HostId>& to, const Callback<VmRecord>& done,
                   const Wanted& wanted) {
  parts_->commands.move(vm, to, done, wanted);
}

void Control::cancel_move(const std::string& vm, Callback<VmRecord> done, const Wanted& wanted) {
  parts_->commands.cancel_move(vm, std::move(done), wanted);
}

void Control::prefer_site(const std::string& vm, const std::string& site, const Callback<VmRecord>& done,
                          const Wanted& wanted, std::vector<Entry> conditions) {
  parts_->commands.prefer_site(vm, site, done, wanted, std::move(conditions));
}

void Control::review_import(ReviewRequest request, Callback<Reviewed> done) {
  keel::review_import(parts_->node, parts_->ports, std::move(request), std::move(done));
}

void Control::cordon(const HostId& host, const Callback<HostRecord>& done, const Wanted& wanted) {
  parts_->commands.set_mode(host, HostMode::cordoned, done, wanted);
}

void Control::uncordon(const HostId& host, const Callback<HostRecord>& done, const Wanted& wanted) {
  parts_->commands.set_mode(host, HostMode::active, done, wanted);
}

void Control::drain(const HostId& host, bool for_removal, const Callback<DrainProgress>& done,
                    const Wanted& wanted) {
  parts_->commands.drain(host, for_removal, done, wanted);
}

void Control::follow_drain(const HostId& host, bool for_removal, const Callback<DrainProgress>& done) {
  parts_->commands.follow_drain(host, for_removal, done);
}

void Control::ok_to_stop(const std::vector<HostId>& hosts, const Callback<>& done) {
  parts_->commands.ok_to_stop(hosts, done);
}

void Control::remove_host(const HostId& host, const Callback<>& done, const Wanted& wanted) {
  parts_->commands.remove_host(host, done, wanted);
}

LostHosts& Control::lost_hosts() { return parts_->lost_hosts; }

}  // namespace keel
