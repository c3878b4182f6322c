// Creating a VM, from a program, from a root or for an import.
#include <algorithm>
#include <thread>

#include "base/hash.h"
#include "client/client.h"
#include "host/api/chosen_places.h"
#include "host/api/forward.h"
#include "host/api/labels.h"
#include "host/api/levels.h"
#include "host/api/network_change.h"
#include "host/api/program_json.h"
#include "host/api/rollout_fence.h"
#include "host/api/routes.h"
#include "host/api/size_routes.h"
#include "host/api/views.h"
#include "host/https_services.h"
#include "protocol/limits.h"
#include "protocol/program/declarations.h"
#include "protocol/records/names.h"
#include "protocol/wire/reasons.h"

namespace keel::host {
namespace {

constexpr uint64_t kLastImported = UINT32_MAX;   // Leaves the copy all the generations that it can use.
constexpr size_t kSlowestBytesPerS = 128 * KiB;  // For the primary to receive a root, and unpack it.

constexpr size_t kQuickRoot = 8 * MiB;  // Up to here, a request is checked whole before it is placed.

enum class Source : uint8_t { program, root, import };

// Not on the core.
Result<NewVm> read_new_vm(const Exchange& exchange, Source source, const OutletNames& http_outlets) {
  const bool for_import = source == Source::import;
  const Result<ImageSizes> sizes = read_sizes(exchange);
  if (!sizes) return pass_on(sizes);
  const auto [memory, disk, key_room] = *sizes;
  Result<Labels> labels = read_labels(exchange);
  if (!labels) return pass_on(labels);
  const Result<uint32_t> concurrency = read_concurrency(exchange, 0);
  if (!concurrency) return pass_on(concurrency);
  const Result<uint64_t> generation = for_import ? exchange.number("generation") : 0;
  if (!generation) return pass_on(generation);
  if (*generation > kLastImported)
    return fail(Errc::too_large, "generation must be at most {}", kLastImported);
  const Result<NetworkChange> network = NetworkChange::read(exchange);
  if (!network) return pass_on(network);
  Result<network::Rules> rules = network->applied_to({});
  if (!rules) return pass_on(rules);
  const auto arguments = read_arguments(exchange);
  if (!arguments) return pass_on(arguments);
  Result<NewProgram> loaded =
      for_import
          ? NewProgram{}
          : read_program(exchange, http_outlets, arguments->value_or(Arguments{}), memory,
                         with_listening(source == Source::root ? environment_with_files() : Environment{},
                                        !rules->listen.empty()),
                         disk);
  if (!loaded) return pass_on(loaded);
  Json asked{
      memory, disk,
      exchange.parameter("argv") ? argv_parameter(**arguments) : exchange.parameter("args").value_or("[]"),
      exchange.parameter("request").value_or(""), *generation};
  // Stored fingerprints were made without these two variables.
  Environment variables = loaded->program.environment;
  remove_variable(variables, kVmVariable);
  remove_variable(variables, declared::kListensVariable);
  for (const std::string& variable : variables) asked.push_back(variable);
  if (source == Source::root) asked.push_back(url_escape(loaded->program.name));
  if (*concurrency != 0) asked.push_back(*concurrency);
  if (key_room != 0) asked.push_back({"key_room", key_room});
  if (!rules->empty()) asked.push_back(network::encode_rules(*rules));
  if (network->wants_address) asked.push_back({"address", network->address.value_or(0)});
  return NewVm{.name = exchange.names().vm,
               .sizes = *sizes,
               .image = std::move(loaded->image),
               .disk = std::move(loaded->disk),
               .fingerprint = hash64(exchange.request().body, hash64(to_text(asked))),
               .import_after = for_import ? std::optional(Generation{*generation}) : std::nullopt,
               .program = std::move(loaded->program),
               .up_after = loaded->up_after,
               .labels = std::move(*labels),
               .prefer_site = exchange.parameter("prefer_site").value_or(""),
               .start_within = loaded->start_within,
               .executable = std::move(loaded->executable),
               .concurrency = *concurrency,
               .network = std::move(*rules),
               // Its program may dial at once, and so must not start before the VM has its address.
               .stopped = network->wants_address};
}

// Settles the parameter `hosts`. Then it calls `here`, or passes the request on to the first of them.
void on_primary(const Services& services, const Exchange& exchange, const ImageSizes& sizes,
                const std::function<void()>& here) {
  const auto placed = [&services, exchange, here] {
    const HostId primary = exchange.hosts("hosts").front();
    if (primary == services.config.name) return here();
    forward(services, exchange, primary, 10s + exchange.request().body.size() / kSlowestBytesPerS * 1s);
  };
  const auto note_places = [exchange, placed](const Placement& hosts) {
    exchange.request().query["hosts"] = fmt::format("{}", fmt::join(hosts, ","));
    placed();
  };
  const std::string site = exchange.parameter("prefer_site").value_or("");
  check_preferred_site(services, site, exchange.then([=, &services] {
    if (exchange.parameter("hosts"))
      return check_chosen_hosts(services, exchange.hosts("hosts"), exchange.then(placed));
    services.control.place({exchange.names().vm, sizes, {}, site}, exchange.then(note_places));
  }));
}

// Takes a loaded program to a VM's record: through the host that was asked, and then the chosen primary.
class Creation : public std::enable_shared_from_this<Creation> {
 public:
  Creation(const Services& services, Exchange exchange, NewVm vm)
      : services_(services), exchange_(std::move(exchange)), vm_(std::move(vm)) {}
  Creation(const Creation&) = delete;

  // To free a large root takes a second, which on the core thread would cost the host's VMs their leases.
  // The daemon's own threads may have gone by now.
  ~Creation() {
    if (vm_.disk.size() <= 1) return;
    std::string body = may_be_passed_on_ ? std::string() : std::move(exchange_.request().body);
    try {
      std::thread([disk = std::move(vm_.disk), body = std::move(body)] {}).detach();
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): they have been freed here.
    }
  }

  void start() {
    unless_name_taken([this] {
      const auto place = exchange_.then([this, self = shared_from_this()] {
        may_be_passed_on_ = true;
        on_primary(services_, exchange_, vm_.sizes, [this, self] { create_on_primary(); });
      });
      // A copy keeps its original's rules, even those that need an address which it has yet to be given.
      if (vm_.import_after && !vm_.network.empty()) return check_network_level(services_, place);
      check_outlets_level(services_, vm_.program.environment, exchange_.then([this, place] {
        check_network(services_, network_, {}, vm_.program.environment, place);
      }));
    });
  }

 private:
  // A repeat of the request goes on from here, if the first was broken off.
  void finish(const VmRecord& record, int status) {
    if (!network_.wants_address || record.goal.network.address != 0)
      return exchange_.reply(record_json(record), status);
    const auto reply = [exchange = exchange_, status](const Result<VmRecord>& started) {
      if (started) return exchange.reply(record_json(*started), status);
      exchange.refuse(fail(Errc::unknown, "{} was created, but stays stopped without its address: {}",
                           exchange.names().vm, started.error().message));
    };
    change_network(services_, exchange_, {.wants_address = true, .address = network_.address}, record,
                   /*starts=*/true, reply);
  }

  void unless_name_taken(const std::function<void()>& next) {
    services_.node.read_record(
        vm_.name, [this, self = shared_from_this(), next](const Result<VmRecord>& record) {
          if (!record && record.error().code != Errc::not_found) return exchange_.refuse(record.error());
          if (!record) return was_deleted() ? refuse_repeat() : next();
          if (record->fingerprint == vm_.fingerprint) return finish(*record, 200);
          exchange_.refuse(fail(Errc::conflict, "there is already a VM named {}", vm_.name));
        });
  }

  // Without a `request`, the same program may simply be wanted again. An import's `request` names its export,
  // which may be restored many times, and what a late one makes is empty and never runs.
  bool was_deleted() const {
    const VmRecord* tombstone = services_.node.known_record(vm_.name);
    return !vm_.import_after && exchange_.parameter("request") && tombstone != nullptr &&
           tombstone->goal.deleted && tombstone->fingerprint == vm_.fingerprint;
  }

  void refuse_repeat() const {
    exchange_.refuse(
        fail(Errc::conflict, "this request has created {} already, and that VM was deleted", vm_.name));
  }

  void create_on_primary() {
    may_be_passed_on_ = false;
    vm_.hosts = exchange_.hosts("hosts");
    check_name_unused(services_.node, services_.node.leases(), services_.addresses.hosts(), vm_.name,
                      exchange_.then([this, self = shared_from_this()](Generation remembered) {
                        vm_.remembered = remembered;
                        create_here();
                      }));
  }

  // The record's swap has the same conditions. This spares the work, and gives the reason.
  void create_here() {
    names::read_delete_mark(services_.leases, vm_.name,
                            exchange_.then([this, self = shared_from_this()](const std::string& mark) {
                              if (mark == vm_.delete_mark)
                                return check_rollout(services_, exchange_,
                                                     [this, self] { store_and_record(); });
                              exchange_.refuse(fail(Errc::conflict, reason::kDeletedMeanwhile,
                                                    "{} was deleted while it was being created", vm_.name));
                            }));
  }

  void store_and_record() {
    if (const Result<> wanted = exchange_.still_wanted(); !wanted) return exchange_.refuse(wanted.error());
    if (was_deleted()) return refuse_repeat();
    vm_.conditions = rollout_conditions(exchange_);
    services_.node.create(vm_, [this, self = shared_from_this()](const Result<VmRecord>& record) {
      if (record) return finish(*record, 201);
      // The name's tombstone or a condition has changed.
      if (record.error().code == Errc::busy && --tries_ > 0) return create_here();
      if (record.error().code != Errc::conflict) return exchange_.refuse(record.error());
      // Another attempt of the same request may have won the name.
      unless_name_taken([this, error = record.error()] { exchange_.refuse(error); });
    });
  }

  const Services& services_;
  Exchange exchange_;
  NewVm vm_;
  const NetworkChange network_ = NetworkChange::read(exchange_).value();  // `read_new_vm` has checked it.
  int tries_ = 3;
  bool may_be_passed_on_ = false;
};

void load_and_create(const Services& services, const Exchange& exchange, Source source,
                     const std::string& delete_mark) {
  const Executor& thread = source == Source::root ? services.roots : services.worker;
  run_soon(thread, [&services, exchange, source, delete_mark] {
    Result<NewVm> vm = read_new_vm(exchange, source, services.https.names());
    if (!vm) return exchange.refuse(vm.error());
    if (const Result<> known =
            check_outlets(vm->program.environment, services.config, services.https.names());
        !known && source != Source::import)
      return exchange.refuse(known.error());
    vm->delete_mark = delete_mark;
    vm->record_program();
    services.on_core(
        [creation = std::make_shared<Creation>(services, exchange, std::move(*vm))] { creation->start(); });
  });
}

// Only the primary need unpack a root. But if the name is taken, it takes that to recognise a repeat.
void place_and_load_root(const Services& services, const Exchange& exchange, const std::string& delete_mark) {
  const auto load = [=, &services] { load_and_create(services, exchange, Source::root, delete_mark); };
  services.node.read_record(exchange.names().vm, [=, &services](const Result<VmRecord>& record) {
    const Result<ImageSizes> sizes = read_sizes(exchange);
    const bool is_new = !record && record.error().code == Errc::not_found &&
                        services.node.known_record(exchange.names().vm) == nullptr;
    is_new&& sizes ? on_primary(services, exchange, *sizes, load) : load();
  });
}

// The host that was asked reads the name's mark before any slow work, and passes it on to the primary.
template <Source source>
void create(const Services& services, const Exchange& exchange) {
  const HttpFields& headers = exchange.request().headers;
  if (const auto mark = headers.find(kDeleteMarkHeader); mark != headers.end() && is_forwarded(exchange))
    return load_and_create(services, exchange, source, mark->second);
  names::read_delete_mark(services.leases, exchange.names().vm,
                          exchange.then([&services, exchange](const std::string& mark) {
                            exchange.request().headers[kDeleteMarkHeader] = mark;
                            if (source == Source::root && exchange.request().body.size() > kQuickRoot)
                              return place_and_load_root(services, exchange, mark);
                            load_and_create(services, exchange, source, mark);
                          }));
}

}  // namespace

void add_program_routes(Router& router, const Services& services) {
  const decltype(ApiRoute::parameters) parameters{
      "memory_mib",   "disk_mib",   "key_room_mib", "args",    "argv",    "env",         "http",
      "outlets",      "restart",    "program",      "secrets", "labels",  "up_after_ms", "start_within_ms",
      "own_grace_ms", "hosts",      "prefer_site",  "request", "health",  "concurrency", "kind",
      "run",          "reconciles", "safe_to_end",  "listen",  "connect", "address"};
  router.add({.method = "PUT",
              .pattern = "/v1/vms/{vm}",
              .handler = on_core(services, create<Source::program>),
              .parameters = parameters,
              .max_body = limits::kProgram});
  router.add({.method = "PUT",
              .pattern = "/v1/vms/{vm}/root",
              .handler = on_core(services, create<Source::root>),
              .parameters = parameters,
              .max_body = limits::kRoot});
  router.add({.method = "PUT",
              .pattern = "/v1/vms/{vm}/import",
              .handler = on_core(services, create<Source::import>),
              .parameters = {"memory_mib", "disk_mib", "key_room_mib", "generation", "hosts", "request",
                             "listen", "connect"}});
}

}  // namespace keel::host
