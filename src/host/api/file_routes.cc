// Questions about a VM's files. The guest may have written anything on its disk, so only a kernel in a
// sandbox reads it.
#include <boost/algorithm/string/trim.hpp>

#include "host/api/forward.h"
#include "host/api/root_program.h"
#include "host/api/routes.h"
#include "protocol/limits.h"

namespace keel::host {
namespace {

constexpr size_t kMachineBytes = 16 * MiB;  // What each question counts as, for the runner that it starts.
constexpr Duration kPatience = 120s;  // The first question to a disk of an earlier Keel's reads all its root.
constexpr size_t kLargestExchange = 64 * MiB;
constexpr size_t kLastWords = 1 * KiB;

// Runs a machine whose replies are the answer, and whose changes go nowhere. For the core thread.
class Question : public std::enable_shared_from_this<Question> {
 public:
  Question(const Services& services, Exchange exchange)
      : services_(services), exchange_(std::move(exchange)) {}

  void ask(const VmRecord& record, const ErrandImage& errand, std::shared_ptr<const DiskSnapshot> disk) {
    machine_ = services_.machines.start({
        .vm = record.id,
        .name = record.name,
        .sizes = {errand.memory_pages, record.sizes.disk_pages},
        .on_epoch = [this](const Epoch& epoch) { on_epoch(epoch); },
        .on_failure = [this](const Error& error) { end(fail(Errc::unavailable, "{}", error.message)); },
        .trial = errand.image,
        .disk = std::move(disk),
    });
    machine_->pace({.epochs = UINT64_MAX, .bytes = UINT64_MAX, .epoch_bytes = 1 * MiB});
    machine_->lease_until(Time::max());
    run_after(services_.core, kPatience, [self = shared_from_this()] {
      self->end(fail(Errc::unavailable, "the VM's files could not be read in time"));
    });
  }

 private:
  void on_epoch(const Epoch& epoch) {
    for (const GuestReply& reply : epoch.replies) answer_ += reply.body;
    if (console_.size() < kLastWords) console_ += epoch.console.substr(0, kLastWords);
    if (answer_.size() > kLargestExchange) return end(fail(Errc::too_large, "the VM has too many files"));
    if (!epoch.exit) return;
    if (*epoch.exit == GuestExit{}) return end({});
    end(fail(Errc::conflict, "cannot compare the VM's files: {}",
             console_.empty() ? "its kernel " + to_string(*epoch.exit) : boost::trim_copy(console_)));
  }

  void end(const Result<>& result) {
    if (!std::exchange(machine_, nullptr)) return;
    std::string answer = std::exchange(answer_, {});
    if (result) exchange_.respond({.body = std::move(answer), .content_type = "application/octet-stream"});
    if (!result) exchange_.refuse(result.error());
    exchange_.request().body = std::string();  // This lasts until its deadline.
  }

  const Services& services_;
  const Exchange exchange_;
  std::unique_ptr<Machine> machine_;
  std::string answer_;
  std::string console_;
};

void ask_here(const Services& services, const Exchange& exchange, const VmRecord& record) {
  const Result<bool> compare = exchange.flag("compare");
  if (!compare) return exchange.refuse(compare.error());
  const Result<std::optional<Program>> program = services.node.program(record.id);
  if (!program) return exchange.refuse(program.error());
  const Environment current = program->value_or(Program{}).environment;
  if (!has_files(current)) return exchange.refuse(fail(Errc::invalid, "the VM was created without a root"));
  const Environment previous =
      services.node.releases(record.id).value().previous.value_or(Release{}).program.environment;
  services.on_worker([&services, exchange, record, current, previous, compare = *compare] {
    const Result<ErrandImage> errand =
        load_errand(compare ? files::Ask::compare : files::Ask::inventory, exchange.request().body,
                    {.name = "/", .environment = environment_with_files()}, 0, current, previous);
    if (!errand) return exchange.refuse(errand.error());
    const Result<> held =
        Shares::hold(exchange.request().place, Shares::Use::image, errand->image.size() + kMachineBytes);
    if (!held) return exchange.refuse(held.error());
    services.on_core([&services, exchange, record, errand] {
      const auto on_disk = [&services, exchange, record, errand](std::shared_ptr<const DiskSnapshot> disk) {
        std::make_shared<Question>(services, exchange)->ask(record, *errand, std::move(disk));
      };
      services.node.snapshot_disk(record.id, exchange.then(on_disk));
    });
  });
}

void ask(const Services& services, const Exchange& original) {
  const auto serve = [&services](const Exchange& exchange) {
    find_record(services, exchange.names().vm, exchange.then([&services, exchange](const VmRecord& record) {
      ask_here(services, exchange, record);
    }));
  };
  on_holder(services, original, serve, kPatience);
}

}  // namespace

void add_file_routes(Router& router, const Services& services) {
  router.add({.method = "POST",
              .pattern = "/v1/vms/{vm}/files",
              .handler = on_core(services, ask),
              .parameters = {"compare"},
              .max_body = kLargestExchange});
}

}  // namespace keel::host
