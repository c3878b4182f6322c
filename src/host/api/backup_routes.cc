// Asking for a new base of a VM's backup.
#include "host/api/backup_view.h"
#include "host/api/forward.h"
#include "host/api/routes.h"
#include "host/backups.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

Result<Backups::Wished> replace_base_here(const Services& services, const std::string& vm, uint64_t base) {
  const std::vector<VmStatus> held = services.node.report(vm).vms;
  if (held.empty()) return fail(Errc::unavailable, "{} has just left {}", vm, services.config.name);
  if (held.front().drill) return fail(Errc::conflict, reason::kDrill, "{} is a drill, and has no backup", vm);
  if (services.backups == nullptr)
    return fail(Errc::conflict, reason::kNotBackedUp, "{} has no [backup] in its settings",
                services.config.name);
  return services.backups->replace_base(held.front(), base);
}

void replace_base(const Services& services, const Exchange& original) {
  const Result<uint64_t> base = original.number("replace_base");
  if (!base) return original.refuse(base.error());
  on_holder(services, original, [&services, base = *base](const Exchange& exchange) {
    const Result<Backups::Wished> wished = replace_base_here(services, exchange.names().vm, base);
    if (!wished) return exchange.refuse(wished.error());
    Json answer = backup_json(wished->status);
    answer["wish"] = wished->wish ? Json(*wished->wish) : Json();
    exchange.reply(answer);
  });
}

}  // namespace

void add_backup_routes(Router& router, const Services& services) {
  router.add({"POST", "/v1/vms/{vm}/backup", on_core(services, replace_base), {"replace_base"}});
}

}  // namespace keel::host
