// keel apply
#include <poll.h>
#include <unistd.h>

#include <iostream>

#include "cli/apply/mark.h"
#include "cli/apply/rollout.h"
#include "cli/apply/serving.h"
#include "cli/apply/vm_json.h"
#include "cli/selector.h"
#include "cli/text.h"
#include "cli/wait.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;

constexpr double kStartWaitS = 600;

struct Options {
  fs::path file;
  std::string prune;
  bool only_plan = false;
  bool yes = false;
  bool no_way_back = false;
  RolloutOptions rollout;
};

Result<> check_way_back(const Plan& plan) {
  const auto without = plan.those(
      [](const Step& step) { return !step.replaces.empty() && Mark::describing(step.now).release == 0; });
  if (without.empty()) return {};
  return fail(Errc::conflict,
              "if the new program fails, {} could not go back: the cluster does not keep the release that it "
              "runs now, "
              "which is from before the upgrade. To restart it anyway, add --no-way-back",
              without[0]->name);
}

Result<> get_consent(const Cli& cli, const Plan& plan) {
  const size_t restarts = plan.those([](const Step& step) { return !step.replaces.empty(); }).size();
  const size_t deletions = plan.those(&Step::deletes).size();
  if (restarts + deletions == 0) return {};
  const std::string harm =
      fmt::format("restarts {} VMs, which empties their memory, and deletes {}", restarts, deletions);
  if (cli.json() || isatty(STDIN_FILENO) == 0)
    return fail(Errc::conflict, "this {}. To do it, add --yes", harm);
  fmt::print(stderr, "This {}. Type yes to go on: ", harm);
  // The wait for a line would outlast a Ctrl-C, which is only being noted.
  pollfd input{STDIN_FILENO, POLLIN, 0};
  while (!interrupted() && poll(&input, 1, 100) <= 0) {
  }
  std::string answer;
  if (!interrupted()) std::getline(std::cin, answer);
  return answer == "yes" ? Result<>() : fail(Errc::conflict, "nothing was changed");
}

Result<> relabel(Crew& crew, const Plan& plan) {
  const auto steps = plan.those([](const Step& step) { return !step.labels.empty(); });
  return crew.run("labelling", steps.size(), [&](ApiClient& api, size_t index) {
    return change_labels(api, steps[index]->name, steps[index]->labels);
  });
}

Result<> set_concurrency(Crew& crew, const Plan& plan) {
  const auto steps = plan.those(&Step::sets_concurrency);
  return crew.run("setting concurrency", steps.size(), [&](ApiClient& api, size_t index) {
    const Step& step = *steps[index];
    return api.set_concurrency(step.name, step.declared->spec.concurrency).map([](const Json&) {});
  });
}

// Those that a rollout will not restart.
Result<> grow_idle(Crew& crew, const Plan& plan) {
  const auto steps = plan.those([](const Step& step) { return step.grows && step.replaces.empty(); });
  return crew.run("growing", steps.size(),
                  [&](ApiClient& api, size_t index) { return grow(api, *steps[index]); });
}

Result<> await_protection(Crew& crew, const std::vector<const Step*>& steps) {
  std::set<std::string> waiting;
  for (const Step* step : steps) waiting.insert(step->name);
  const auto look = [&](const Json& listing) -> Pending {
    for (const Json& vm : listing.at("vms")) {
      if (is_settled(vm) && (vm.at("protected") || vm.at("state") != "running")) waiting.erase(vm.at("name"));
    }
    return waiting.empty() ? Pending(kDone) : fmt::format("waiting for {} to be protected", some_of(waiting));
  };
  return wait_for({.timeout_s = kStartWaitS},
                  [&] { return select_vms(crew.api(), "name=*").and_then(look); });
}

Result<> all_serve(Watch& watch) {
  return watch.run().map_error([](Error error) {
    if (error.code == Errc::conflict)
      error.message = fmt::format("not every VM serves. {}\nSee `keel vm logs`", error.message);
    return error;
  });
}

Result<> create(Crew& crew, const std::vector<const Step*>& steps, Watch& watch) {
  if (steps.empty()) return {};
  const auto create_one = [&](ApiClient& api, size_t index) {
    const Declaration& declared = *steps[index]->declared;
    VmSpec spec = declared.spec;
    spec.name = steps[index]->name;
    if (declared.root) spec.program = declared.root->tar().view();
    return api.create_vm(spec).map([](const Json&) {}).map_error([&](const Error& error) {
      return Error{error.code, spec.name + ": " + error.message};
    });
  };
  for (const Step* step : steps) watch.add_new(*step, {});
  return crew.run("creating", steps.size(), create_one)
      .and_then([&] { return await_protection(crew, steps); })
      .and_then([&] { return all_serve(watch); });
}

// A declaration's first VM shows that its program serves, before there are thousands.
Result<> create_all(Crew& crew, const Plan& plan, Watch& watch) {
  std::vector<const Step*> first;
  std::vector<const Step*> rest;
  for (const Step* step : plan.those(&Step::creates))
    (first.empty() || first.back()->declared != step->declared ? first : rest).push_back(step);
  return create(crew, first, watch).and_then([&] { return create(crew, rest, watch); });
}

// A repeated command must not call a fleet well that the first one left down.
Result<> check_all(const Plan& plan, Watch& watch) {
  std::vector<std::string> stopped;
  for (const Step* step : plan.those(std::not_fn(&Step::deletes))) {
    if (!step->creates() && step->now.at("state") == "stopped") stopped.push_back(step->name);
    if (!watch.has(*step)) watch.add_old(*step);
  }
  if (!stopped.empty())
    fmt::print(stderr, "keel: stopped by an operator, and so not checked: {}\n", some_of(stopped));
  return all_serve(watch).map([&] {
    if (const auto untried = watch.untried(); !untried.empty())
      fmt::print(stderr, "keel: no request has tried the new program of {}\n", some_of(untried));
  });
}

// It asks this of every service, since an earlier command may have started one and left no trace of that.
Result<> may_prune(Crew& crew, const Plan& plan, const Watch& watch) {
  if (plan.those(&Step::deletes).empty()) return {};
  if (const Step* stopped = watch.stopped_service()) {
    return fail(
        Errc::unknown,
        "nothing was deleted, because {} is stopped, and so has not shown that it serves. Start it, or "
        "add --watch 0 to delete regardless",
        stopped->name);
  }
  std::set<const Declaration*> groups;
  auto quiet = watch.unproven();
  std::erase_if(quiet, [&](const Step* step) { return !groups.insert(step->declared).second; });
  return crew.run("probing", quiet.size(), [&](ApiClient& api, size_t index) {
    const Step& step = *quiet[index];
    Result<> probed = probe_release(api, step.name, watch.judged_release(step).value_or(0));
    if (probed || probed.error().code == Errc::unavailable) return probed;
    return Result<>(
        fail(Errc::unknown,
             "nothing was deleted, because nothing has shown that the program of {} serves ({}). Send it a "
             "request, give it a health path, or add --watch 0 to delete regardless",
             step.name, printable(probed.error().message)));
  });
}

Result<> prune(Crew& crew, const Plan& plan, Watch& watch) {
  const auto steps = plan.those(&Step::deletes);
  if (steps.empty()) return {};
  const auto delete_one = [&](ApiClient& api, size_t index) -> Result<> {
    const std::string target = vm_target(steps[index]->name);
    const Result<Json> deleted =
        api.get(target).and_then([&](const Json& vm) { return check_swaps_are_made(api, vm); }).and_then([&] {
          return api.json("DELETE", target + "?id=" + steps[index]->id());
        });
    return deleted || deleted.error().code == Errc::not_found ? Result<>() : pass_on(deleted);
  };
  // Removing a large rollout's marks takes a while, and so does this.
  return all_serve(watch)
      .and_then([&] { return crew.run("deleting", steps.size(), delete_one); })
      .and_then([&] { return all_serve(watch); });
}

Result<> carry_out(const Cli& cli, Crew& crew, const Plan& plan, const Options& options) {
  if (const auto stuck = plan.those([](const Step& step) { return !step.obstacle.empty(); }); !stuck.empty())
    return fail(Errc::conflict, "nothing was changed, because {} cannot be as declared: {}", stuck[0]->name,
                stuck[0]->obstacle);
  if (options.only_plan) return {};
  Watch watch(crew, options.rollout.watch_s);
  const auto create_and_check = [&] {
    return create_all(crew, plan, watch).and_then([&] { return check_all(plan, watch); }).and_then([&] {
      return may_prune(crew, plan, watch);
    });
  };
  return (options.no_way_back ? Result<>() : check_way_back(plan))
      .and_then([&] { return options.yes ? Result<>() : get_consent(cli, plan); })
      .and_then([&] { return relabel(crew, plan); })
      .and_then([&] { return set_concurrency(crew, plan); })
      .and_then([&] { return grow_idle(crew, plan); })
      .and_then([&] { return roll_out(crew, plan, options.rollout, watch, create_and_check); })
      .and_then([&] { return prune(crew, plan, watch); });
}

Result<> apply(const Cli& cli, ApiClient& api, const Options& options) {
  const Result<std::vector<Declaration>> declarations = read_declarations(options.file);
  if (!declarations) return pass_on(declarations);
  Crew crew(cli, api);
  const Result<Plan> plan = make_plan(crew, *declarations, options.prune);
  if (!plan) return pass_on(plan);
  if (!cli.json()) cli.print({}, plan->text());
  const Result<> done = carry_out(cli, crew, *plan, options);
  if (!done && done.error().code != Errc::conflict) {
    // Whatever this call did, earlier ones may have changed something.
    return fail(done.error().code == Errc::unavailable ? Errc::unknown : done.error().code,
                "{}\nThe same command goes on from here", done.error().message);
  }
  return done.map([&] {
    cli.print(plan->json(), options.only_plan || plan->json().at("changes").empty() ? "" : "Done\n");
  });
}

}  // namespace

void add_apply_command(Cli& cli) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *cli.api_command(cli.root(), "apply", "Make the cluster's VMs as a file declares them",
                                       [&cli, options](ApiClient& api) { return apply(cli, api, *options); });
  const auto a_wait = CLI::Range(0.0, 3600.0).description("");
  command.add_option("FILE", options->file, "The VMs, in TOML")->required();
  command.add_flag("--plan", options->only_plan, "Only show what would change");
  command.add_flag("--yes", options->yes, "Do not ask before restarting or deleting VMs");
  command.add_option("--prune", options->prune, "Delete the VMs that match and are not in the file")
      ->type_name("SELECTOR");
  command.add_option("--batch", options->rollout.batch,
                     "How many VMs to restart between watches (default: a tenth)");
  command
      .add_option("--watch", options->rollout.watch_s, "How long to watch each batch for crashes and errors")
      ->type_name("SECONDS")
      ->check(a_wait)
      ->capture_default_str();
  command
      .add_option("--finish-within", options->rollout.finish_within_s,
                  "Abandon the requests that an old program has not answered by then")
      ->type_name("SECONDS")
      ->check(a_wait);
  command.add_flag("--no-way-back", options->no_way_back,
                   "Restart VMs even if the cluster does not keep their present release");
}

}  // namespace keel::cli
