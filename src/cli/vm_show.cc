// keel vm list|show|logs
#include <cstring>

#include "cli/apply/vm_json.h"
#include "cli/beyond_cut.h"
#include "cli/network.h"
#include "cli/selector.h"
#include "cli/text.h"
#include "protocol/program/image_variables.h"
#include "protocol/program/outlets.h"

namespace keel::cli {
namespace {

std::string marks(bool suspect, bool out) {
  return std::string(suspect ? " (suspect)" : "") + (out ? " (out)" : "");
}

std::string marked_replicas(const Json& vm) {
  Json names = Json::array();
  for (const Json& host : vm.at("replicas")) {
    const auto among = [&](const char* list) { return std::ranges::count(vm.at(list), host) > 0; };
    names.push_back(word(host) + marks(among("suspects"), among("out")));
  }
  return some_of(names);
}

// As bash would read it back: bare if that is safe, and otherwise with escapes for all but plain ASCII.
std::string shell_word(std::string_view argument) {
  const auto plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || std::strchr("%+,-./:=@_", c) != nullptr;
  };
  if (!argument.empty() && std::ranges::all_of(argument, plain)) return std::string(argument);
  std::string text;
  for (const unsigned char c : argument) {
    const bool as_it_is = c >= ' ' && c <= '~' && c != '\'' && c != '\\';
    text += as_it_is ? std::string(1, static_cast<char>(c)) : fmt::format("\\x{:02x}", c);
  }
  return (text == argument ? "'" : "$'") + text + "'";
}

std::string program_word(const Json& program) {
  if (program.is_null()) return "-";
  const std::string name = program.at("name");
  return (name.empty() ? "" : shell_word(name) + " ") + short_digest(program.at("sha256"));
}

bool has_old_kernel(const Json& vm) { return vm.value("old_kernel", Json()) == true; }

std::string inbox_text(const Json& vm) {
  std::string text = word(vm.at("open_requests")) + " open requests";
  for (const auto& [field, meaning] :
       {std::pair{"queued_requests", "not yet taken"}, std::pair{"stuck_requests", "stuck"}}) {
    if (const uint64_t count = vm.value(field, uint64_t{0}); count > 0)
      text += fmt::format(", {} {}", count, meaning);
  }
  return text;
}

Result<> list(const Cli& cli, ApiClient& api, const std::string& selector) {
  if (cli.json() && selector.empty()) {  // As it comes: parsing thousands of VMs would double the time.
    return api.call({.target = "/v1/vms"}).and_then([&](const HttpResponse& all) -> Result<> {
      const auto mentions = [&](const char* state) { return all.body.find(state) != std::string::npos; };
      if (mentions(R"("paused")") || mentions(R"("unknown")")) {
        return body_json(all).map([&](Json listed) {
          correct_listing(cli, api, listed);
          fmt::print("{}\n", to_text(listed));
        });
      }
      fmt::print("{}", all.body);
      return {};
    });
  }
  Result<Json> listed = select_vms(api, selector, !cli.json());
  if (!listed) return pass_on(listed);
  correct_listing(cli, api, *listed);
  if (cli.json()) return listed.map([](const Json& some) { fmt::print("{}\n", to_text(some)); });
  warn_if_partial(*listed);
  if (const size_t count = listed->at("unexplained").size(); count > 0)
    fmt::print(stderr, "keel: no record explains the replicas of {} VMs; see `keel status`\n", count);
  std::vector<std::vector<std::string>> rows{
      {"NAME", "STATE", "PRIMARY", "GEN", "PROTECTED", "REPLICAS", "PROGRAM", "LABELS", "REASON"}};
  for (const Json& vm : listed->at("vms")) {
    rows.push_back({word(vm.at("name")), word(vm.at("state")), word(vm.at("primary")),
                    word(vm.at("generation")), word(vm.at("protected")), marked_replicas(vm),
                    program_word(vm.at("program")) + (has_old_kernel(vm) ? " (old kernel)" : ""),
                    labels_text(vm.at("labels")), word(vm.at("reason"))});
  }
  cli.print({}, table(rows));
  if (std::ranges::any_of(listed->at("vms"), has_old_kernel))
    fmt::print(stderr,
               "keel: a VM with an old kernel gets this release's fixes to it when it is restarted\n");
  return {};
}

std::string replica_table(const Json& vm) {
  std::vector<std::vector<std::string>> rows{{"HOST", "RACK", "ROLE", "DURABLE", "APPLIED", "STATE"}};
  for (const Json& replica : vm.at("replicas")) {
    const bool primary = replica.at("host") == vm.at("primary");
    std::string state = word(replica.at("state"));
    if (state == "copying") state += " " + Progress::bar(replica.at("copy_share"));
    state += marks(replica.at("suspect"), replica.at("out"));
    rows.push_back({word(replica.at("host")), rack_text(replica),
                    primary                ? "primary"
                    : replica.at("member") ? "backup"
                                           : "joining",
                    word(replica.at("durable")), word(replica.at("applied")), state});
  }
  return table(rows);
}

std::vector<std::vector<std::string>> program_rows(const Json& program) {
  if (program.is_null()) return {{"program", "not known"}, {"arguments", "not known"}};
  const auto argv = split_arguments(url_unescape(program.value("argv", "")));
  std::vector<std::string> arguments = argv.value_or(std::vector<std::string>{});
  std::ranges::transform(arguments, arguments.begin(), shell_word);
  std::vector<std::string> facts;
  if (const std::string name = program.at("name"); !name.empty()) facts.push_back(shell_word(name));
  // A release that came as changes to a root has no digest but the root's.
  if (const Json& digest = program.at("sha256"); !is_blank(digest)) facts.push_back("sha256 " + word(digest));
  if (!program.at("up")) facts.emplace_back("not up");
  std::vector<std::vector<std::string>> rows{
      {"program", fmt::to_string(fmt::join(facts, ", "))},
      {"arguments", arguments.empty() ? "none" : fmt::to_string(fmt::join(arguments, " "))}};
  if (const Json root = program.value("root", Json()); !root.is_null()) rows.push_back({"root", word(root)});
  Json variables = program.value("env", Json::object());
  variables.erase(kImageDefaultsVariable);
  for (const auto& [variable, value] : variables.items())
    rows.push_back({"variable", shell_word(variable + "=" + value.get<std::string>())});
  for (const Json& secret : program.value("secrets", Json::array()))
    rows.push_back({"secret", shell_word(secret.get<std::string>())});
  if (const Json release = program.value("release", Json()); !release.is_null()) {
    const Json& previous = program.at("previous");
    rows.push_back(
        {"release",
         fmt::format("{}{}{}", word(release), program.at("kept") ? "" : ", of which the cluster has no copy",
                     previous.is_null() ? "" : "; the one before is " + word(previous))});
  }
  if (const Json kind = program.value("kind", Json()); !kind.is_null()) {
    rows.push_back({"kind", word(kind) + (kind == "job" ? "; its run is " + word(program.at("run")) : "")});
  } else if (counts_as_job(program)) {
    rows.push_back({"kind", "job, since it has no port and nothing says that it may start again"});
  }
  if (const Json when = program.value("safe_to_end", Json()); !when.is_null())
    rows.push_back({"safe to end", word(when)});
  if (program.value("reconciles", false)) rows.push_back({"reconciles", "yes"});
  if (program.at("outgrown")) rows.push_back({"outgrown", "it has the old sizes until it is restarted"});
  if (const Json port = program.value("http", Json()); !port.is_null())
    rows.push_back({"HTTP port", word(port)});
  if (const Json path = program.value("health", Json()); !path.is_null())
    rows.push_back({"health path", word(path)});
  if (const std::string policy = program.value("restart", "never"); policy != "never")
    rows.push_back({"restart", fmt::format("{}; {} so far", policy, word(program.at("restarts")))});
  return rows;
}

std::string backup_text(const Json& backup) {
  return (backup.at("checkpoint").is_null()
              ? "none yet"
              : fmt::format("{:.1f} s behind", backup.at("lag_s").get<double>())) +
         (backup.at("sender").is_null() ? "" : ", sent by " + word(backup.at("sender"))) +
         (is_blank(backup.at("trouble")) ? "" : "; " + word(backup.at("trouble")));
}

std::string vm_text(const Json& vm) {
  const auto field = [&](const char* name) { return word(vm.at(name)); };
  std::vector<std::vector<std::string>> rows{
      {"name", fmt::format("{} (id {})", field("name"), field("id"))},
      {"state", field("state") + (is_blank(vm.at("reason")) ? "" : ": " + field("reason"))},
      {"labels", labels_text(vm.at("labels"))},
      {"primary", fmt::format("{}, generation {}", field("primary"), field("generation"))},
      {"protected", field("protected")},
      {"size", fmt::format("{} MiB of memory, {} MiB of disk", field("memory_mib"), field("disk_mib"))},
      {"checkpoint", fmt::format("{}, committed up to {}", field("checkpoint"), field("committed"))},
      {"swaps", fmt::format("{} issued, {} answered", field("swaps_issued"), field("swaps_answered"))},
      {"inbox", inbox_text(vm)}};
  if (vm.value("drill", false)) rows.push_back({"drill", "nothing of it reaches an outlet"});
  if (const Json backup = vm.value("backup", Json()); !backup.is_null())
    rows.push_back({"backup", backup_text(backup)});
  if (const Json site = vm.value("prefer_site", Json()); !site.is_null())
    rows.push_back({"prefers site", word(site)});
  if (const Json network = vm.value("network", Json()); !network.is_null())
    rows.push_back({"network", rules_text(network)});
  if (const Json places = vm.value("places", Json()); !places.is_null())
    rows.push_back({"concurrency", word(places) + (vm.at("concurrency").is_null() ? " (the default)" : "")});
  if (vm.value("open_calls", 0) + vm.value("calls_in_doubt", 0) > 0)
    rows.push_back({"calls", fmt::format("{} open, {} in doubt; see `keel vm calls`", field("open_calls"),
                                         field("calls_in_doubt"))});
  if (const uint64_t owed = vm.value("owed_swaps", uint64_t{0}); owed > 0)
    rows.push_back({"owed", fmt::format("the outcomes of {} swaps; see `keel vm swaps`", owed)});
  if (vm.value("undeclared_payer", Json()) == true) {
    rows.push_back(
        {"has paid", "yes, and nothing says when it is safe to end; see `keel vm set --safe-to-end`"});
  } else if (const Json paid = vm.value("has_paid", Json()); !paid.is_null()) {
    rows.push_back({"has paid", word(paid)});
  }
  if (has_old_kernel(vm)) rows.push_back({"kernel", "from an earlier release, until it is restarted"});
  const auto program = program_rows(vm.at("program"));
  rows.insert(rows.begin() + 2, program.begin(), program.end());
  if (const Json& streams = vm.at("streams");
      streams.size() != 1 || streams.front().at("outlet") != kDefaultOutlet) {
    for (const Json& stream : streams) {
      rows.push_back(
          {"outlet", fmt::format("{}: {} issued, {} answered", word(stream.at("outlet")),
                                 word(stream.at("swaps_issued")), word(stream.at("swaps_answered")))});
    }
  }
  if (const Json& goal = vm.at("goal"); !goal.is_null() && !goal.at("primary").is_null()) {
    rows.push_back({"moving to", word(goal.at("primary"))});
  }
  return table(rows) + "\n" + replica_table(vm);
}

Result<> show(const Cli& cli, ApiClient& api, const std::string& name) {
  const Result<Json> vm = api.get_vm(name);
  if (vm) cli.print(*vm, vm_text(*vm));
  if (vm || vm.error().code != Errc::not_found) return vm.map([](const Json&) {});
  const std::vector<std::string> hosts = unexplained_hosts(api, name);
  if (hosts.empty()) return pass_on(vm);
  return fail(Errc::not_found, "{} has no record, but it has replicas on {}; see `keel status`", name,
              some_of(hosts));
}

}  // namespace

void add_vm_show_commands(Cli& cli, CLI::App& vm) {
  const auto name = std::make_shared<std::string>();
  cli.api_command(vm, "list", "List the VMs", [&cli, name](ApiClient& api) { return list(cli, api, *name); })
      ->add_option("SELECTOR", *name, "Only those that match, such as app=teller");

  cli.api_command(vm, "show", "Show one VM and its replicas",
                  [&cli, name](ApiClient& api) { return show(cli, api, *name); })
      ->add_option("VM", *name)
      ->required();
}

}  // namespace keel::cli
