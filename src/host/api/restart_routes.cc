// Replacing a VM's program.
#include <boost/describe/enum_to_string.hpp>
#include <numeric>
#include <random>
#include <set>

#include "base/codec.h"
#include "base/hash.h"
#include "client/client.h"
#include "files/copy.h"
#include "files/parcel.h"
#include "host/api/forward.h"
#include "host/api/program_json.h"
#include "host/api/question.h"
#include "host/api/root_program.h"
#include "host/api/routes.h"
#include "host/api/views.h"
#include "host/https_services.h"
#include "protocol/devices/past_restarts.h"
#include "protocol/devices/work.h"
#include "protocol/limits.h"
#include "protocol/program/declarations.h"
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
  // Without these it is the id that a host of 0.4.0 gives the same request.
  const std::vector declarations{given("kind"), given("run"), given("reconciles")};
  return declarations == decltype(declarations)(3) ? id : hash64(encode(declarations), id);
}

// An archive's own digest differs with its files' times.
std::string digest_of(const NewProgram& with) {
  return with.files ? root_json(with.program.environment).get<std::string>() : with.program.sha256;
}

// With the settings that 0.5.0 left out.
uint64_t full_hash_of(const Exchange& exchange, const NewProgram& with) {
  const uint64_t id =
      hash64(encode(std::vector{exchange.parameter("whole_root"), exchange.parameter("own_grace_ms")}),
             hash_of(exchange, with.program, digest_of(with)));
  // Without this it is the id that a host of 0.6.0 gives the same request.
  const std::optional<std::string> safe_to_end = exchange.parameter("safe_to_end");
  return safe_to_end ? hash64(encode(*safe_to_end), id) : id;
}

// A repeat may reach a host of 0.5.0, or follow an attempt that did, and must then have the id which that
// gives.
Result<uint64_t> id_of(const Node& node, const Exchange& exchange, VmId vm, const RestartRequest& request) {
  const std::string name = *exchange.parameter("request");
  const Program& program = request.with.program;
  const uint64_t older =
      request.back ? hash64(name, *request.back) : hash_of(exchange, program, program.sha256);
  if (node.knows_restart(vm, older)) return older;
  const uint64_t id =
      node.level() < kEighthLevel
          ? older
          : past_restarts::id_of(name, request.back ? older : full_hash_of(exchange, request.with));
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
  if (unnamed->has_others && work::may_be_job(program) && !declared::run(program.environment)) {
    return fail(
        Errc::conflict, reason::kJobHasRun,
        "the VM may have had this restart below level 8, when it kept no names, and the program may be a job "
        "that would run again. Name its run with `kind=job` and `run`, or declare `kind=worker`");
  }
  return id;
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
                                   {"kill", &request.kills}}) {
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
  if (!exchange.parameter("back"))
    return request.probes ? fail(Errc::invalid, "probe needs back") : Result<RestartRequest>(request);
  const auto is_about_program = [](const auto& parameter) {
    return !std::set<std::string>{"back",     "request",        "finish_within_ms",
                                  "grace_ms", "spare_requests", "once",
                                  "probe",    "kill",           "rollout"}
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

void send(const Services& services, const Exchange& exchange, const VmRecord& record,
          RestartRequest request) {
  const Result<uint64_t> id = id_of(services.node, exchange, record.id, request);
  if (!id) return exchange.refuse(id.error());
  request.id = *id;
  if (const auto old = services.node.program(record.id); old && *old && !exchange.parameter("grace_ms")) {
    if (const auto grace = declared::grace((*old)->environment)) request.grace = *grace;
  }
  if (const Result<> wanted = exchange.still_wanted(); !wanted) return exchange.refuse(wanted.error());
  const auto reply = exchange.then([exchange, record] { exchange.reply(record_json(record)); });
  services.node.restart(record.id, request, while_holding<void>(services, reply, longest_time(request)));
}

// A repeat needs no answer to this question, so the primary decides what a failure means.
void send_with_contents(const Services& services, const Exchange& exchange, const VmRecord& record,
                        RestartRequest request) {
  const Result<Releases> kept = services.node.releases(record.id);
  if (!kept) return exchange.refuse(kept.error());
  const auto may_be_job = [](const std::optional<Release>& old) {
    return old && work::may_be_job(old->program);
  };
  if (!work::may_be_job(request.with.program) && !may_be_job(kept->current) && !may_be_job(kept->previous))
    return send(services, exchange, record, std::move(request));
  ask_about_contents(services, exchange, record, request.with.outline,
                     [=, &services](Result<FileContents> contents) mutable {
                       request.contents = std::move(contents);
                       send(services, exchange, record, std::move(request));
                     });
}

void go_back(const Services& services, const Exchange& exchange, const VmRecord& record,
             RestartRequest request) {
  const Result<Releases> releases = services.node.releases(record.id);
  if (!releases) return exchange.refuse(releases.error());
  if (const Release* release = releases->find(*request.back)) {
    if (const Result<> known =
            check_outlets(release->program.environment, services.config, services.https.names());
        !known)
      return exchange.refuse(known.error());
  }
  send(services, exchange, record, request);
}

void restart_here(const Services& services, const Exchange& exchange, const VmRecord& record,
                  RestartRequest request, Arguments arguments) {
  const Result<std::optional<Program>> old = services.node.program(record.id);
  if (!old) return exchange.refuse(old.error());
  request.old_environment = old->value_or(Program{}).environment;
  const Release previous = services.node.releases(record.id).value().previous.value_or(Release{});
  const bool brings_root = has_files(request.old_environment) && !exchange.request().body.empty();
  run_soon(brings_root ? services.roots : services.worker,
           [&services, exchange, record, request, previous, arguments = std::move(arguments)]() mutable {
             Result<NewProgram> with =
                 read_program(exchange, services.https.names(), arguments, record.sizes.memory_pages,
                              request.old_environment, {}, previous.program.environment);
             if (!with) return exchange.refuse(with.error());
             if (const Result<> known =
                     check_outlets(with->program.environment, services.config, services.https.names());
                 !known)
               return exchange.refuse(known.error());
             request.with = std::move(*with);
             services.on_core([&services, exchange, record, request] {
               send_with_contents(services, exchange, record, request);
             });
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
      const Result<Environment> wanted =
          exchange.still_wanted().and_then([&] { return redeclare(exchange, old); });
      if (!wanted) return exchange.refuse(wanted.error());
      const auto reply = exchange.then([exchange, record] { exchange.reply(record_json(record)); });
      services.node.declare(record.id, old, *wanted, while_holding<void>(services, reply));
    }));
  });
}

Json withdrawn_json(const Exchange& exchange, const Releases& releases) {
  if (!releases.previous || !releases.previous->withdrawn) return {{"program", nullptr}};
  const Program& job = releases.previous->program;
  Json program = program_json({.name = job.name,
                               .sha256 = job.sha256,
                               .arguments = job.arguments,
                               .environment = job.environment,
                               .release = releases.previous->number,
                               .kept = releases.previous->kept(),
                               .knows_root = true,
                               .run = releases.previous->run,
                               .kind = declared::kind(job.environment),
                               .reconciles = declared::reconciles(job.environment)});
  if (const auto salt = exchange.parameter("salt"))
    program["secrets_sha256"] = secrets_digest(job.environment, *salt);
  return {{"program", program}};
}

void show_withdrawn(const Services& services, const Exchange& original) {
  const auto serve = [&services](const Exchange& exchange) {
    find_record(services, exchange.names().vm, exchange.then([&services, exchange](const VmRecord& record) {
      const Result<Releases> releases = services.node.releases(record.id);
      if (!releases) return exchange.refuse(releases.error());
      exchange.reply(withdrawn_json(exchange, *releases));
    }));
  };
  on_holder(services, original, serve, Duration{});
}

void find_precedent(const Services& services, const Exchange& original) {
  const Result<uint64_t> task = original.number("task", 0);
  if (!task) return original.refuse(task.error());
  const auto ask = [&services, task = *task](const Exchange& exchange, const VmRecord& record) {
    const auto reply = exchange.then([=, &services](const FileContents& contents) {
      const Result<work::Precedent> found = services.node.precedent_of(record.id, task, contents);
      if (!found) return exchange.refuse(found.error());
      exchange.reply({{"precedent", boost::describe::enum_to_string(*found, "")}});
    });
    ask_about_contents(services, exchange, record, {nullptr, exchange.request().body}, reply);
  };
  const auto serve = [&services, ask](const Exchange& exchange) {
    find_record(services, exchange.names().vm, exchange.then(std::bind_front(ask, exchange)));
  };
  on_holder(services, original, serve, kQuestionPatience);
}

}  // namespace

void add_restart_routes(Router& router, const Services& services) {
  router.add({"GET", "/v1/vms/{vm}/withdrawn", on_core(services, show_withdrawn), {"salt"}});
  router.add({"POST",
              "/v1/vms/{vm}/declare",
              on_core(services, declare),
              {"kind", "run", "reconciles", "own_grace_ms", "safe_to_end"}});
  router.add({.method = "POST",
              .pattern = "/v1/vms/{vm}/precedent",
              .handler = on_core(services, find_precedent),
              .parameters = {"task"},
              .max_body = limits::kProgram});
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
                             "rollout",  "own_grace_ms", "safe_to_end"},
              .max_body = limits::kRootChanges});
}

}  // namespace keel::host
