// Filling a VM that was created for an import (program_routes.cc), and letting it run.
#include "host/api/forward.h"
#include "host/api/import_json.h"
#include "host/api/routes.h"
#include "host/api/views.h"
#include "protocol/program/shelf.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

constexpr size_t kMaxEnd = 112 * MiB;  // A whole state image and every open swap's outcome, in base64.

using Step = std::function<void(Callback<Json>)>;

// `prepare` runs on the holder's worker, and the step that it gives on the core.
void on_importer(const Services& services, const Exchange& original,
                 const std::function<Result<Step>(const VmRecord&)>& prepare) {
  const auto with_record = [&services, prepare](const Exchange& exchange, const VmRecord& record) {
    // The id keeps a late request from writing into a newer VM of this name.
    if (const auto id = exchange.parameter("id"); id && *id != to_hex(record.id.value)) {
      return exchange.refuse(fail(Errc::conflict, reason::kOtherVm, "{} is now another VM, with id {}",
                                  record.name, to_hex(record.id.value)));
    }
    services.on_worker([&services, exchange, prepare, record] {
      Result<Step> step = prepare(record);
      if (!step) return exchange.refuse(step.error());
      services.on_core([exchange, step = std::move(*step)] {
        step(exchange.then([exchange](const Json& answer) { exchange.reply(answer); }));
      });
    });
  };
  on_holder(services, original, [&services, with_record](const Exchange& exchange) {
    find_record(services, exchange.names().vm, exchange.then(std::bind_front(with_record, exchange)));
  });
}

// A page that fails its sum would count as damage on every replica at once.
bool pages_are_sound(std::string_view changes, const ImageSizes& sizes) {
  if (!shelf::importable(changes, sizes)) return false;
  while (const std::optional<Patch> patch = take_patch(changes)) {
    if (patch->header.kind != PatchKind::whole && patch->header.kind != PatchKind::lz4) return false;
    if (!sound_page(*patch)) return false;
  }
  return true;
}

void take_part(const Services& services, const Exchange& exchange) {
  const Result<uint64_t> number = parse_number(exchange.names().number, "the part's number");
  if (!number) return exchange.refuse(number.error());
  if (*number == 0) return exchange.refuse(fail(Errc::invalid, "parts count from 1"));
  on_importer(
      services, exchange, [&services, exchange, number = *number](const VmRecord& record) -> Result<Step> {
        const Bytes changes{std::string(exchange.request().body)};  // Another attempt may need it.
        if (!pages_are_sound(changes.view(), record.sizes))
          return fail(Errc::invalid,
                      "a part is whole pages of the VM's memory, disk and shelf, each with its checksum");
        return [&services, record, number, changes](const Callback<Json>& done) {
          const auto stored = [record, done](const Result<>& part) {
            done(part.map([&] { return record_json(record); }));
          };
          services.node.import_part(record.id, number, changes, while_holding<void>(services, stored));
        };
      });
}

void finish(const Services& services, const Exchange& exchange) {
  on_importer(services, exchange, [&services, exchange](const VmRecord& record) -> Result<Step> {
    const Result<ImportEnd> end = bank::parse(exchange.request().body, read_import_end);
    Result<std::vector<DeviceEvent>> events =
        end.and_then([&](const ImportEnd& given) { return imported_events(given, record.sizes); });
    if (!events) return pass_on(events);
    return [&services, parts = end->parts, events = std::move(*events),
            review = ReviewRequest{.copy = record, .decisions = end->decisions}](const Callback<Json>& done) {
      const auto whole = [&services, review, done](const Result<>& ended) {
        if (!ended) return done(pass_on(ended));
        // The import has succeeded even if this fails. The VM is then held, and says why.
        const auto reviewed = [done, answer = record_json(review.copy)](const auto&) { done(answer); };
        services.control.review_import(review, while_holding<Reviewed>(services, reviewed));
      };
      services.node.end_import(review.copy.id, parts, events, while_holding<void>(services, whole));
    };
  });
}

Result<SwapRange> parse_range(std::string_view text) {
  const size_t dash = text.find('-');
  const Result<uint64_t> first = parse_number(text.substr(0, dash), "");
  const Result<uint64_t> last = dash == std::string_view::npos ? first
                                : dash + 1 == text.size()      ? SwapRange::kEndless
                                                               : parse_number(text.substr(dash + 1), "");
  if (first && last && *first <= *last) return SwapRange{*first, *last};
  return fail(Errc::invalid,
              "swaps must be a range such as 3-7, or 3- for all from 3 on, after NAME: for a named outlet");
}

Result<LiveOriginal> read_live_original(const Exchange& exchange) {
  const Result<bool> replace = exchange.flag("replace");
  if (!replace) return pass_on(replace);
  const Result<bool> beside = exchange.flag("beside_original");
  if (!beside) return pass_on(beside);
  if (*replace && *beside)
    return fail(Errc::invalid, "a copy replaces its original or runs beside it, not both");
  return *replace ? LiveOriginal::replace : *beside ? LiveOriginal::beside : LiveOriginal::unsaid;
}

Result<ReviewRequest> read_consent(const Exchange& exchange) {
  const Result<bool> resend_open = exchange.flag("resend_open");
  if (!resend_open) return pass_on(resend_open);
  const Result<LiveOriginal> live_original = read_live_original(exchange);
  if (!live_original) return pass_on(live_original);
  const Result<bool> calls = exchange.flag("calls");
  if (!calls) return pass_on(calls);
  const Result<bool> withdrawn = exchange.flag("withdrawn");
  if (!withdrawn) return pass_on(withdrawn);
  ReviewRequest request{
      .resend_open = *resend_open, .live_original = *live_original, .calls = *calls, .withdrawn = *withdrawn};
  const std::optional<std::string> swaps = exchange.parameter("swaps");
  if (!swaps) return request;
  for (const std::string& part : swaps->empty() ? OutletNames{""} : split_outlets(*swaps)) {
    const size_t colon = part.find(':');
    const Result<SwapRange> range = parse_range(std::string_view(part).substr(colon + 1));
    if (!range) return pass_on(range);
    if (!request.accepted.emplace(colon == std::string::npos ? kDefaultOutlet : part.substr(0, colon), *range)
             .second)
      return fail(Errc::invalid, "swaps must have one range at most for each outlet");
  }
  return request;
}

void accept(const Services& services, const Exchange& exchange) {
  const Result<ReviewRequest> consent = read_consent(exchange);
  if (!consent) return exchange.refuse(consent.error());
  on_importer(
      services, exchange, [&services, exchange, consent = *consent](const VmRecord& record) -> Result<Step> {
        const std::string& body = exchange.request().body;
        auto decisions = bank::parse(body.empty() ? "{}" : body, read_decisions);
        if (!decisions) return pass_on(decisions);
        return [&services, review = ReviewRequest{record, consent.accepted, consent.resend_open,
                                                  std::move(*decisions), consent.live_original, consent.calls,
                                                  consent.withdrawn}](const Callback<Json>& done) {
          const auto reviewed = [done, vm = review.copy.name](const Result<Reviewed>& result) {
            done(result.map(std::bind_front(review_json, vm)));
          };
          services.control.review_import(review, while_holding<Reviewed>(services, reviewed));
        };
      });
}

}  // namespace

void add_import_routes(Router& router, const Services& services) {
  router.add({.method = "PUT",
              .pattern = "/v1/vms/{vm}/import/{number}",
              .handler = on_core(services, take_part),
              .parameters = {"id"},
              .max_body = kMaxImportPart});
  router.add({.method = "POST",
              .pattern = "/v1/vms/{vm}/import",
              .handler = on_core(services, finish),
              .parameters = {"id"},
              .max_body = kMaxEnd});
  router.add(
      {.method = "POST",
       .pattern = "/v1/vms/{vm}/accept",
       .handler = on_core(services, accept),
       .parameters = {"id", "swaps", "resend_open", "replace", "beside_original", "calls", "withdrawn"},
       .max_body = kMaxEnd});
}

}  // namespace keel::host
