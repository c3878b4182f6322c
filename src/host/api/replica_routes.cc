// One host's replicas, laid open so that the promises can be checked from outside, and discarding the
// replicas that no record explains.
#include <spdlog/spdlog.h>

#include <charconv>

#include "client/client.h"
#include "host/api/forward.h"
#include "host/api/routes.h"
#include "host/api/spool.h"
#include "host/api/views.h"

namespace keel::host {
namespace {

Result<ReplicaStatus> find_replica(const Services& services, const std::string& vm) {
  const std::vector<ReplicaStatus> replicas = services.node.report(vm).replicas;
  if (replicas.empty()) return fail(Errc::not_found, "{} has no replica of {}", services.config.name, vm);
  if (replicas.size() == 1) return replicas.front();
  return fail(Errc::busy, "{} is still removing an earlier VM named {}", services.config.name, vm);
}

void report(const Services& services, const Exchange& exchange) {
  exchange.reply(report_json(services.config.name, services.node.report()));
}

void describe(const Services& services, const Exchange& exchange) {
  const Result<ReplicaStatus> replica = find_replica(services, exchange.names().vm);
  if (!replica) return exchange.refuse(replica.error());
  const VmRecord* record = services.node.known_record(replica->name);
  const Member* member = record == nullptr ? nullptr : record->member_on(services.config.name);
  const bool left_out = member != nullptr && member->out;
  services.store.digest(
      replica->vm, [exchange, replica = *replica, left_out](const Result<storage::ImageDigests>& read) {
        if (!read && read.error().code != Errc::busy) return exchange.refuse(read.error());
        Json out = replica_json(replica);
        out["out"] = left_out;
        out["stable"] = read && read->applied.number == replica.last.number;
        out["digests"] = !read ? Json()
                               : Json{{"checkpoint", read->applied.number},
                                      {"memory", to_hex(read->digests[static_cast<size_t>(Space::memory)])},
                                      {"disk", to_hex(read->digests[static_cast<size_t>(Space::disk)])},
                                      {"state", to_hex(read->digests[static_cast<size_t>(Space::state)])}};
        exchange.reply(out);
      });
}

void export_images(const Services& services, const Exchange& exchange,
                   const std::shared_ptr<flow::CopyBudget>& budget) {
  if (exchange.names().host != services.config.name) {
    return exchange.refuse(fail(Errc::invalid, "ask {} itself for an export", exchange.names().host));
  }
  const Result<ReplicaStatus> replica = find_replica(services, exchange.names().vm);
  if (!replica) return exchange.refuse(replica.error());
  const auto spool = std::make_shared<Spool>(services.config.data_dir, services.files, budget);
  // The answer waits until the spool is full, so that an export which fails early can say why.
  const auto answer = [&services, exchange, vm = replica->vm](const Result<Position>& at,
                                                              HttpBodySource pages) {
    services.on_core([exchange, vm, at, pages = std::move(pages)] {
      if (!at) return exchange.refuse(at.error());
      exchange.respond({.content_type = "application/octet-stream",
                        .headers = {{kCheckpointHeader, std::to_string(at->number)},
                                    {kGenerationHeader, std::to_string(at->generation.value)},
                                    {kVmIdHeader, to_hex(vm.value)}},
                        .stream = pages});
    });
  };
  services.store.export_images(replica->vm, spool->sink(answer),
                               [&services, spool, vm = replica->name](const Result<Position>& at) {
                                 if (!at) spdlog::warn("an export of {} failed: {}", vm, at.error().message);
                                 run_soon(services.files, [spool, at] { spool->end(at); });
                               });
}

// What a deposed primary would send next: a well-formed, committed checkpoint that follows the replica's log.
Append stale_append(const ReplicaStatus& replica, Generation generation) {
  const std::string content(kPageSize, '!');
  std::string changes(kMaxPatchSize, '\0');
  changes.resize(write_page_patch(changes.data(), Space::memory, 0, content.data()) - changes.data());
  const Position next{generation, replica.last.number + 1};
  return {.route = {replica.vm, replica.id, Life{}, generation},
          .previous = replica.last,
          .checkpoints = {Checkpoint::seal(next, Bytes(std::move(changes)), {})},
          .committed = next.number};
}

void offer_stale_write(const Services& services, const Exchange& exchange) {
  const Result<ReplicaStatus> before = find_replica(services, exchange.names().vm);
  if (!before) return exchange.refuse(before.error());
  const Result<uint64_t> offered = exchange.number("generation", before->promised.value - 1);
  if (!offered) return exchange.refuse(offered.error());
  // A promise never falls, and nothing runs between this check and the offer.
  if (*offered >= before->promised.value) {
    return exchange.refuse(
        fail(Errc::invalid, "the replica has promised generation {}; offer a lower one", before->promised));
  }
  // It then drops every write, and answers none.
  if (!before->votes) {
    const std::string trouble = services.node.report().trouble;
    return exchange.refuse(
        fail(Errc::unavailable, "{} does not vote: {}", services.config.name,
             trouble.empty() ? "it has restarted, and has yet to read the VM's record" : trouble));
  }
  std::optional<Refusal> refusal;
  services.addresses.catch_answers([&](const Message& answer) {
    if (const auto* refused = std::get_if<Refusal>(&answer)) refusal = *refused;
  });
  services.node.receive(AddressBook::kOperator, stale_append(*before, {*offered}));
  services.addresses.catch_answers(nullptr);
  const Result<ReplicaStatus> after = find_replica(services, exchange.names().vm);
  exchange.reply({{"host", services.config.name.value},
                  {"offered", *offered},
                  {"refused", refusal.has_value()},
                  {"promised", (refusal ? refusal->promised : before->promised).value},
                  {"unchanged", after && after->last == before->last}});
}

Result<VmId> read_id(const Exchange& exchange) {
  const std::string text = exchange.parameter("id").value_or("");
  VmId id;
  std::from_chars(text.data(), text.data() + text.size(), id.value, 16);
  if (to_hex(id.value) == text) return id;
  return fail(Errc::invalid, "id must be the 16 hexadecimal digits that `keel status` gives");
}

template <bool accepted>
void discard(const Services& services, const Exchange& exchange) {
  const Result<VmId> id = read_id(exchange);
  if (!id) return exchange.refuse(id.error());
  const auto reply = [exchange](const Discarding& now) {
    Json out = replica_set_json(now.vm);
    out["discarded"] = now.recorded;
    exchange.reply(out);
  };
  discard_replicas(services.node, services.node.leases(), services.addresses.hosts(), exchange.names().vm,
                   *id, accepted, exchange.then(reply));
}

}  // namespace

void add_replica_routes(Router& router, const Services& services) {
  const std::string replica = "/v1/hosts/{host}/replicas/{vm}";
  const auto budget = std::make_shared<flow::CopyBudget>(services.config.copy_mib_per_s * MiB);
  router.add({"GET", "/v1/hosts/{host}/report", on_named_host(services, report)});
  router.add({"GET", replica, on_named_host(services, describe)});
  router.add({.method = "GET",
              .pattern = replica + "/export",
              .handler =
                  [&services, budget](const Exchange& exchange) {
                    begin_on_core(services, exchange, [&services, exchange, budget] {
                      export_images(services, exchange, budget);
                    });
                  },
              .awaited = false});
  router.add({"POST", replica + "/stale-write", on_named_host(services, offer_stale_write), {"generation"}});
  router.add({"GET", "/v1/vms/{vm}/discard", on_core(services, discard<false>), {"id"}});
  router.add({"POST", "/v1/vms/{vm}/discard", on_core(services, discard<true>), {"id"}});
}

}  // namespace keel::host
