#include "sim/world/backups.h"

#include <sodium.h>

#include "sim/describe.h"
#include "sim/world/host.h"

namespace keel::sim {
namespace {

constexpr int kLooksInRound = 4;

// Keys and nonces decide objects' hashes, and so the order of a listing. A seed must replay those too.
backup::SecretKey seeded_key(uint64_t seed) {
  static Random random(0);
  static randombytes_implementation source{
      .implementation_name = [] { return "seeded"; },
      .random = [] { return static_cast<uint32_t>(random.next()); },
      .buf =
          [](void* out, size_t size) {
            std::generate_n(static_cast<char*>(out), size, [] { return static_cast<char>(random.next()); });
          }};
  randombytes_set_implementation(&source);
  KEEL_ASSERT(sodium_init() >= 0);
  random = Random(seed);
  return backup::SecretKey::generate();
}

}  // namespace

Vault::Vault(Simulation& sim) : sim(sim), key(seeded_key(sim.random.next())) {}

HostBackups::HostBackups(Vault& vault, Host& host, Process& process)
    : vault_(vault),
      host_(host),
      process_(process),
      world_{.self = host.name,
             .key = vault.key.public_key(),
             .store = vault.store,
             .read_bytes_per_s = MiB,
             .pages_in_object = 4,
             .most_backlog_bytes = vault.most_backlog_bytes,
             .now = [&process] { return process.now(); },
             .read = [this](const backup::Job& job) { run(job, 50ms); },
             .send = [this](const backup::Job& job) { run(job, vault_.longest_delay); },
             .ask_for_look = [this] { process_.post(100us, [this] { look(); }); },
             .replica_damaged = [](const ImageProgress&, const std::string&) {}} {
  process.post(1ms, [this] { tick(); });
}

void HostBackups::run(const backup::Job& job, Duration longest_delay) {
  const auto delay = [this, longest_delay] { return vault_.sim.random.between(10us, longest_delay); };
  process_.post(delay(), [this, job, delay] {
    process_.post(delay(), [this, then = job()] {
      then();
      sender_.step();
    });
  });
}

void HostBackups::applying(VmId vm, Position previous, const Checkpoint& checkpoint) {
  vault_.audit.applying(previous, checkpoint);
  applied_.push_back({vm, previous, checkpoint});
}

void HostBackups::notice(const HostId& from, const Message& message) {
  if (const auto* reports = std::get_if<BackupReports>(&message)) overseer_.on(from, *reports);
  if (const auto* orders = std::get_if<BackupOrders>(&message)) {
    if (from != host_.name) overseer_.on(*orders);
    sender_.on(*orders);
  }
}

std::vector<backup::Source> HostBackups::look() {
  backup::Look look{process_.now(),
                    BackupAudit::true_time_ms(vault_.sim.now() + vault_.clock_errors[host_.name]),
                    std::exchange(applied_, {})};
  for (const ImageProgress& images : host_.node().image_progress()) {
    backup::Source& source = look.sources.emplace_back(backup::Source{images});
    const VmRecord* record = host_.node().known_record(images.name);
    if (record == nullptr) continue;
    if (images.settled) {
      if (auto opened = host_.store().open_reader(images.vm)) source.reader = std::move(*opened);
    }
    source.holder = record->holder;
    source.description = {images.sizes};
  }
  sender_.see(look);
  overseer_.see(look);
  return look.sources;
}

void HostBackups::tick() {
  process_.post(backup::Overseer::kRound / kLooksInRound, [this] { tick(); });
  const std::vector<backup::Source> sources = look();
  if (ticks_++ % kLooksInRound != 0) return;
  const backup::Overseer::Round round = overseer_.oversee(host_.node().report().vms);
  for (const auto& [to, orders] : round.orders) host_.send(to, orders);
  for (const auto& [to, reports] : sender_.reports()) host_.send(to, reports);
  statuses_ = round.statuses;
  for (const backup::Source& source : sources) {
    if (!statuses_.contains(source.images.vm)) continue;
    const BackupStatus& status = statuses_.at(source.images.vm);
    vault_.sim.trace("{} backup: sender '{}', object {} of {}, at {}, lag {:.0f} ms {}", host_.name,
                     status.sender, status.head.number, describe(status.head.position),
                     describe(source.images.applying), to_ms(status.lag), status.trouble);
    vault_.audit.reported(source.folder(), status, source.images.applying);
  }
}

}  // namespace keel::sim
