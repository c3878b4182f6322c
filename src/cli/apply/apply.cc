// keel apply
#include <poll.h>
#include <unistd.h>

#include <iostream>

#include "cli/apply/abort.h"
#include "cli/apply/hostnames.h"
#include "cli/apply/idle.h"
#include "cli/apply/jobs.h"
#include "cli/apply/prune.h"
#include "cli/apply/rollout.h"
#include "cli/apply/room.h"
#include "cli/apply/serving.h"
#include "cli/apply/vm_json.h"
#include "cli/listeners.h"
#include "cli/selector.h"
#include "cli/text.h"
#include "cli/wait.h"
#include "protocol/program/outlets.h"
#include "protocol/wire/reasons.h"
#include "protocol/wire/version.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;

constexpr double kStartWaitS = 600;

struct Options {
  fs::path file;
  std::string prune;
  bool only_plan = false;
  bool abort = false;
  bool yes = false;
  bool no_way_back = false;
  bool accept_repeats = false;
  RolloutOptions rollout;
};

Result<> check_way_back(const Plan& plan) {
  const auto without = plan.those(
      [](const Step& step) { return !step.replaces.empty() && Mark::describing(step.now).release == 0; });
  if (without.empty()) return {};
  return fail(Errc::conflict,
              "if the new program fails, {} could not go back: the cluster does not keep the release that it "
              "runs now, which is from before an upgrade. To restart it anyway, add --no-way-back",
              without[0]->name);
}

// A host would refuse only at the VM's restart, when others may have had theirs.
Result<> check_level(ApiClient& api, const Plan& plan) {
  const auto rewired = plan.those([](const Step& step) { return !step.rules_with_restart().empty(); });
  if (rewired.empty()) return {};
  return api.get("/v1/status").and_then([&](const Json& status) -> Result<> {
    const Json& level = status.at("versions").at("level");
    if (level.is_null()) return fail(Errc::unavailable, "the cluster's level is not known at present");
    if (level >= kTenthLevel) return {};
    return fail(
        Errc::conflict, reason::kOlderHost,
        "nothing was changed, because the TCP rules of {} can change with its release only after `keel "
        "host raise-level`. Until then, change the rules by one apply, and the release by another",
        rewired[0]->name);
  });
}

Result<> get_consent(const Cli& cli, const std::string& harm) {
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

Result<> get_consent(const Cli& cli, const Plan& plan) {
  const size_t restarts = plan.those([](const Step& step) { return !step.replaces.empty(); }).size();
  const size_t deletions = plan.those(&Step::deletes).size();
  const auto hidden = plan.those([](const Step& step) { return !step.unexposes.empty(); });
  const auto rewired = plan.those([](const Step& step) { return step.may_lose_connections; });
  if (restarts + deletions == 0 && !rewired.empty())
    return get_consent(cli, fmt::format("may reset connections of {}", rewired[0]->name));
  if (restarts + deletions == 0)
    return hidden.empty()
               ? Result<>()
               : get_consent(cli, fmt::format("takes {} from {}", hidden[0]->unexposes[0], hidden[0]->name));
  return get_consent(
      cli, fmt::format("{}restarts {} VMs, which empties their memory, and deletes {}",
                       rewired.empty() ? "" : fmt::format("may reset connections of {}, ", rewired[0]->name),
                       restarts, deletions));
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

Result<> set_sites(Crew& crew, const Plan& plan) {
  const auto steps = plan.those(&Step::sets_site);
  return crew.run("setting sites", steps.size(), [&](ApiClient& api, size_t index) {
    const Step& step = *steps[index];
    return api.prefer_site(step.name, step.declared->spec.prefer_site).map([](const Json&) {});
  });
}

Result<> set_networks(Crew& crew, const Plan& plan) {
  const auto steps = plan.those([](const Step& step) { return !step.network.empty(); });
  return crew.run("setting networks", steps.size(),
                  [&](ApiClient& api, size_t index) { return set_network(api, *steps[index]); });
}

// For those that a rollout will not restart.
Result<> grow_and_declare(Crew& crew, const Plan& plan) {
  const auto steps =
      plan.those([](const Step& step) { return (step.grows || step.declares) && step.replaces.empty(); });
  return crew.run("changing", steps.size(), [&](ApiClient& api, size_t index) {
    return grow(api, *steps[index]).and_then([&] { return declare(api, *steps[index]); });
  });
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

Result<> create(Crew& crew, const std::vector<const Step*>& steps) {
  if (steps.empty()) return {};
  const auto create_one = [&](ApiClient& api, size_t index) {
    const Declaration& declared = *steps[index]->declared;
    VmSpec spec = declared.spec;
    spec.name = steps[index]->name;
    if (declared.root) spec.program = declared.root->tar().view();
    return api.create_vm(spec).map([](const Json&) {}).map_error([&](const Error& error) {
      return Error{error.code, spec.name + ": " + error.message, error.reason};
    });
  };
  return crew.run("creating", steps.size(), create_one).and_then([&] {
    return await_protection(crew, steps);
  });
}

// The new VMs that a release of the rollout may call, and which must therefore come first.
Result<std::vector<const Step*>> find_callees(ApiClient& api, const Plan& plan) {
  std::set<std::string> outlets;
  for (const Step* step : plan.those([](const Step& each) { return !each.replaces.empty(); }))
    std::ranges::copy(split_outlets(step->declared->spec.outlets.value_or("")),
                      std::inserter(outlets, outlets.end()));
  if (outlets.empty() || plan.those(&Step::creates).empty()) return {};
  return api.get("/v1/status").map([&](const Json& status) {
    const Json callees = status.at("outlets").value("callees", Json::object());
    return plan.those([&](const Step& step) {
      const auto leads_there = [&](const std::string& outlet) {
        return callees.value(outlet, "") == step.name;
      };
      return step.creates() && std::ranges::any_of(outlets, leads_there);
    });
  });
}

// A declaration's first VM shows that its program serves, before there are thousands.
// `made` exist already. They are judged only now, since they may call a new release in turn.
Result<> create_all(Crew& crew, const Plan& plan, const std::vector<const Step*>& made, Watch& watch) {
  const auto create_and_judge = [&](std::vector<const Step*> steps) -> Result<> {
    if (steps.empty()) return {};
    for (const Step* step : steps) watch.add_new(*step, {});
    std::erase_if(steps, [&](const Step* step) { return std::ranges::count(made, step) > 0; });
    return create(crew, steps).and_then([&] { return all_serve(watch); });
  };
  std::vector<const Step*> first;
  std::vector<const Step*> rest;
  for (const Step* step : plan.those(&Step::creates))
    (first.empty() || first.back()->declared != step->declared ? first : rest).push_back(step);
  return create_and_judge(first).and_then([&] { return create_and_judge(rest); });
}

// A repeated command must not call a fleet well that the first one left down.
Result<> check_all(const Plan& plan, Watch& watch) {
  std::vector<std::string> stopped;
  for (const Step* step : plan.those(std::not_fn(&Step::deletes))) {
    if (!step->creates() && !is_to_run(step->now)) stopped.push_back(step->name);
    if (!watch.has(*step)) watch.add_old(*step);
  }
  if (!stopped.empty())
    fmt::print(stderr, "keel: stopped by an operator, and so neither started nor checked: {}\n",
               some_of(stopped));
  return all_serve(watch);
}

// A release that fails only one request looks like a good one until that comes, so the command says what it
// saw.
Json tell_of_untried(const Watch& watch) {
  Json told = Json::object();
  if (const auto names = watch.untried(false); !names.empty()) {
    fmt::print(stderr, "keel: no request and no health path has tried the release on {}\n", some_of(names));
    told["untried"] = names;
  }
  if (const auto names = watch.untried(true); !names.empty()) {
    fmt::print(stderr, "keel: only its health path has tried the release on {}\n", some_of(names));
    told["tried_by_health_path"] = names;
  }
  return told;
}

// Removing a large rollout's marks takes a while, and so does deleting.
Result<> prune_while_all_serve(Crew& crew, const Plan& plan, const Pruning& how, Watch& watch) {
  if (plan.those(&Step::deletes).empty()) return {};
  return all_serve(watch).and_then([&] { return prune(crew, plan, how); }).and_then([&] {
    return all_serve(watch);
  });
}

Names names_in(const std::vector<Declaration>& declarations) {
  Names names;
  for (const Declaration& declared : declarations) names.insert(declared.names.begin(), declared.names.end());
  return names;
}

// The plan would compare the file with releases that may yet go back, and could give another reason first.
// Nor may an earlier command go on changing what the plan has seen.
Result<> make_way(Crew& crew, const std::vector<Declaration>& declarations, bool only_plan) {
  const Names names = names_in(declarations);
  const std::string digest = digest_of_releases(declarations);
  return read_rollouts(crew).and_then([&](const std::vector<RolloutRecord>& all) -> Result<> {
    for (const RolloutRecord& other : all) {
      if (other.overlaps(names) && other.state != RolloutRecord::State::committed && other.digest != digest)
        return in_other_rollout(other.vms);
    }
    for (const RolloutRecord& other : all) {
      if (only_plan || !other.concerns(names)) continue;
      // One that is not committed and has these VMs is the file's own, which this command goes on from.
      Result<> made = other.state == RolloutRecord::State::committed ? Claim(crew, other).close()
                      : other.overlaps(names)                        ? Result<>()
                                                                     : take_from_others(crew, names);
      if (!made) return made;
    }
    return {};
  });
}

// The record that the plan's rollout needs, or goes on from. Nothing if it needs none.
Result<std::optional<RolloutRecord>> find_record(Crew& crew, const Plan& plan) {
  const Result<std::vector<RolloutRecord>> all = read_rollouts(crew);
  if (!all) return pass_on(all);
  Names touched;
  for (const Step& step : plan.steps) touched.insert(step.name);
  RolloutRecord record{.digest = digest_of_releases(*plan.declarations)};
  Names marks_are_void;
  for (const RolloutRecord& other : *all) {
    if (!other.overlaps(touched)) continue;
    if (other.state == RolloutRecord::State::committed) {
      marks_are_void.insert(other.vms.begin(), other.vms.end());
    } else if (other.digest == record.digest) {
      record = other;
    } else {
      return in_other_rollout(other.vms);
    }
  }
  if (record.state == RolloutRecord::State::aborting) return record;
  // The digest does not tell secrets apart, and marks may have no record: 0.4.0 wrote none, and a rebuild of
  // the lease store keeps none.
  Names on_other_release;
  for (const Step& step : plan.steps) {
    if (step.is_rolled_out()) record.vms.insert(step.name);
    add_to(record.tightenings, step.tightens);
    const std::optional<Mark> mark = marks_are_void.contains(step.name) ? std::nullopt : step.mark();
    if (mark && mark->would_be_lost_by_restart_of(step.now) &&
        (!step.replaces.empty() || !step.obstacle.empty()))
      on_other_release.insert(step.name);
  }
  if (!on_other_release.empty()) return in_other_rollout(on_other_release);
  return record.vms.empty() ? std::nullopt : std::optional(record);
}

Result<> check_plan(const Cli& cli, Crew& crew, const Plan& plan, const Options& options) {
  if (const auto stuck = plan.those([](const Step& step) { return !step.obstacle.empty(); }); !stuck.empty())
    return fail(Errc::conflict, "nothing was changed, because {} cannot be as declared: {}", stuck[0]->name,
                stuck[0]->obstacle);
  if (Result<> safe = check_payers_can_be_ended(plan); !safe && !options.rollout.finish_within_s) return safe;
  if (Result<> known = check_level(crew.api(), plan); !known) return known;
  if (Result<> fits = check_room(crew, plan); !fits) return fits;
  if (Result<> free = check_hostnames(crew.api(), plan, options.accept_repeats); !free || options.only_plan)
    return free;
  return (options.rollout.kill ? Result<>() : check_jobs_have_ended(plan))
      .and_then([&] { return options.no_way_back ? Result<>() : check_way_back(plan); })
      .and_then([&] { return options.yes ? Result<>() : get_consent(cli, plan); });
}

// The file's own rollout had failed, and its command did not get to the end of going back.
Result<> go_on_aborting(const Cli& cli, Crew& crew, const Plan& plan, const Options& options,
                        const RolloutRecord& record) {
  if (options.only_plan)
    return fail(Errc::conflict, reason::kOtherRollout,
                "this file's rollout is going back, and has not finished");
  return (options.yes ? Result<>() : get_consent(cli, "goes on taking back the file's rollout"))
      .and_then([&] { return claim_to_abort(crew, {record}); })
      .and_then([&](Claim claim) -> Result<> {
        return tl::unexpected(take_back(crew, claim, options.rollout.way_back(*plan.declarations)));
      });
}

// Even a command that restarts nothing has a record, by which a later one can fence it. Such a record is
// committed from the start, so it is in nobody's way.
RolloutRecord with_others(std::optional<RolloutRecord> rollout, const Plan& plan) {
  RolloutRecord record = std::move(rollout).value_or(RolloutRecord{.state = RolloutRecord::State::committed});
  for (const Step& step : plan.steps) {
    if (!record.vms.contains(step.name)) record.others.insert(step.name);
  }
  return record;
}

uint64_t highest_fence(const Plan& plan) {
  uint64_t fence = 0;
  for (const Step* step : plan.those(std::not_fn(&Step::creates)))
    fence = std::max(fence, fence_of(step->now));
  return fence;
}

// Gives what the result has besides the plan.
Result<Json> carry_out(const Cli& cli, Crew& crew, const Plan& plan, const Options& options,
                       Claim* announced) {
  const Result<std::optional<RolloutRecord>> found = find_record(crew, plan);
  if (!found) return pass_on(found);
  const std::optional<RolloutRecord>& record = *found;
  if (record && record->state == RolloutRecord::State::aborting)
    return pass_on(go_on_aborting(cli, crew, plan, options, *record));
  const Result<> allowed = check_plan(cli, crew, plan, options);
  if (!allowed || options.only_plan) return allowed.map([] { return Json::object(); });

  const Result<std::vector<const Step*>> callees = find_callees(crew.api(), plan);
  if (!callees) return pass_on(callees);

  Watch watch(crew, options.rollout.watch_s);
  const auto create_and_check = [&] {
    return create_all(crew, plan, *callees, watch)
        .and_then([&] { return check_all(plan, watch); })
        .and_then([&] { return may_prune(crew, plan, watch); });
  };
  Claim claim(crew, with_others(record, plan));
  const bool claims = record || !plan.json().at("changes").empty();
  if (const Result<> taken = claims ? claim.take(highest_fence(plan), announced) : Result<>(); !taken)
    return pass_on(taken);
  Result<> done =
      relabel(crew, plan)
          .and_then([&] { return set_concurrency(crew, plan); })
          .and_then([&] { return set_sites(crew, plan); })
          .and_then([&] { return set_networks(crew, plan); })
          .and_then([&] { return grow_and_declare(crew, plan); })
          .and_then([&] { return create(crew, *callees); })
          .and_then([&] {
            if (!record) return create_and_check();
            return roll_out(crew, claim, plan, options.rollout, watch, create_and_check);
          })
          .and_then([&] { return check_all_have_run(crew, plan); })
          .and_then([&] { return change_hostnames(crew.api(), plan, options.accept_repeats); })
          .and_then([&] {
            return prune_while_all_serve(crew, plan, {options.prune, options.rollout.kill}, watch);
          });
  if (claims && !claim.may_have_marks()) {
    if (Result<> erased = claim.erase(); done) done = std::move(erased);
  }
  return done.map([&] { return tell_of_untried(watch); });
}

// Whatever the last call did, earlier ones may have changed something.
Error midway(Error error) {
  if (interrupted() && error.code == Errc::unknown)
    error.message =
        "interrupted. VMs that are being restarted or created will finish that, and no others begin";
  if (error.code == Errc::unavailable || error.is(reason::kOvertaken)) error.code = Errc::unknown;
  if (error.code != Errc::conflict && error.code != Errc::io && !error.is(reason::kOvertaken))
    error.message += "\nThe same command goes on from here";
  return error;
}

// The VMs that the command may create, change or prune.
Result<Names> find_scope(Crew& crew, const std::vector<Declaration>& declarations, const std::string& prune) {
  Names names = names_in(declarations);
  if (prune.empty()) return names;
  return select_vms(crew.api(), prune).map([&](const Json& listing) {
    for (const Json& vm : listing.at("vms")) names.insert(vm.value("name", ""));
    return names;
  });
}

// One that is unfinished is met when the record is claimed.
Result<> check_no_rollout_since(Crew& crew, const Plan& plan) {
  const Result<Json> listing = select_vms(crew.api(), "name=*");
  if (!listing) return pass_on(listing);
  std::map<std::string, uint64_t> fences;
  for (const Json& vm : listing->at("vms")) fences[vm.value("name", "")] = fence_of(vm);
  return read_rollouts(crew).and_then([&](const std::vector<RolloutRecord>& all) -> Result<> {
    for (const RolloutRecord& record : all) {
      for (const std::string& vm : record.vms) fences.erase(vm);
    }
    for (const Step* step : plan.those(std::not_fn(&Step::creates))) {
      if (fences[step->name] > fence_of(step->now)) return overtaken();
    }
    return {};
  });
}

Result<> apply(const Cli& cli, ApiClient& api, const Options& options) {
  if (options.file.empty()) return fail(Errc::invalid, "give a file, or --abort");
  Result<std::vector<Declaration>> declarations = read_declarations(options.file);
  if (!declarations) return pass_on(declarations);
  Crew crew(cli, api);
  std::vector<VmSpec*> specs;
  for (Declaration& declared : *declarations) {
    declared.spec.declarations.grace.emplace(declared.grace);
    specs.push_back(&declared.spec);
  }
  if (Result<> known = declare_listeners(api, specs); !known) return known;
  const Result<Names> scope = make_way(crew, *declarations, options.only_plan).and_then([&] {
    return find_scope(crew, *declarations, options.prune);
  });
  if (!scope) return pass_on(scope);
  // The plan can grow old, above all at the question, and a later command must find this one even then. But
  // one that changes nothing writes nothing.
  std::optional<Claim> intent;
  const auto announce = [&] {
    if (options.only_plan) return Result<>();
    return intent.emplace(crew, RolloutRecord{.state = RolloutRecord::State::committed, .others = *scope})
        .announce();
  };
  const auto follow = [&](const Plan& plan) {
    if (!cli.json()) cli.print({}, plan.text());
    const bool changes = !plan.json().at("changes").empty();
    const auto check = [&] { return intent ? check_no_rollout_since(crew, plan) : Result<>(); };
    return (changes && !intent ? announce().and_then(check) : Result<>())
        .and_then([&] { return carry_out(cli, crew, plan, options, intent ? &*intent : nullptr); })
        .map_error(midway)
        .map([&](Json result) {
          result.update(plan.json());
          cli.print(result, changes && !options.only_plan ? "Done\n" : "");
        });
  };
  const bool prunes = *scope != names_in(*declarations);
  Result<> done = (prunes ? announce() : Result<>())
                      .and_then([&] { return make_plan(crew, *declarations, options.prune, *scope); })
                      .and_then(follow);
  if (intent) std::ignore = intent->erase();  // If it stays, it is in nobody's way.
  return done;
}

Result<Names> abort_rollout(const Cli& cli, Crew& crew, const Unfinished& rollout, const WayBack& way,
                            bool yes) {
  const std::string harm = fmt::format("takes back the rollout of {}, and restarts those that it has changed",
                                       some_of(rollout.record.vms));
  return (yes ? Result<>() : get_consent(cli, harm)).and_then([&] {
    return claim_to_abort(crew, rollout)
        .and_then([&](Claim claim) {
          return go_back(claim, way).and_then([&](const Names& returned) {
            return check_none_is_left_down(crew, claim.record().vms).map([&] { return returned; });
          });
        })
        .map_error(midway);
  });
}

Result<> abort(const Cli& cli, ApiClient& api, const Options& options) {
  const Result<std::vector<Declaration>> declarations =
      options.file.empty() ? std::vector<Declaration>() : read_declarations(options.file);
  if (!declarations) return pass_on(declarations);
  const Names names = names_in(*declarations);
  if (names.empty() && !options.file.empty()) return fail(Errc::invalid, "the file declares no VM");
  Crew crew(cli, api);
  const Result<std::optional<Unfinished>> found =
      close_committed(crew, names).and_then([&] { return find_unfinished(crew, names); });
  if (!found) return pass_on(found);
  if (!*found) {
    cli.print({{"aborted", false}, {"returned", Json::array()}}, "No rollout is unfinished\n");
    return {};
  }
  WayBack way = options.rollout.way_back(*declarations);
  way.kills_jobs = true;
  return abort_rollout(cli, crew, **found, way, options.yes).map([&](const Names& returned) {
    cli.print({{"aborted", true}, {"returned", returned}},
              fmt::format("The rollout has ended, and {} VMs have gone back\n", returned.size()));
  });
}

}  // namespace

void add_apply_command(Cli& cli) {
  const auto options = std::make_shared<Options>();
  const auto run = [&cli, options](ApiClient& api) {
    return options->abort ? abort(cli, api, *options) : apply(cli, api, *options);
  };
  CLI::App& command =
      *cli.api_command(cli.root(), "apply", "Make the cluster's VMs as a file declares them", run);
  const auto a_wait = CLI::Range(0.0, 3600.0).description("");
  command.add_option("FILE", options->file, "The VMs, in TOML");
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
  command.add_flag("--kill", options->rollout.kill,
                   "End a job that is unfinished, or a stopped program that cannot end by itself");
  add_accept_repeats_flag(command, options->accept_repeats);
  CLI::Option* aborting = command.add_flag(
      "--abort", options->abort, "Take back the unfinished rollout. If there are several, FILE says which");
  for (const char* other : {"--plan", "--prune", "--batch", "--watch", "--no-way-back"})
    aborting->excludes(other);
}

}  // namespace keel::cli
