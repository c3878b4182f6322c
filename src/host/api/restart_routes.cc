// Replacing a VM's program.
#include <numeric>
#include <random>
#include <set>

#include "base/codec.h"
#include "base/hash.h"
#include "client/client.h"
#include "files/copy.h"
#include "files/parcel.h"
#include "host/api/forward.h"
#include "host/api/levels.h"
#include "host/api/network_change.h"
#include "host/api/program_json.h"
#include "host/api/question.h"
#include "host/api/release_terms.h"
#include "host/api/root_program.h"
#include "host/api/routes.h"
#include "host/api/views.h"
#include "host/https_services.h"
#include "protocol/limits.h"
#include "protocol/program/declarations.h"
#include "protocol/releases/past_restarts.h"
#include "protocol/wire/reasons.h"
#include "vm/loaded_arguments.h"

namespace keel::host {
namespace {

Result<Arguments> arguments_in(const Bytes& pages, uint32_t memory_pages) {
  std::string stack(kArgumentPages * kPageSize, '\0');
  std::string_view rest = pages.view();
  while (const auto patch = take_patch(rest))
    apply_patch(*patch, &stack.at((patch->header.page + kArgumentPages - memory_pages) * kPageSize));
  if (const auto found = find_arguments(stack, uint64_t{memory_pages} * kPageSize)) {
    if (const auto last_first = split_arguments(*found))
      return Arguments(last_first->rbegin(), last_first->rend());
  }
  return fail(
      Errc::conflict,
      "the VM did not record its arguments, and its guest has changed them in its memory: give them again");
}

// On the holder.
void find_old_arguments(const Services& services, const VmRecord& record, const Callback<Arguments>& done) {
  const Result<std::optional<Program>> program = services.node.program(record.id);
  if (!program) return done(pass_on(program));
  if (*program) return done((*program)->arguments);
  const uint32_t memory_pages = services.node.guest_sizes(record.id).value_or(record.sizes).memory_pages;
  std::vector<uint32_t> pages(kArgumentPages);
  std::iota(pages.begin(), pages.end(), memory_pages - kArgumentPages);
  services.store.read_pages(record.id, Space::memory, std::move(pages), [=](const Result<Bytes>& read) {
    done(read.and_then([=](const Bytes& found) { return arguments_in(found, memory_pages); }));
  });
}

// A repeat is the same request, so arguments that are merely kept are no part of this.
uint64_t hash_of(const Exchange& exchange, const Program& program, const std::string& digest) {
  const auto given = [&](std::string_view name) { return exchange.parameter(name); };
  const uint64_t id =
      hash64(encode(std::vector{given("request"),
                                given("args"),
                                given("argv"),
                                given("env"),
                                given("http"),
                                given("outlets"),
                                given("secrets"),
                                given("restart"),
                                given("root"),
                                given("health"),
                                {has_files(program.environment) ? digest + program.name : digest}}));
  // Without these it is the id that 0.4.0 stored for the same request.
  const std::vector declarations{given("kind"), given("run"), given("reconciles")};
  return declarations == decltype(declarations)(3) ? id : hash64(encode(declarations), id);
}

// An archive's own digest differs with its files' times.
std::string digest_of(const NewProgram& with) {
  return with.files ? root_json(with.program.environment).get<std::string>() : with.program.sha256;
}

// With the settings that 0.5.0 left out.
uint64_t full_hash_of(const Exchange& exchange, const NewProgram& with) {
  uint64_t id =
      hash64(encode(std::vector{exchange.parameter("whole_root"), exchange.parameter("own_grace_ms")}),
             hash_of(exchange, with.program, digest_of(with)));
  if (exchange.parameter("listen") || exchange.parameter("connect"))
    id = hash64(encode(std::vector{exchange.parameter("listen"), exchange.parameter("connect")}), id);
  // Without this it is the id that a host of 0.6.0 gives the same request.
  const std::optional<std::string> safe_to_end = exchange.parameter("safe_to_end");
  return safe_to_end ? hash64(encode(*safe_to_end), id) : id;
}

// A repeat of a restart that was made below level 8 must have the id that it had then.
Result<uint64_t> id_of(const Node& node, const Exchange& exchange, VmId vm, const RestartRequest& request) {
  const std::string name = *exchange.parameter("request");
  const Program& program = request.with.program;
  const uint64_t older =
      request.back ? hash64(name, *request.back) : hash_of(exchange, program, program.sha256);
  if (node.knows_restart(vm, older)) return older;
  const uint64_t id = past_restarts::id_of(name, request.back ? older : full_hash_of(exchange, request.with));
  const bool may_have_other_times =
      request.with.files && !program.sha256.empty() && !name.starts_with(files::kDrawnRequest);
  if (!may_have_other_times || node.knows_restart(vm, id)) return id;

  const Result<UnnamedRestarts> unnamed = node.unnamed_restarts(vm);
  if (!unnamed) return pass_on(unnamed);
  for (const UnnamedRestarts::Archive& archive : unnamed->archives) {
    const uint64_t first = hash_of(exchange, program, archive.sha256);
    if (!node.knows_restart(vm, first)) continue;
    if (files::root_of(archive.release) == digest_of(request.with)) return first;
    return fail(Errc::conflict, "an earlier restart with this `request` had other files");
  }
  // A run that has a name starts only once, whichever restarts bring it.
  if (unnamed->has_others && !request.old_restarts_settled && !declared::run(program.environment)) {
    return fail(Errc::conflict, reason::kOldRestarts,
                "the VM may have had this restart below level 8, when it kept no names, and would make it "
                "again. If you will repeat no restart of that time, add `old_restarts_settled=true`");
  }
  return id;
}

Result<FileChoices> read_file_choices(const Exchange& exchange) {
  const auto is_path = [](const Json& value) {
    const auto* path = value.get_ptr<const std::string*>();
    return path != nullptr && path->starts_with('/') &&
           path->find_first_of(std::string_view("\n\0", 2)) == std::string::npos;
  };
  FileChoices choices;
  for (const auto& [name, paths] : {std::pair("keep", &choices.keep), {"overwrite", &choices.overwrite}}) {
    const Json given = parse_json(exchange.parameter(name).value_or("[]")).value_or(Json());
    if (!given.is_array() || !std::ranges::all_of(given, is_path))
      return fail(Errc::invalid, "{} must be a JSON list of paths that begin with /, each on one line", name);
    given.get_to(*paths);
  }
  for (const std::string& path : choices.keep) {
    if (choices.overwrites(path)) return fail(Errc::invalid, "{} cannot be both kept and overwritten", path);
  }
  if (choices.text().size() > FileChoices::kMostBytes)
    return fail(Errc::too_large, "the paths to keep and overwrite have more than {} bytes",
                FileChoices::kMostBytes);
  return choices;
}

// The parts of a request that do not depend on its program. `with` has only its times.
Result<RestartRequest> read_manner(const Exchange& exchange) {
  RestartRequest request;
  for (const auto& [name, wait, fallback] :
       {std::tuple("finish_within_ms", &request.finish_within, kDefaultFinishWithin),
        {"grace_ms", &request.grace, kDefaultGrace},
        {"up_after_ms", &request.with.up_after, kDefaultUpAfter},
        {"start_within_ms", &request.with.start_within, kDefaultStartWithin}}) {
    const Result<Duration> given = read_wait(exchange, name, fallback);
    if (!given) return pass_on(given);
    *wait = *given;
  }
  for (const auto& [name, flag] : {std::pair("spare_requests", &request.spares_requests),
                                   {"once", &request.once},
                                   {"probe", &request.probes},
                                   {"kill", &request.kills},
                                   {"old_restarts_settled", &request.old_restarts_settled}}) {
    const Result<bool> given = exchange.flag(name);
    if (!given) return pass_on(given);
    *flag = *given;
  }
  if (exchange.parameter("rollout")) {
    const Result<uint64_t> revision = exchange.number("rollout");
    if (!revision) return pass_on(revision);
    request.rollout = *revision;
  }
  request.spares_swaps = !exchange.parameter("finish_within_ms");
  Result<FileChoices> choices = read_file_choices(exchange);
  if (!choices) return pass_on(choices);
  request.file_choices = std::move(*choices);
  if (!exchange.parameter("back")) {
    if (request.probes || !request.file_choices.empty())
      return fail(Errc::invalid, "probe, keep and overwrite need back");
    return request;
  }
  const auto is_about_program = [](const auto& parameter) {
    return !std::set<std::string>{
        "back",  "request", "finish_within_ms", "grace_ms", "spare_requests", "once",
        "probe", "kill",    "rollout",          "keep",     "overwrite"}
                .contains(parameter.first);
  };
  if (!exchange.request().body.empty() || std::ranges::any_of(exchange.request().query, is_about_program))
    return fail(Errc::invalid, "back starts a release as it was, so it takes no program and no settings");
  return exchange.number("back").map([&](uint64_t release) {
    request.back = release;
    return request;
  });
}

// Requests, swaps before SIGTERM and swaps before a kill each have `finish_within`. A rehearsal, a start and
// the old release's start can each take their time. Any longer, and the caller repeats.
Duration longest_time(const RestartRequest& request) {
  return 3 * request.finish_within + request.grace +
         3 * std::max(request.with.up_after, request.with.start_within);
}

void send(const Services& services, const Exchange& exchange, const VmRecord& record, RestartRequest request,
          const std::vector<std::string>& tightened = {}) {
  const Result<uint64_t> id = id_of(services.node, exchange, record.id, request);
  if (!id) return exchange.refuse(id.error());
  request.id = *id;
  if (const auto old = services.node.program(record.id); old && *old && !exchange.parameter("grace_ms")) {
    if (const auto grace = declared::grace((*old)->environment)) request.grace = *grace;
  }
  if (const Result<> wanted = exchange.still_wanted(); !wanted) return exchange.refuse(wanted.error());
  request.hostnames = terms_to_keep(services, record.id);
  const auto reply = exchange.then([&services, exchange, record, tightened] {
    // The restart may have changed its rules.
    const VmRecord* known = services.node.known_record(record.name);
    VmRecord now = record;
    if (known != nullptr && known->id == record.id) now.goal.network = known->goal.network;
    Json answer = record_json(now);
    if (!tightened.empty()) answer["tightened_hostnames"] = tightened;
    exchange.reply(answer);
  });
  services.node.restart(record.id, request, while_holding<void>(services, reply, longest_time(request)));
}

void go_back(const Services& services, const Exchange& exchange, const VmRecord& record,
             RestartRequest request) {
  const Result<Releases> releases = services.node.releases(record.id);
  if (!releases) return exchange.refuse(releases.error());
  if (const Release* release = releases->find(*request.back)) {
    if (!request.file_choices.empty() && !release->program.has_root())
      return exchange.refuse(
          fail(Errc::invalid, "the VM was created without a root, so it has no file to keep or overwrite"));
    if (const Result<> known =
            check_outlets(release->program.environment, services.config, services.https.names());
        !known)
      return exchange.refuse(known.error());
    // A rollout sees to the hostnames itself, and a late repeat must change nothing.
    const Result<uint64_t> id = id_of(services.node, exchange, record.id, request);
    if (id && !services.node.knows_restart(record.id, *id) && !request.probes && !request.rollout) {
      const auto go_on = [=, &services](const std::vector<std::string>& tightened) {
        send(services, exchange, record, request, tightened);
      };
      return tighten_for(services, record.id, release->hostnames, exchange.then(go_on));
    }
  }
  send(services, exchange, record, request);
}

// What the request's parameters are to change.
Environment environment_before(const Exchange& exchange, const Environment& old,
                               const network::Rules& rules) {
  return exchange.parameter("kind") ? with_listening(old, !rules.listen.empty()) : old;
}

void check_and_send(const Services& services, const Exchange& exchange, const VmRecord& record,
                    const RestartRequest& request, const NetworkChange& network) {
  const Environment& environment = request.with.program.environment;
  check_outlets_level(services, environment, exchange.then([=, &services] {
    const auto checked = exchange.then([=, &services] { send(services, exchange, record, request); });
    if (!request.rules) return checked(Result<>());
    check_release_rules_level(services, exchange.then([=, &services] {
      check_network(services, network, record.goal.network, request.with.program.environment, checked);
    }));
  }));
}

void restart_here(const Services& services, const Exchange& exchange, const VmRecord& record,
                  RestartRequest request, Arguments arguments) {
  const Result<std::optional<Program>> old = services.node.program(record.id);
  if (!old) return exchange.refuse(old.error());
  request.old_environment = old->value_or(Program{}).environment;
  const Result<NetworkChange> network = NetworkChange::read(exchange);
  if (!network) return exchange.refuse(network.error());
  const Result<network::Rules> rules = network->applied_to(record.goal.network);
  if (!rules) return exchange.refuse(rules.error());
  if (network->listen || network->connect) request.rules = *rules;
  const Environment before = environment_before(exchange, request.old_environment, *rules);
  const RootHistory history = root_history(services, record.id);
  const bool brings_root = has_files(request.old_environment) && !exchange.request().body.empty();
  run_soon(brings_root ? services.roots : services.worker, [&services, exchange, record, request, history,
                                                            before, network = *network,
                                                            arguments = std::move(arguments)]() mutable {
    Result<NewProgram> with = read_program(exchange, services.https.names(), arguments,
                                           record.sizes.memory_pages, before, {}, history);
    if (!with) return exchange.refuse(with.error());
    if (const Result<> known =
            check_outlets(with->program.environment, services.config, services.https.names());
        !known)
      return exchange.refuse(known.error());
    request.with = std::move(*with);
    services.on_core([=, &services] { check_and_send(services, exchange, record, request, network); });
  });
}

void restart(const Services& services, const Exchange& original) {
  const auto given = read_arguments(original);
  if (!given) return original.refuse(given.error());
  const Result<RestartRequest> manner = read_manner(original);
  if (!manner) return original.refuse(manner.error());
  // This host may itself repeat the request, to follow the VM.
  std::random_device random;
  original.request().query.try_emplace(
      "request", fmt::format("{}{:08x}{:08x}", files::kDrawnRequest, random(), random()));

  const auto serve = [&services, given = *given, manner = *manner](const Exchange& exchange) {
    const auto with_record = [&services, exchange, given, manner](const VmRecord& record) {
      RestartRequest request = manner;
      request.sizes = record.sizes;
      request.keeps_arguments = !given;
      if (request.back) return go_back(services, exchange, record, request);
      const auto with_arguments = [&services, exchange, record, request](Arguments arguments) {
        restart_here(services, exchange, record, request, std::move(arguments));
      };
      given ? with_arguments(*given) : find_old_arguments(services, record, exchange.then(with_arguments));
    };
    find_record(services, exchange.names().vm, exchange.then(with_record));
  };
  on_holder(services, original, serve, longest_time(*manner));
}

void declare(const Services& services, const Exchange& original) {
  on_holder(services, original, [&services](const Exchange& exchange) {
    find_record(services, exchange.names().vm, exchange.then([&services, exchange](const VmRecord& record) {
      const Result<std::optional<Program>> program = services.node.program(record.id);
      if (!program) return exchange.refuse(program.error());
      const Environment old = program->value_or(Program{}).environment;
      const Result<Environment> wanted = exchange.still_wanted().and_then(
          [&] { return redeclare(exchange, environment_before(exchange, old, record.goal.network)); });
      if (!wanted) return exchange.refuse(wanted.error());
      const auto reply = exchange.then([exchange, record] { exchange.reply(record_json(record)); });
      services.node.declare(record.id, old, *wanted, while_holding<void>(services, reply));
    }));
  });
}

}  // namespace

void add_restart_routes(Router& router, const Services& services) {
  router.add({"POST",
              "/v1/vms/{vm}/declare",
              on_core(services, declare),
              {"kind", "run", "reconciles", "own_grace_ms", "safe_to_end"}});
  router.add({.method = "POST",
              .pattern = "/v1/vms/{vm}/restart",
              .handler = on_core(services, restart),
              .parameters = {"args",     "argv",         "env",
                             "http",     "outlets",      "restart",
                             "program",  "request",      "finish_within_ms",
                             "grace_ms", "up_after_ms",  "start_within_ms",
                             "back",     "secrets",      "spare_requests",
                             "health",   "root",         "whole_root",
                             "once",     "probe",        "kill",
                             "kind",     "run",          "reconciles",
                             "rollout",  "own_grace_ms", "safe_to_end",
                             "keep",     "overwrite",    "old_restarts_settled",
                             "listen",   "connect"},
              .max_body = limits::kRootChanges});
}

}  // namespace keel::host
