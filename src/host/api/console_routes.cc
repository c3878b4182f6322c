// Reading and following a VM's console. A follower asks for each piece, so a slow one costs the host nothing.
#include "client/client.h"
#include "client/console_headers.h"
#include "host/api/forward.h"
#include "host/api/routes.h"
#include "host/console/lines.h"
#include "protocol/timing.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

constexpr uint64_t kMostWaitMs = 30'000;

struct Wanted {
  ConsoleQuery query;
  std::optional<VmId> vm;  // If it has a cursor.
  Time until;
};

Result<Wanted> read_wanted(const Exchange& exchange) {
  const Result<uint64_t> wait_ms = exchange.number("wait_ms", 0);
  if (!wait_ms) return pass_on(wait_ms);
  if (*wait_ms > kMostWaitMs) return fail(Errc::too_large, "wait_ms may be at most {}", kMostWaitMs);
  const Time until = steady_now() + std::chrono::milliseconds(*wait_ms);
  const std::optional<std::string> after = exchange.parameter("after");
  if (!after) return Wanted{.until = until};
  if (*after == "start") return Wanted{.query = {.after = ConsoleCursor{}}, .until = until};
  return parse_cursor(*after).map([&](const auto& cursor) {
    return Wanted{{.after = cursor.second}, cursor.first, until};
  });
}

HttpResponse response_with(ConsoleText text, const Wanted& wanted) {
  HttpResponse response{.body = std::move(text.text),
                        .content_type = "text/plain; charset=utf-8",
                        .headers = {{"x-content-type-options", "nosniff"}}};
  response.headers.insert({{kCursorHeader, cursor_text(text.vm, text.next)},
                           {kEarlierHeader, std::to_string(text.earlier)},
                           {kLaterHeader, std::to_string(text.later)},
                           {kSkippedHeader, std::to_string(wanted.vm ? text.skipped : 0)},
                           {kUndoneHeader, std::to_string(text.undone)}});
  return response;
}

// To look again each tick also lets lines that come in a burst share an answer.
void read_here(const Services& services, const Exchange& exchange, const Wanted& wanted,
               const Callback<ConsoleText>& done) {
  services.node.read_console(exchange.names().vm, wanted.query, [=, &services](Result<ConsoleText> text) {
    if (text && wanted.vm && wanted.vm != text->vm) {
      return done(fail(Errc::not_found, reason::kOtherVm, "{} is now another VM, with id {}",
                       exchange.names().vm, to_hex(text->vm.value)));
    }
    if (!text || text->text.size() + text->skipped + text->undone > 0 || steady_now() >= wanted.until)
      return done(std::move(text));
    run_after(services.core, timing::kTick, [=, &services] { read_here(services, exchange, wanted, done); });
  });
}

void console(const Services& services, const Exchange& original) {
  const Result<Wanted> wanted = read_wanted(original);
  if (!wanted) return original.refuse(wanted.error());
  const Duration wait = std::max(wanted->until - steady_now(), Duration{});
  const auto serve = [&services, wanted = *wanted, wait](const Exchange& exchange) {
    const auto reply = exchange.then(
        [exchange, wanted](ConsoleText text) { exchange.respond(response_with(std::move(text), wanted)); });
    read_here(services, exchange, wanted, while_holding<ConsoleText>(services, reply, wait));
  };
  on_holder(services, original, serve, wait);
}

}  // namespace

void add_console_routes(Router& router, const Services& services) {
  router.add({.method = "GET",
              .pattern = "/v1/vms/{vm}/console",
              .handler = on_core(services, console),
              .parameters = {"after", "wait_ms"},
              .awaited = false});
}

}  // namespace keel::host
