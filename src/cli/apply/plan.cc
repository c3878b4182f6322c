#include "cli/apply/plan.h"

#include <boost/algorithm/string/replace.hpp>
#include <random>
#include <set>

#include "cli/apply/hostnames.h"
#include "cli/apply/jobs.h"
#include "cli/apply/vm_json.h"
#include "cli/root_sender.h"
#include "cli/selector.h"
#include "cli/text.h"
#include "client/sha256.h"
#include "host/api/environment.h"

namespace keel::cli {
namespace {

// What a root holds, or an executable. A root's own archive differs with its files' times.
std::string digest_of(const Json& program) {
  const Json root = program.value("root", Json());
  return root.is_null() ? program.at("sha256") : root;
}

std::string program_text(const Json& program) {
  const std::string name = word(program.at("name")), digest = digest_of(program);
  return digest.empty() ? name : fmt::format("{} ({})", name, short_digest(digest));
}

// The field `program` of a VM that is as declared.
Json program_of(const Declaration& declared, const std::string& salt) {
  const VmSpec& spec = declared.spec;
  const Environment environment = host::change_environment({}, host::settings_of(spec)).value();
  Json program = host::environment_json(environment);
  program.update({{"name", spec.program_name},
                  {"sha256", declared.digest},
                  {"argv", argv_parameter(spec.arguments)},
                  {"secrets_sha256", host::secrets_digest(environment, salt)}});
  return program;
}

Json label_changes(const Json& from, const Json& to) {
  Json changes = Json::object();
  for (const auto& [key, value] : from.items()) {
    if (!to.contains(key) && key != kRolloutLabel) changes[key] = nullptr;
  }
  for (const auto& [key, value] : to.items()) {
    if (from.value(key, Json()) != value) changes[key] = value;
  }
  return changes;
}

Json network_of(const Json& vm) {
  const Json network = vm.value("network", Json());
  return network.is_null() ? Json{{"address", nullptr}, {"listen", Json::array()}, {"connect", Json::array()}}
                           : network;
}

NetworkSpec network_changes(const Json& now, const NetworkSpec& wanted) {
  const auto if_other = [&](const char* kind, const auto& rules) {
    const auto all = rules.value_or(std::vector<std::string>{});
    return now.at(kind) == Json(all) ? std::nullopt : std::optional(all);
  };
  return {if_other("listen", wanted.listen), if_other("connect", wanted.connect),
          now.at("address").is_null() ? wanted.address : std::nullopt};
}

// A new address ends them all, and so does the loss of a rule for those that it allowed.
bool ends_connections(const Json& now, const NetworkSpec& changes) {
  const auto loses_one = [&](const char* kind, const auto& rules) {
    const auto is_lost = [&](const Json& rule) { return std::ranges::count(*rules, word(rule)) == 0; };
    return rules ? std::ranges::any_of(now.at(kind), is_lost) : false;
  };
  const bool has_rules = !now.at("listen").empty() || !now.at("connect").empty();
  return (changes.address && has_rules) || loses_one("listen", changes.listen) ||
         loses_one("connect", changes.connect);
}

NetworkSpec network_at_once(const Step& step) {
  return step.replaces.empty() ? step.network : NetworkSpec{.address = step.network.address};
}

std::string obstacle_to(const Json& now, const VmSpec& spec) {
  const Json& program = now.at("program");
  const std::string state = now.at("state");
  if (now.at("memory_mib") > spec.memory_mib || now.at("disk_mib") > spec.disk_mib) {
    return fmt::format("it has {} MiB of memory and {} MiB of disk, and neither can shrink",
                       word(now.at("memory_mib")), word(now.at("disk_mib")));
  }
  if (state == "halted") return "it is halted";
  if (const Json address = network_of(now).at("address");
      !address.is_null() && spec.network.address != "auto" && spec.network.address != word(address))
    return fmt::format("it has the address {} for life", word(address));
  const bool has_root = !program.is_null() && program.value("name", "").starts_with('/');
  if (has_root != spec.has_root) return "a VM has a root for life, or never";
  return "";
}

Result<RootCheck> compare_files(ApiClient& api, const Step& step) {
  const Declaration& declared = *step.declared;
  if (!declared.root)
    return RootCheck{.changes = digest_of(step.now.at("program")) != declared.digest ? 1U : 0U};
  const std::optional<RootOptions> options = step.root_options();
  return options ? check_root(api, step.name, *declared.root, *options) : RootCheck{};
}

std::vector<std::string> other_settings(const Json& program, const Json& wanted) {
  std::vector<std::string> names;
  if (program.at("argv") != wanted.at("argv")) names.emplace_back("args");
  for (const char* setting : {"env", "http", "health", "outlets", "restart"}) {
    if (program.value(setting, Json()) != wanted.at(setting)) names.emplace_back(setting);
  }
  if (program.at("secrets_sha256") != wanted.at("secrets_sha256")) names.emplace_back("secrets");
  return names;
}

bool has_other_declarations(const Json& vm, const Declaration& declared) {
  const Json& program = vm.at("program");
  const Declarations wanted = in_full(declared.spec.declarations, program);
  const Json kind = program.value("kind", Json());
  return (kind.is_null() ? Json("") : kind) != *wanted.kind || is_job(vm) != declared.is_job() ||
         program.value("reconciles", false) != wanted.reconciles ||
         (wanted.safe_to_end && program.value("safe_to_end", Json()) != *wanted.safe_to_end) ||
         (wanted.grace && *wanted.grace != own_grace(vm));
}

void find_reasons_to_restart(Step& step, const Json& wanted, bool other_files) {
  const Json& program = step.now.at("program");
  // A file's name is only shown, but a path in a root says what runs.
  if (other_files || (step.declared->root && program.at("name") != wanted.at("name")))
    step.replaces.push_back(program_text(program) + " -> " + program_text(wanted));
  std::ranges::move(other_settings(program, wanted), std::back_inserter(step.replaces));
  if (const auto& run = step.declared->spec.declarations.run) {
    const bool has_it = program.value("run", Json()) == *run && !program.value("withdrawn", false);
    if (!has_it) step.replaces.push_back("the run " + *run);
    step.has_run = has_it && !step.replaces.empty() && (step.now.at("state") != "stopped" || is_up(step.now));
  }
  // More room is no reason to do a job again.
  const bool is_done = step.declared->is_job() || (is_finished_job(step.now) && !step.declared->runs_again());
  if (step.replaces.empty() && is_done && !has_pending_restart(step.now)) return;
  if (step.grows || program.at("outgrown")) step.replaces.emplace_back("new sizes");
  if (step.replaces.empty() && has_pending_restart(step.now))
    step.replaces.emplace_back("its present release, in place of a restart that waits");
}

// Arguments, variables or a port can give the same files another role.
bool runs_the_same(const Step& step, const Json& wanted) {
  const Json& program = step.now.at("program");
  const auto is_same = [&](const char* field) { return program.value(field, Json()) == wanted.at(field); };
  return (!step.declared->root || is_same("name")) &&
         std::ranges::all_of(std::array{"argv", "env", "http", "outlets"}, is_same);
}

Result<> compare_programs(ApiClient& api, Step& step, const Json& wanted) {
  if (step.now.at("program").is_null()) {
    step.replaces = {"a program that is not known -> " + program_text(wanted)};
    return {};
  }
  Result<RootCheck> files = compare_files(api, step);
  if (!files) return pass_on(files);
  find_reasons_to_restart(step, wanted, files->changes > 0);
  if (!files->conflicts.empty()) step.obstacle = conflict_message(files->conflicts);
  if (!step.replaces.empty() && files->changes == 0 && runs_the_same(step, wanted))
    step.declares_first = for_running_release(step);
  return {};
}

}  // namespace

Result<> compare(ApiClient& api, Step& step) {
  std::random_device random;
  const std::string salt = fmt::format("{:08x}{:08x}", random(), random());
  Result<Json> now = settled_vm(api, step.name, "?salt=" + salt);
  if (!now) return pass_on(now);
  if (!step.now.is_null() && now->at("id") != step.id())
    return fail(Errc::not_found, "{} was deleted meanwhile", step.name);
  step.now = std::move(*now);
  const VmSpec& spec = step.declared->spec;
  step.obstacle = obstacle_to(step.now, spec);
  step.labels = label_changes(step.now.at("labels"), spec.labels);
  step.sets_concurrency =
      step.now.value("concurrency", Json()) != (spec.concurrency == 0 ? Json() : Json(spec.concurrency));
  step.sets_site =
      step.now.value("prefer_site", Json()) != (spec.prefer_site.empty() ? Json() : Json(spec.prefer_site));
  step.network = network_changes(network_of(step.now), spec.network);
  step.grows = step.now.at("memory_mib") != spec.memory_mib || step.now.at("disk_mib") != spec.disk_mib;
  step.replaces.clear();
  step.has_run = step.declares = step.may_lose_connections = false;
  step.declares_first = {};
  if (!step.obstacle.empty()) return {};
  const Json wanted = program_of(*step.declared, salt);
  return compare_programs(api, step, wanted).map([&] {
    if (step.replaces.empty()) step.declares = has_other_declarations(step.now, *step.declared);
    step.may_lose_connections = ends_connections(network_of(step.now), network_at_once(step));
    if (step.obstacle.empty()) step.obstacle = obstacle_to_job(step);
    if (step.obstacle.empty() && step.may_lose_connections && !step.replaces.empty()) {
      step.obstacle =
          "an address is for life, so it cannot come and go with a release, and it would end the present "
          "program's connections. Give it the address by one apply, and the release by another";
    }
  });
}

Result<> set_network(ApiClient& api, const Step& step) {
  const NetworkSpec network = network_at_once(step);
  return network.empty() ? Result<>() : api.set_network(step.name, network).map([](const Json&) {});
}

Result<> declare(ApiClient& api, const Step& step) {
  const Declarations& first = step.declares_first;
  if (!step.declares && !first.kind && !first.safe_to_end) return {};
  return api
      .declare_vm(step.name,
                  step.declares ? in_full(step.declared->spec.declarations, step.now.at("program")) : first)
      .map([](const Json&) {});
}

std::string digest_of_releases(const std::vector<Declaration>& declarations) {
  Json all = Json::object();
  for (const Declaration& declared : declarations) {
    if (declared.names.empty()) continue;
    const VmSpec& spec = declared.spec;
    Json program = program_of(declared, "");
    program.erase("secrets_sha256");
    if (!declared.root) program.erase("name");
    if (declared.root) program["sha256"] = declared.root->id_without_links();
    all[declared.names.front()] = {
        declared.names.size(),       program,         spec.declarations.run.value_or(""),
        declared.root_options.whole, spec.memory_mib, spec.disk_mib};
  }
  return sha256(to_text(all));
}

Result<> grow(ApiClient& api, const Step& step) {
  if (!step.grows) return {};
  const VmSpec& spec = step.declared->spec;
  return api.grow_vm(step.name, spec.memory_mib, spec.disk_mib).map([](const Json&) {});
}

NetworkSpec Step::rules_with_restart() const {
  return replaces.empty() ? NetworkSpec{} : NetworkSpec{network.listen, network.connect};
}

std::optional<RootOptions> Step::root_options() const {
  if (!declared->root) return std::nullopt;
  const Json& program = now.at("program");
  if (program.is_null()) return declared->root_options;
  // A hard link that an earlier Keel did not make waits for the restart that the VM needs anyway.
  const bool had_it_before_upgrade =
      now.value("old_kernel", Json()) == true && digest_of(program) == declared->root->id_without_links();
  if (digest_of(program) != declared->digest && !(had_it_before_upgrade && replaces.empty()))
    return declared->root_options;
  // An earlier root may have left files that this one lacks.
  if (declared->root_options.whole) return RootOptions{.whole = true, .is_current = true};
  return std::nullopt;
}

std::vector<std::string> Step::changes() const {
  if (!obstacle.empty()) return {"impossible: " + obstacle};
  if (deletes()) return {"delete"};
  const VmSpec& spec = declared->spec;
  const std::string sizes =
      fmt::format("{} MiB of memory and {} MiB of disk", spec.memory_mib, spec.disk_mib);
  std::vector<std::string> all;
  if (creates())
    all.push_back(fmt::format("create with {}, {}",
                              program_text({{"name", spec.program_name}, {"sha256", declared->digest}}),
                              sizes));
  if (!labels.empty()) all.push_back("label " + labels_text(spec.labels));
  if (sets_concurrency)
    all.push_back("set concurrency to " +
                  (spec.concurrency == 0 ? "the default" : std::to_string(spec.concurrency)));
  if (sets_site)
    all.push_back(spec.prefer_site.empty() ? "prefer no site" : "prefer site " + spec.prefer_site);
  if (network.address) all.push_back("give it the address " + *network.address);
  for (const auto& [kind, rules] : {std::pair{"listen", network.listen}, {"connect", network.connect}}) {
    if (rules)
      all.push_back(rules->empty() ? fmt::format("set {} to none", kind)
                                   : fmt::format("set {} to {}", kind, fmt::join(*rules, " ")));
  }
  if (declares) {
    const Declarations wanted = in_full(spec.declarations, now.at("program"));
    all.push_back(
        fmt::format("declare {}{}{}", wanted.kind->empty() ? "no kind" : "a " + *wanted.kind,
                    wanted.safe_to_end.value_or("").empty() ? "" : ", safe to end " + *wanted.safe_to_end,
                    *wanted.reconciles ? ", and that it reconciles" : ""));
  }
  if (declares_first.kind) all.emplace_back("declare its present program a worker");
  if (declares_first.safe_to_end)
    all.push_back("declare its present program safe to end " + *declares_first.safe_to_end);
  if (grows) all.push_back("grow to " + sizes);
  if (!replaces.empty()) all.push_back(fmt::format("restart for {}", fmt::join(replaces, ", ")));
  if (has_run) all.emplace_back("do not run the job again: its run has started before");
  if (replaces.empty() && mark())
    all.emplace_back("finish an interrupted rollout, or go back if it does not serve");
  // So that the VMs of a group share their lines.
  const auto shown = [this](const std::string& hostname) {
    return declared->names.size() > 1 ? boost::replace_all_copy(hostname, name, "{name}") : hostname;
  };
  for (const Tightening& each : tightens) {
    const std::string hostname = shown(each.vms.begin()->first);
    all.push_back(each.during.is_null()
                      ? fmt::format("close {} before its restart", hostname)
                      : fmt::format("tighten the settings of {} before its restart", hostname));
  }
  for (const std::string& hostname : unexposes) all.push_back("stop exposing " + shown(hostname));
  for (const std::string& hostname : exposes) all.push_back("expose " + shown(hostname));
  return all;
}

std::vector<const Step*> Plan::those(const std::function<bool(const Step&)>& wanted) const {
  std::vector<const Step*> found;
  for (const Step& step : steps) {
    if (wanted(step)) found.push_back(&step);
  }
  return found;
}

// VMs that need the same share a line, so that thousands fit on a screen.
Json Plan::json() const {
  std::map<std::vector<std::string>, std::vector<std::string>> groups;
  for (const Step& step : steps) groups[step.changes()].push_back(step.name);
  Json out{{"changes", Json::array()}, {"unchanged", groups[{}].size()}, {"undeclared", undeclared}};
  for (const auto& [changes, vms] : groups) {
    if (!changes.empty()) out["changes"].push_back({{"what", changes}, {"vms", vms}});
  }
  return out;
}

std::string Plan::text() const {
  const Json plan = json();
  std::string out;
  for (const Json& group : plan.at("changes")) {
    out += fmt::format("{}:\n", some_of(group.at("vms")));
    for (const Json& change : group.at("what")) out += fmt::format("  {}\n", word(change));
  }
  const size_t unchanged = plan.at("unchanged");
  return out + fmt::format("VMs: {} to change, {} as declared, {} not in the file and left alone\n",
                           steps.size() - unchanged, unchanged, undeclared);
}

Result<Plan> make_plan(Crew& crew, const std::vector<Declaration>& declarations, const std::string& prune,
                       const std::set<std::string>& within) {
  // With a term, the listing fails unless the lease store has answered.
  const Result<Json> listing = select_vms(crew.api(), "name=*");
  if (!listing) return pass_on(listing);
  std::set<std::string> others;
  for (const Json& vm : listing->at("vms")) others.insert(vm.value("name", ""));

  Plan plan{&declarations};
  std::vector<size_t> existing;
  for (const Declaration& declared : declarations) {
    for (const std::string& name : declared.names) {
      if (others.erase(name) > 0) existing.push_back(plan.steps.size());
      plan.steps.push_back({name, &declared});
    }
  }
  if (!prune.empty()) {
    const Result<Json> chosen =
        Selector::parse(prune).and_then([&](const Selector& selector) { return filter(selector, *listing); });
    if (!chosen) return pass_on(chosen);
    for (const Json& vm : chosen->at("vms")) {
      if (within.contains(vm.at("name")) && others.erase(vm.at("name")) > 0)
        plan.steps.push_back({.name = vm.at("name"), .now = vm});
    }
  }
  plan.undeclared = others.size();
  const auto compare_one = [&](ApiClient& api, size_t index) {
    Step& step = plan.steps[existing[index]];
    return compare(api, step).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("{}: {}", step.name, printable(error.message))};
    });
  };
  return crew.run("comparing", existing.size(), compare_one)
      .and_then([&] { return plan_hostnames(crew.api(), plan); })
      .map([&] { return std::move(plan); });
}

}  // namespace keel::cli
