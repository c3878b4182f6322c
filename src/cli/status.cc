// keel status
#include <algorithm>

#include "cli/apply/record.h"
#include "cli/beyond_cut.h"
#include "cli/cli.h"
#include "cli/text.h"

namespace keel::cli {
namespace {

using Rows = std::vector<std::vector<std::string>>;

std::string lease_store_line(const Json& store) {
  const Json& members = store.at("members");
  const auto answering =
      std::ranges::count_if(members, [](const Json& m) { return m.at("answers") == true; });
  const std::string count = fmt::format("{} of {} members answer", answering, members.size());
  if (store.at("ok")) return "ok, " + count;
  if (store.at("needs_rebuild")) {
    return fmt::format(
        "NOT USABLE, {}: it has gone back in time or was emptied. Running VMs go on, and none can fail over "
        "until `keel lease-store rebuild`",
        count);
  }
  // It has a quorum and still cannot be used.
  if (std::ranges::any_of(members, [](const Json& m) { return m.at("leader") == true; }) &&
      2 * answering > std::ssize(members))
    return fmt::format("NOT USABLE, {}: {}", count, word(store.at("error")));
  return fmt::format("NO QUORUM, {}. Running VMs go on; none can fail over, move or be created", count);
}

std::string hosts_line(const Json& hosts) {
  const std::string count = fmt::format("{} of {} up", word(hosts.at("up")), word(hosts.at("total")));
  const auto part = [&](const char* name) {
    return hosts.at(name).empty() ? "" : fmt::format("; {}: {}", name, some_of(hosts.at(name)));
  };
  return count + part("down") + part("lost");
}

// Nothing for a cluster that names no site.
Rows sites_rows(const Json& status) {
  const Json sites = status.value("sites", Json::object());
  std::vector<std::string> names;
  for (const Json& site : sites.value("list", Json::array()))
    names.push_back(word(site.at("name")) + (site.at("lost")            ? " (lost)"
                                             : site.at("hosts_up") == 0 ? " (down)"
                                                                        : ""));
  if (names.empty()) return {};
  Rows rows{{"sites", fmt::format("{}; {}", fmt::join(names, ", "),
                                  sites.at("ok") ? "any one can be lost" : "NOT SAFE from the loss of one")}};
  for (const Json& warning : sites.at("warnings")) rows.push_back({"", word(warning)});
  return rows;
}

// Nothing while no VM is backed up.
Rows backups_rows(const Json& status) {
  const Json backups = status.value("backups", Json());
  if (backups.is_null()) return {};
  std::string line = fmt::format("{} of {} VMs, at most {:.1f} s behind", word(backups.at("vms")),
                                 word(status.at("vms").at("total")), backups.at("lag_s").get<double>());
  if (backups.at("behind") != 0) line += fmt::format("; {} are LATE", word(backups.at("behind")));
  if (backups.at("without_base") != 0)
    line += fmt::format("; {} have none yet", word(backups.at("without_base")));
  return {{"backups", line}};
}

// Nothing while no call is open or in doubt.
Rows calls_rows(const Json& status) {
  const Json calls = status.value("calls", Json());
  if (calls.is_null() || (calls.at("oldest_vm").is_null() && calls.at("in_doubt") == 0)) return {};
  std::vector<std::string> parts;
  if (!calls.at("oldest_vm").is_null()) {
    parts.push_back(fmt::format("the oldest has been open for {:.1f} s, in {}",
                                calls.at("oldest_ms").get<double>() / 1000, word(calls.at("oldest_vm"))));
  }
  if (calls.at("in_doubt") != 0) parts.push_back(word(calls.at("in_doubt")) + " IN DOUBT");
  return {{"calls", fmt::to_string(fmt::join(parts, "; "))}};
}

// Null if they cannot be read, as by a viewer or without the lease store.
Json unfinished_rollouts(ApiClient& api, const Json& status) {
  if (!status.at("lease_store").at("ok")) return nullptr;
  const Result<std::vector<RolloutRecord>> all = read_rollouts(api);
  if (!all) return nullptr;
  Json unfinished = Json::array();
  for (const RolloutRecord& record : *all) {
    if (record.state == RolloutRecord::State::committed) continue;
    unfinished.push_back(
        {{"vms", record.vms}, {"going_back", record.state == RolloutRecord::State::aborting}});
  }
  return unfinished;
}

Rows rollout_rows(const Json& status) {
  Rows rows;
  for (const Json& rollout : status.at("rollouts")) {
    rows.push_back({"rollout", fmt::format("UNFINISHED{}: {}", rollout.at("going_back") ? ", going back" : "",
                                           some_of(rollout.at("vms")))});
  }
  if (!rows.empty())
    rows.push_back(
        {"", "If no `keel apply` is at work, apply the same file again, or run `keel apply --abort`"});
  return rows;
}

std::string vms_line(const Json& vms, size_t unexplained) {
  std::string line = fmt::format("{} of {} running", word(vms.at("running")), word(vms.at("total")));
  for (const char* state : {"starting", "paused", "stopped", "exited", "halted", "unknown"}) {
    if (vms.at(state) != 0) line += fmt::format(", {} {}", word(vms.at(state)), state);
  }
  if (const size_t failing = vms.value("failing", 0); failing > 0)
    line += fmt::format("; {} FAILING most requests", failing);
  line += fmt::format("; {} fully protected", word(vms.at("protected")));
  return unexplained == 0 ? line : line + fmt::format("; {} WITHOUT A RECORD", unexplained);
}

std::string versions_line(const Json& versions) {
  const std::vector<uint64_t> hosts = versions.at("hosts");
  const std::string line =
      fmt::format("level {}; hosts have wire {}", word(versions.at("level")), fmt::join(hosts, ", "));
  const bool ready =
      hosts.size() == 1 && !versions.at("level").is_null() && versions.at("level") < hosts.front();
  return ready ? line + "; `keel host raise-level` ends the upgrade" : line;
}

std::string section(Rows rows, const char* command) {
  constexpr size_t kMaxLines = 12;  // To keep to one screen.
  if (rows.size() <= kMaxLines) return rows.empty() ? "" : "\n" + table(rows);
  rows.resize(kMaxLines);
  return fmt::format("\n{}(and more: `keel {}` has them all)\n", table(rows), command);
}

std::string unexplained_text(const Json& status) {
  if (status.at("unexplained").empty()) return {};
  Rows rows{{"VM", "ID", "HOSTS", "LAST CHECKPOINT", "RUNNING ON"}};
  for (const Json& vm : status.at("unexplained")) {
    rows.push_back({word(vm.at("vm")), word(vm.at("id")), some_of(vm.at("hosts")), word(vm.at("checkpoint")),
                    word(vm.at("running_on"))});
  }
  return "\nNO RECORD in the lease store explains these replicas. They are kept, but their VMs cannot fail "
         "over or start:" +
         section(rows, "status --json") + "`keel lease-store rebuild` brings the VMs back." +
         (status.at("lease_store").at("ok")
              ? " `keel replica discard VM --id ID` deletes one that you do not want.\n"
              : "\n");
}

std::string status_text(const Json& status) {
  const Json& hosts = status.at("hosts");
  Rows summary{{"lease store", lease_store_line(status.at("lease_store"))},
               {"hosts", hosts_line(hosts)},
               {"VMs", vms_line(status.at("vms"), status.at("unexplained").size())},
               {"controller", word(status.at("controller"))},
               {"versions", versions_line(status.at("versions"))}};
  std::ranges::copy(sites_rows(status), std::back_inserter(summary));
  std::ranges::copy(backups_rows(status), std::back_inserter(summary));
  std::ranges::copy(calls_rows(status), std::back_inserter(summary));
  std::ranges::copy(rollout_rows(status), std::back_inserter(summary));
  if (const Json payers = status.value("undeclared_payers", Json::array()); !payers.empty()) {
    summary.push_back(
        {"undeclared", some_of(payers) +
                           ": these have paid, and are not declared safe to end; see `keel vm set "
                           "--safe-to-end`"});
  }
  Rows notes;
  for (const Json& host : hosts.at("troubled"))
    notes.push_back({word(host.at("host")), word(host.at("trouble"))});
  for (const Json& host : hosts.at("inactive"))
    notes.push_back({word(host.at("host")), word(host.at("mode"))});
  for (const Json& host : status.value("outlets", Json::object()).value("odd", Json::array()))
    notes.push_back({word(host.at("host")), word(host.at("what"))});
  Rows members;
  for (const Json& member : status.at("lease_store").at("members")) {
    if (member.at("answers") == true && !is_blank(member.at("problem")))
      members.push_back({"etcd at " + word(member.at("address")), word(member.at("problem"))});
  }
  Rows problems;
  for (const Json& vm : status.at("problems")) {
    problems.push_back({word(vm.at("vm")), word(vm.at("state")), word(vm.at("reason"))});
  }
  return table(summary) + unexplained_text(status) + section(members, "status --json") +
         section(notes, "host list") + section(problems, "vm list");
}

}  // namespace

std::vector<std::string> unexplained_hosts(ApiClient& api, const std::string& vm) {
  std::vector<std::string> hosts;
  const Result<Json> status = api.get("/v1/status");
  if (!status) return hosts;
  for (const Json& found : status->at("unexplained")) {
    if (found.at("vm") == vm) hosts.insert(hosts.end(), found.at("hosts").begin(), found.at("hosts").end());
  }
  return hosts;
}

void add_status_commands(Cli& cli) {
  cli.api_command(cli.root(), "status", "Show quorum, hosts, and VMs that need attention",
                  [&cli](ApiClient& api) {
                    return api.get("/v1/status").map([&](Json status) {
                      correct_status(cli, api, status);
                      status["rollouts"] = unfinished_rollouts(api, status);
                      cli.print(status, status_text(status));
                      if (!status.at("unexplained").empty()) cli.set_exit(Exit::failed);
                      if (!status.at("lease_store").at("ok")) cli.set_exit(Exit::no_quorum);
                    });
                  });
}

}  // namespace keel::cli
