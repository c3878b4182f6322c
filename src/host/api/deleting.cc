#include "host/api/deleting.h"

#include "client/errors.h"
#include "host/api/forward.h"
#include "host/api/hostname_routes.h"
#include "host/api/rollout_fence.h"
#include "host/api/vm_view.h"
#include "host/backups.h"
#include "protocol/holder/deletion.h"

namespace keel::host {
namespace {

using Change = Deletion::Change;

Change if_wanted(const Exchange& exchange, const Change& change) {
  return [exchange, change](const VmRecord& record) {
    return exchange.still_wanted().and_then([&] { return change(record); });
  };
}

Callback<VmRecord> tidy_up_and_reply(const Services& services, const Exchange& exchange) {
  return exchange.then([&services, exchange](const VmRecord& record) {
    // Its own hosts do this too, but they may all be lost.
    if (services.backups != nullptr) services.backups->deleted(record);
    release_hostnames(services, record.id, [exchange, record] { exchange.reply(record_json(record)); });
  });
}

void delete_at_once(const Services& services, const Exchange& exchange, const Change& change) {
  services.node.change_goal(exchange.names().vm, if_wanted(exchange, change),
                            tidy_up_and_reply(services, exchange), /*fences=*/true,
                            rollout_conditions(exchange));
}

// A delete ends the holder that is to answer it. If that leaves it in doubt, the lease store can say.
void settle_doubt_by_record(const Services& services, const Exchange& original, const VmRecord& tombstone) {
  original.review_answer([&services, tombstone, request = original.request(), names = original.names()](
                             HttpResponse answer, const HttpRespond& send) {
    const Result<HttpResponse> checked = check_response(answer);
    if (checked || checked.error().code != Errc::unknown) return send(std::move(answer));
    const Exchange exchange(request, names, send);
    services.node.read_record(names.vm, [=, &services](const Result<VmRecord>& now) {
      const bool is_gone = now ? now->id != tombstone.id : now.error().code == Errc::not_found;
      is_gone ? tidy_up_and_reply(services, exchange)(tombstone) : exchange.respond(answer);
    });
  });
}

void delete_on_holder(const Services& services, const Exchange& original, const Change& change) {
  on_holder(services, original, [&services, change](const Exchange& exchange) {
    services.node.delete_settled(exchange.names().vm, if_wanted(exchange, change),
                                 while_holding(services, tidy_up_and_reply(services, exchange)),
                                 rollout_conditions(exchange));
  });
}

}  // namespace

void delete_vm(const Services& services, const Exchange& exchange, const Change& change) {
  const Result<bool> accepts_loss = exchange.flag("accept_loss");
  if (!accepts_loss) return exchange.refuse(accepts_loss.error());
  if (*accepts_loss) return delete_at_once(services, exchange, change);
  // A request that is for another VM must not disturb this one.
  services.node.read_record(
      exchange.names().vm, [&services, exchange, change](const Result<VmRecord>& record) {
        if (!record && record.error().code == Errc::not_found) {
          // A repeat finishes what the first may have left undone.
          return delete_at_once(services, exchange, [change, absent = record.error()](const VmRecord& now) {
            return now.goal.deleted ? change(now) : tl::unexpected(absent);
          });
        }
        const Result<Goal> goal = record.and_then(change);
        if (!goal) return exchange.refuse(goal.error());
        VmRecord tombstone = *record;
        tombstone.goal = *goal;
        settle_doubt_by_record(services, exchange, tombstone);
        delete_on_holder(services, exchange, change);
      });
}

}  // namespace keel::host
