// keel status
#include <algorithm>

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
  // It has a quorum and still cannot be used, as after a restore.
  if (std::ranges::any_of(members, [](const Json& m) { return m.at("leader") == true; }) &&
      2 * answering > std::ssize(members))
    return fmt::format("NOT USABLE, {}: {}", count, word(store.at("error")));
  return fmt::format("NO QUORUM, {}. Running VMs go on; none can fail over, move or be created", count);
}

std::string hosts_line(const Json& hosts) {
  const std::string count = fmt::format("{} of {} up", word(hosts.at("up")), word(hosts.at("total")));
  return hosts.at("down").empty() ? count : count + "; down: " + some_of(hosts.at("down"));
}

std::string vms_line(const Json& vms) {
  std::string line = fmt::format("{} of {} running", word(vms.at("running")), word(vms.at("total")));
  for (const char* state : {"starting", "paused", "stopped", "exited", "halted", "unknown"}) {
    if (vms.at(state) != 0) line += fmt::format(", {} {}", word(vms.at(state)), state);
  }
  return line + fmt::format("; {} fully protected", word(vms.at("protected")));
}

std::string status_text(const Json& status) {
  constexpr size_t kMaxLines = 12;  // For each list, to keep to one screen.
  const Json& hosts = status.at("hosts");
  const std::string summary = table({{"lease store", lease_store_line(status.at("lease_store"))},
                                     {"hosts", hosts_line(hosts)},
                                     {"VMs", vms_line(status.at("vms"))},
                                     {"controller", word(status.at("controller"))}});
  Rows notes;
  for (const Json& host : hosts.at("troubled"))
    notes.push_back({word(host.at("host")), word(host.at("trouble"))});
  for (const Json& host : hosts.at("inactive"))
    notes.push_back({word(host.at("host")), word(host.at("mode"))});
  Rows problems;
  for (const Json& vm : status.at("problems")) {
    problems.push_back({word(vm.at("vm")), word(vm.at("state")), word(vm.at("reason"))});
  }
  const auto section = [](Rows rows, const char* command) -> std::string {
    if (rows.size() <= kMaxLines) return rows.empty() ? "" : "\n" + table(rows);
    rows.resize(kMaxLines);
    return fmt::format("\n{}(and more: `keel {} list` has them all)\n", table(rows), command);
  };
  return summary + section(notes, "host") + section(problems, "vm");
}

}  // namespace

void add_status_commands(Cli& cli) {
  cli.api_command(cli.root(), "status", "Show quorum, hosts, and VMs that need attention",
                  [&cli](ApiClient& api) {
                    return api.get("/v1/status").map([&](const Json& status) {
                      cli.print(status, status_text(status));
                      if (!status.at("lease_store").at("ok")) cli.set_exit(Exit::no_quorum);
                    });
                  });
}

}  // namespace keel::cli
