// Filling a VM that was created for an import (program_routes.cc).
#include "host/api/forward.h"
#include "host/api/import_json.h"
#include "host/api/routes.h"
#include "host/api/views.h"

namespace keel::host {
namespace {

constexpr size_t kMaxEnd = 112 * MiB;  // A whole state image and every open swap's outcome, in base64.

using Step = std::function<void(Callback<>)>;

// `prepare` runs on the holder's worker, and the step that it gives on the core.
void on_importer(const Services& services, const Exchange& exchange,
                 const std::function<Result<Step>(const VmRecord&)>& prepare) {
  const auto with_record = [&services, exchange, prepare](const VmRecord& record) {
    // The id keeps a late request from writing into a newer VM of this name.
    if (const auto id = exchange.parameter("id"); id && *id != to_hex(record.id.value)) {
      return exchange.refuse(
          fail(Errc::conflict, "{} is now another VM, with id {}", record.name, to_hex(record.id.value)));
    }
    services.on_worker([&services, exchange, prepare, record] {
      Result<Step> step = prepare(record);
      if (!step) return exchange.refuse(step.error());
      services.on_core([&services, exchange, record, step = std::move(*step)] {
        step(while_holding<void>(services,
                                 exchange.then([exchange, record] { exchange.reply(record_json(record)); })));
      });
    });
  };
  on_holder(services, exchange, [&services, exchange, with_record] {
    find_record(services, exchange.names().vm, exchange.then(with_record));
  });
}

// A page that fails its sum would count as damage on every replica at once.
bool pages_are_sound(std::string_view changes, const ImageSizes& sizes) {
  if (!valid_changes(changes, sizes, Author::guest)) return false;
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
  on_importer(services, exchange,
              [&services, exchange, number = *number](const VmRecord& record) -> Result<Step> {
                const Bytes changes(std::move(exchange.request().body));
                if (!pages_are_sound(changes.view(), record.sizes))
                  return fail(Errc::invalid,
                              "a part is whole pages of the VM's memory and disk, each with its checksum");
                return [&services, id = record.id, number, changes](Callback<> done) {
                  services.node.import_part(id, number, changes, std::move(done));
                };
              });
}

void finish(const Services& services, const Exchange& exchange) {
  on_importer(services, exchange, [&services, exchange](const VmRecord& record) -> Result<Step> {
    const Result<ImportEnd> end = bank::parse(exchange.request().body, read_import_end);
    Result<std::vector<DeviceEvent>> events = end.and_then(imported_events);
    if (!events) return pass_on(events);
    return [&services, id = record.id, parts = end->parts, events = std::move(*events)](Callback<> done) {
      services.node.end_import(id, parts, events, std::move(done));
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
}

}  // namespace keel::host
