// Replacing a VM's program.
#include <numeric>
#include <random>

#include "api/client.h"
#include "base/codec.h"
#include "base/hash.h"
#include "host/api/forward.h"
#include "host/api/program_json.h"
#include "host/api/routes.h"
#include "host/api/views.h"
#include "protocol/limits.h"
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
uint64_t id_of(const Exchange& exchange, const Program& program) {
  const auto given = [&](std::string_view name) { return exchange.parameter(name); };
  return hash64(
      encode(std::vector{given("request"),
                         given("args"),
                         given("argv"),
                         given("env"),
                         given("http"),
                         given("outlets"),
                         given("secrets"),
                         given("restart"),
                         given("health"),
                         {has_files(program.environment) ? program.sha256 + program.name : program.sha256}}));
}

struct Waits {
  Duration finish_within;
  Duration in_all;
  bool spare_requests;
};

void restart_here(const Services& services, const Exchange& exchange, const VmRecord& record, Waits waits,
                  Arguments arguments, bool kept) {
  const Result<std::optional<Program>> old = services.node.program(record.id);
  if (!old) return exchange.refuse(old.error());
  services.on_worker([&services, exchange, record, waits, arguments = std::move(arguments), kept,
                      environment = old->value_or(Program{}).environment] {
    Result<NewProgram> with = read_program(exchange, arguments, record.sizes.memory_pages, environment);
    if (!with) return exchange.refuse(with.error());
    if (const Result<> known = check_outlets(with->program.environment, services.config); !known)
      return exchange.refuse(known.error());
    const RestartRequest request{id_of(exchange, with->program),
                                 *with,
                                 kept,
                                 waits.finish_within,
                                 environment,
                                 record.sizes,
                                 waits.spare_requests};
    services.on_core([&services, exchange, record, waits, request] {
      const auto reply = exchange.then([exchange, record] { exchange.reply(record_json(record)); });
      services.node.restart(record.id, request, while_holding<void>(services, reply, waits.in_all));
    });
  });
}

void restart(const Services& services, const Exchange& original) {
  const auto given = read_arguments(original);
  if (!given) return original.refuse(given.error());
  const Result<Duration> finish_within = read_wait(original, "finish_within_ms", kDefaultFinishWithin);
  if (!finish_within) return original.refuse(finish_within.error());
  const Result<Duration> up_after = read_wait(original, "up_after_ms", kDefaultUpAfter);
  if (!up_after) return original.refuse(up_after.error());
  const Result<bool> spare = original.flag("spare_requests");
  if (!spare) return original.refuse(spare.error());
  const Waits waits{*finish_within, *finish_within + *up_after, *spare};
  // This host may itself repeat the request, to follow the VM.
  std::random_device random;
  original.request().query.try_emplace("request", fmt::format("{:08x}{:08x}", random(), random()));

  const auto serve = [&services, given = *given, waits](const Exchange& exchange) {
    const auto with_record = [&services, exchange, given, waits](const VmRecord& record) {
      const auto with_arguments = [&services, exchange, record, waits, kept = !given](Arguments arguments) {
        restart_here(services, exchange, record, waits, std::move(arguments), kept);
      };
      given ? with_arguments(*given) : find_old_arguments(services, record, exchange.then(with_arguments));
    };
    find_record(services, exchange.names().vm, exchange.then(with_record));
  };
  on_holder(services, original, serve, waits.in_all);
}

}  // namespace

void add_restart_routes(Router& router, const Services& services) {
  router.add({.method = "POST",
              .pattern = "/v1/vms/{vm}/restart",
              .handler = on_core(services, restart),
              .parameters = {"args", "argv", "env", "http", "outlets", "restart", "program", "request",
                             "finish_within_ms", "up_after_ms", "secrets", "spare_requests", "health", "root",
                             "whole_root"},
              .max_body = limits::kRoot});
}

}  // namespace keel::host
