// keel dev: a whole cluster on this machine, and faults to inflict on it.
#include <unistd.h>

#include "cli/lab.h"
#include "cli/text.h"
#include "cluster/private_network.h"
#include "cluster/supervisor.h"
#include "protocol/records/record.h"
#include "setup/files.h"
#include "tunnel/options.h"

namespace keel::cli {
namespace {

using cluster::LocalOptions;

std::string show_status(const Json& status) {
  constexpr std::string_view kRow = "{:<8} {:<6} {:<21} {:<8} {}\n";
  std::string text = fmt::format(kRow, "SERVER", "RACK", "ADDRESS", "STATE", "PID");
  for (const Json& server : status["servers"]) {
    auto field = [&](const char* key) { return server[key].get<std::string>(); };
    text += fmt::format(kRow, field("name"),
                        is_blank(server.value("site", Json())) ? field("rack") : rack_text(server),
                        field("address"), field("state"), server["pid"] == 0 ? "-" : server["pid"].dump());
  }
  for (const Json& server : status["servers"]) {
    if (is_blank(server["reason"])) continue;
    text += fmt::format("{} {}: {}\n", word(server["name"]), word(server["state"]), word(server["reason"]));
  }
  for (const Json& fault : status["faults"]) {
    text += fmt::format("fault {}: {} {}{}\n", fault["fault"].dump(), fault["kind"].get<std::string>(),
                        fmt::join(fault["targets"].get<cluster::Names>(), " "),
                        fault.contains("clone") ? " as " + word(fault["clone"]) : "");
  }
  const Json& leader = status["lease_leader"];
  return text + fmt::format("lease leader: {}\nprofile: {}\n",
                            leader.is_null() ? "none" : leader.get<std::string>(),
                            status["profile"].get<std::string>());
}

class DevCommands {
 public:
  explicit DevCommands(Cli& cli) : cli_(cli), dev_(cli.group(kDev.name, kDev.summary)) {
    options_->directory = std::filesystem::path(kLocalProfile).parent_path();
    dev_.add_option("--dir", options_->directory, "The cluster's directory")
        ->envname("KEEL_DEV_DIR")
        ->capture_default_str();
  }

  void add_up() {
    auto foreground = std::make_shared<bool>(false);
    auto racks = std::make_shared<std::optional<size_t>>();
    CLI::App* up = cli_.command(
        dev_, "up", "Start a cluster, or start one again with its data",
        [&cli = cli_, options = options_, foreground, racks] {
          options->racks = racks->value_or(std::min(options->hosts, std::max<size_t>(options->sites, 10)));
          auto show = [&](const Json& status) { cli.print(status, show_status(status)); };
          return *foreground ? supervise(*options, show) : supervise_in_background(*options).map(show);
        });
    up->add_option("--hosts", options_->hosts, "How many hosts")
        ->check(CLI::Range(kReplicas, cluster::kMaxLocalHosts))
        ->capture_default_str();
    up->add_option("--racks", *racks, "How many racks (default: one for each host, up to 10)");
    up->add_option("--sites", options_->sites,
                   "How many sites the racks are dealt out to (default: none is named)");
    up->add_option("--site-delay-ms", options_->site_delay_ms, "Added to each packet between two sites")
        ->check(CLI::Range(0.0, 10'000.0));
    up->add_option("--lease-members", options_->lease_members,
                   "5, 3 or 1 (default: as many as the racks allow)");
    up->add_flag("--etcd-outlet", options_->etcd_outlet, "Send guests' swaps to etcd, and not to the bank");
    up->add_option("--outlets", options_->outlets, "Give every host the [outlets.NAME] tables in this file")
        ->type_name("FILE");
    up->add_flag("--backups", options_->backups,
                 "Back every VM up to DIR/backups, for the key DIR/backup.key");
    up->add_flag("--no-stand-ins", options_->no_stand_ins,
                 "Copy no replica of an absent host until --repair-after");
    up->add_option("--repair-after", options_->repair_after_s,
                   "Seconds until an absent host's replicas are rebuilt")
        ->capture_default_str();
    up->add_option("--reverse", options_->reverses,
                   "When a guest dials this, dial it from here, or ADDRESS in its place; repeat it for more")
        ->type_name("NAME:PORT[=ADDRESS]")
        ->allow_extra_args(false)
        ->check([](const std::string& text) {
          const Result<tunnel::Reverse> reverse = tunnel::parse_reverse(text);
          return reverse ? "" : reverse.error().message;
        });
    up->add_flag("--foreground", *foreground,
                 "Stay until the cluster goes down, and take it down on leaving");
  }

  void add_down() {
    auto erase = std::make_shared<bool>(false);
    auto down = [&cli = cli_, options = options_, erase]() -> Result<> {
      Result<Json> stopped = cluster::ask_supervisor(options->directory, {{"do", "down"}});
      if (!stopped && stopped.error().code != Errc::unavailable) return pass_on(stopped);
      if (!stopped) KEEL_TRY(cluster::LocalCluster::power_off(options->directory));
      if (*erase) KEEL_TRY(cluster::LocalCluster::erase(options->directory));
      cli.print({{"was_running", stopped.has_value()}, {"deleted", *erase}}, "");
      return {};
    };
    cli_.command(dev_, "down", "Kill every process of the cluster", down)
        ->add_flag("--delete", *erase, "Delete its data and certificates too");
  }

  void add_isolate() {
    auto command = std::make_shared<std::vector<std::string>>();
    auto isolate = [command]() -> Result<> {
      KEEL_TRY(cluster::enter_private_network());
      std::vector<char*> arguments;
      for (std::string& argument : *command) arguments.push_back(argument.data());
      arguments.push_back(nullptr);
      execvp(arguments.front(), arguments.data());
      return cluster::os_error("run " + command->front());
    };
    cli_.command(dev_, "isolate", "Run a command, such as a shell, in a private network where links can fail",
                 isolate)
        ->fallthrough(false)
        ->add_option("command", *command, "The command and its arguments, after --")
        ->required();
  }

  // A command whose options become the fields of one request to the supervisor.
  class Request {
   public:
    Request(CLI::App* app, std::shared_ptr<Json> fields) : app_(app), fields_(std::move(fields)) {}

    template <class T>
    Request& option(const std::string& name, const std::string& help, bool required = false) {
      auto store = [fields = fields_, key = key_of(name)](const T& value) { (*fields)[key] = value; };
      app_->add_option_function<T>(name, store, help)->required(required);
      return *this;
    }

    Request& flag(const std::string& name, const std::string& help) {
      app_->add_flag_callback(
          name, [fields = fields_, key = key_of(name)] { (*fields)[key] = true; }, help);
      return *this;
    }

    Request& targets() {
      return option<cluster::Names>("targets",
                                    "Hosts, clones, lease members, racks, sites, lease-store, or bank", true);
    }

   private:
    static std::string key_of(std::string name) {
      name.erase(0, name.find_first_not_of('-'));
      std::ranges::replace(name, '-', '_');
      return name;
    }

    CLI::App* app_;
    std::shared_ptr<Json> fields_;
  };

  Request request(const std::string& name, const std::string& summary) {
    auto fields = std::make_shared<Json>(Json{{"do", name}});
    auto ask = [&cli = cli_, options = options_, fields] {
      return cluster::ask_supervisor(options->directory, *fields).map([&](const Json& answer) {
        std::string text = answer.contains("servers") ? show_status(answer) : "";
        for (const char* id : {"fault", "snapshot"}) {
          if (answer.contains(id)) text = fmt::format("{} {}\n", id, answer[id].dump());
        }
        if (answer.contains("clone")) {
          text += fmt::format("{} at {}\n", word(answer["clone"]["name"]), word(answer["clone"]["address"]));
        }
        cli.print(answer, text);
      });
    };
    return {cli_.command(dev_, name, summary, ask), fields};
  }

 private:
  Cli& cli_;
  CLI::App& dev_;
  std::shared_ptr<LocalOptions> options_ = std::make_shared<LocalOptions>();
};

}  // namespace

void add_dev_commands(Cli& cli) {
  DevCommands dev(cli);
  dev.add_up();
  dev.add_down();
  dev.request("status", "List the servers, and the faults in force");
  dev.request("kill", "Cut servers' power at one instant, which leaves only their disks")
      .targets()
      .flag("--only-daemon", "Kill only their daemons, and leave the machines up")
      .flag("--wipe", "Empty their disks")
      .option<uint64_t>("--restore", "Put their disks back to this snapshot")
      .flag("--by-etcd", "Restore the lease store with etcd's own tool, and not from its files");
  dev.request("restart", "Start servers again, killing their daemons first if they run").targets();
  dev.request("reboot", "Cut servers' power, and start them again").targets();
  dev.request("clone", "Start a copy of a host, under its name, at another address")
      .option<std::string>("host", "The host to copy", true)
      .option<uint64_t>("--restore", "Give the clone the disk in this snapshot, and not the present one")
      .flag("--wipe", "Give the clone an empty disk")
      .option<std::string>("--beside", "Put the clone on this server's side of every partition");
  dev.request("delete-records", "Delete all of Keel's keys from the running lease store");
  dev.request("pause", "Freeze servers, with their sockets open")
      .targets()
      .flag("--only-daemon", "Leave a host's guests running");
  dev.request("resume", "Let frozen servers go on").targets();
  dev.request("partition", "Cut servers off from the other hosts and lease members")
      .targets()
      .option<cluster::Names>("--from", "Cut them off from these only")
      .flag("--one-way", "Drop only what the targets send");
  dev.request("slow-net", "Slow servers' links, in each direction")
      .targets()
      .option<double>("--delay-ms", "Added to each packet")
      .option<double>("--jitter-ms", "A random extra of up to this much")
      .option<double>("--loss", "The share of packets lost, from 0 to 1")
      .option<double>("--mbit-s", "Each server's total rate");
  dev.request("slow-disk", "Slow servers' disks")
      .targets()
      .option<double>("--mib-per-s", "The rate of writing; 0 stalls the disk", true);
  dev.request("snapshot", "Copy servers' disks, for `kill --restore` and `clone --restore`").targets();
  dev.request("heal", "End faults").option<std::vector<uint64_t>>("faults", "Their numbers (default: all)");
  dev.add_isolate();
}

}  // namespace keel::cli
