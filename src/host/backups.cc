#include "host/backups.h"

#include <spdlog/spdlog.h>

#include "backup/deletions.h"
#include "backup/hostname_copies.h"
#include "backup/overseer.h"
#include "backup/revocation_copies.h"
#include "backup/sender.h"
#include "backup/store_folder.h"
#include "config/files.h"
#include "gateway/hostnames.h"
#include "host/background_pool.h"
#include "host/revocation_file.h"
#include "host/small_files.h"
#include "net/certificates.h"
#include "net/io_thread.h"
#include "os/descriptor.h"
#include "protocol/wire/reasons.h"
#include "storage/try.h"

namespace keel::host {
namespace {

constexpr int kLooksInRound = 4;
constexpr size_t kSendingThreads = 8;
constexpr const char* kDeletionsName = "backup-deletions";
constexpr const char* kLagsName = "backup-lags";
constexpr const char* kStoreName = "backup-store";
constexpr const char* kMarkedName = "backup-store-marked";
constexpr Duration kConfirmRevocationsEvery = 10min;
constexpr size_t kLargestFile = 64 * MiB;
constexpr Duration kConfirmBucketEvery = 60s;  // Each request costs money, and a bucket is not unmounted.
constexpr int kWishBits = 20;                  // A wish's number has its holder's generation above these.

}  // namespace

// All of it is for its own thread.
struct Backups::Clerk {
  Clerk(Backups& owner, std::shared_ptr<backup::ObjectStore> store)
      : owner(owner),
        services(owner.services_),
        world(make_world(std::move(store))),
        overseer(world, saved(kLagsName), saver(kLagsName)),
        deletions(world, saved(kDeletionsName), saver(kDeletionsName)) {
    if (saved(kMarkedName) == services.config.backup->location.store) world.store->demand_marker();
  }

  ~Clerk() {
    thread.stop();
    reader.stop();
    world.store->abandon();
  }

  std::string saved(const char* name) const {
    return read_file(services.config.log_dir / name, kLargestFile).value_or("");
  }

  std::function<void(std::string)> saver(const char* name) const {
    return [this, name](std::string text) {
      run_soon(services.files,
               std::bind_front(save_durably, services.config.log_dir / name, std::move(text)));
    };
  }

  backup::World make_world(std::shared_ptr<backup::ObjectStore> store) {
    const BackupConfig& config = *services.config.backup;
    return {.self = services.config.name,
            .key = config.public_key,
            .store = std::move(store),
            .read_bytes_per_s = config.read_mib_per_s * MiB,
            .confirm_every = config.location.is_url() ? kConfirmBucketEvery : backup::VmSender::kBatchEvery,
            .now = steady_now,
            .read =
                [this](backup::Job job) {
                  run_soon(reader.executor(), [this, job = then_step(std::move(job))] { run(job()); });
                },
            .send = [this](backup::Job job) { pool.run(then_step(std::move(job))); },
            .ask_for_look = [this] { services.on_core([&owner = owner] { owner.look(); }); },
            .replica_damaged =
                [this](const ImageProgress& before, const std::string& why) {
                  services.on_core(std::bind_front(&Backups::on_damage, &owner, before, why));
                }};
  }

  void run(std::function<void()> task) const { run_soon(thread.executor(), std::move(task)); }

  backup::Job then_step(backup::Job job) {
    return [this, job = std::move(job)] {
      return [this, then = job()] {
        then();
        sender.step();
        deletions.step();
      };
    };
  }

  void read_hostnames() {
    std::map<VmId, backup::Hostnames> by_vm;
    __uint128_t edition = 0;  // Each change raises one of its terms, and no record is ever removed.
    for (const gateway::Exposure& each : services.hostnames.all()) {
      edition += static_cast<uint64_t>(each.changed_ns);
      if (each.exposed) by_vm[each.vm_id][each.hostname] = to_stored(each.terms);
    }
    hostnames.set_own(fmt::format("{:020x}", edition), std::move(by_vm));
  }

  void see(backup::Look& look) {
    for (backup::Source& source : look.sources) {
      if (source.description) hostnames.describe(source.images.vm, *source.description);
    }
    sender.see(look);
    overseer.see(look);
    deletions.step();
  }

  void store_revocations() {
    const std::set<Revocation> all = services.tls.revocations().list();  // It only grows.
    const bool is_due =
        all.size() != revocations.stored || steady_now() > revocations.stored_at + kConfirmRevocationsEvery;
    if (all.empty() || !is_due || hindrance != "" || std::exchange(revocations.storing, true)) return;
    pool.run([this, all] {
      std::vector<std::string> lines;
      lines.reserve(all.size());
      for (const Revocation& each : all) lines.push_back(lines_of({each}));
      const Result<> stored =
          read_fingerprints(services.config.tls.ca).and_then([&](const auto& authorities) {
            return backup::store_revocations(*world.store, authorities, lines);
          });
      return [this, stored, count = all.size()] {
        revocations.storing = false;
        if (stored) return void(revocations = {.stored = count, .stored_at = steady_now()});
        if (!std::exchange(revocations.has_warned, true))
          spdlog::warn("the backups lack revocations: {}", stored.error().message);
      };
    });
  }

  // Until it has found the marker there. Once it may send, the senders meet the folder's errors for
  // themselves.
  void visit_folder(std::vector<HostId> hosts) {
    if (std::exchange(visiting, true)) return;
    pool.run([this, hosts = std::move(hosts)] {
      return [this, found = find_store(hosts)] {
        visiting = false;
        if (hindrance != "") hindrance = found ? "" : found.error().message;
        if (found == true) services.on_core([&owner = owner] { owner.store_found_ = true; });
      };
    });
  }

  // For any thread. Says whether the store has its marker, which one from before 0.7.0 gets only now.
  // A host never greets in a bare folder where it has once seen a store: hosts that share a machine would
  // share that too.
  Result<bool> find_store(const std::vector<HostId>& hosts) const {
    const std::string& path = services.config.backup->location.store;
    const bool seen = saved(kStoreName) == path;
    const bool was_marked = saved(kMarkedName) == path;
    const Result<backup::StoreFolder> folder = backup::StoreFolder::open(path);
    KEEL_TRY(folder);
    if (!was_marked && !folder->has_marker() && (!seen || folder->check(false)))
      KEEL_TRY(folder->greet(world.self, hosts));
    KEEL_TRY(folder->check(was_marked));
    if (!seen) save_durably(services.config.log_dir / kStoreName, path);
    if (!folder->has_marker()) return false;
    world.store->demand_marker();
    if (!was_marked) save_durably(services.config.log_dir / kMarkedName, path);
    return true;
  }

  std::map<HostId, BackupReports> reports_to_holders() const {
    if (!hindrance) return {};
    std::map<HostId, BackupReports> all = sender.reports();
    if (hindrance->empty()) return all;
    for (auto& [host, message] : all) {
      for (BackupReport& report : message.reports) {
        report.trouble = *hindrance;
        report.passing = false;
      }
    }
    return all;
  }

  void hold_round(const std::vector<VmStatus>& held) {
    backup::Overseer::Round round = overseer.oversee(held);
    std::map<HostId, BackupReports> reports = reports_to_holders();
    for (auto& [host, message] : round.orders) hostnames.add_to(message, host);
    for (auto& [host, message] : reports) hostnames.add_to(message);
    services.on_core(
        [&owner = owner, round = std::move(round), reports = std::move(reports), sent = sender.sent_bytes()] {
          for (const auto& [host, message] : round.orders) owner.services_.addresses.send(host, message);
          for (const auto& [host, message] : reports) owner.services_.addresses.send(host, message);
          owner.statuses_ = round.statuses;
          owner.sent_bytes_ = sent;
        });
  }

  Backups& owner;
  const Services& services;
  // These two share locks with the host's own work, and must not be left without a processor while they hold
  // one. They only copy bytes, and no faster than the pool takes them.
  IoThread thread{"keel-backup"};
  IoThread reader{"keel-backup-in"};
  BackgroundPool pool{"keel-backup-out", kSendingThreads, thread.executor()};
  const backup::World world;
  backup::Sender sender{world};
  backup::Overseer overseer;
  backup::Deletions deletions;
  backup::HostnameCopies hostnames;
  struct {
    size_t stored = 0;
    Time stored_at;
    bool storing = false;
    bool has_warned = false;
  } revocations;
  bool visiting = false;
  // Why this host may not send, or empty. Nothing until that is known.
  std::optional<std::string> hindrance =
      services.config.backup->location.is_url() ? std::optional<std::string>("") : std::nullopt;
};

Backups::Backups(const Services& services, std::shared_ptr<backup::ObjectStore> store)
    : services_(services),
      ticker_(services.core),
      store_found_(services.config.backup->location.is_url()),
      clerk_(std::make_unique<Clerk>(*this, std::move(store))) {
  ticker_.after({}, [this] { tick(); });
}

Backups::~Backups() = default;

void Backups::applying(VmId vm, Position previous, const Checkpoint& checkpoint) {
  const auto watched = watched_.find(vm);
  if (watched == watched_.end() || watched->second.chosen) applied_.push_back({vm, previous, checkpoint});
  if (watched != watched_.end()) watched->second.reached = checkpoint.position.number;
}

void Backups::tick() {
  ticker_.after(backup::Overseer::kRound / kLooksInRound, [this] { tick(); });
  if (!store_found_)
    clerk_->run(std::bind_front(&Clerk::visit_folder, clerk_.get(), services_.addresses.hosts()));
  mark_lost_originals();
  if (ticks_++ % kLooksInRound != 0) return look();
  // A host with a gateway does this anyway.
  if (!services_.config.gateway_address) services_.hostnames.refresh([](const Result<>&) {});
  clerk_->run([&clerk = *clerk_] {
    clerk.read_hostnames();
    clerk.store_revocations();
  });
  look();
  clerk_->run([&clerk = *clerk_, held = services_.node.report().vms] { clerk.hold_round(held); });
}

void Backups::note_originals(const std::vector<VmStatus>& held) {
  for (const VmStatus& vm : held) {
    if (!vm.replaces && (!vm.backup || vm.backup->head.number == 0)) continue;
    Watched& watched = watched_[vm.id];  // It may come and go between two looks.
    watched.images.name = vm.name;
    watched.replaces = vm.replaces;
    watched.stands_alone |= vm.unstarted == false && vm.backup && vm.backup->head.number != 0;
  }
}

void Backups::look() {
  note_deletions();
  backup::Look look{steady_now(), wall_clock_ns() / Duration(1ms).count(), std::exchange(applied_, {})};
  applied_.reserve(look.applied.size());
  decltype(watched_) present;
  for (ImageProgress& images : services_.node.image_progress()) {
    Watched& watched =
        present.insert(watched_.extract(watched_.try_emplace(images.vm).first)).position->second;
    if (auto source = watch(watched, std::move(images))) look.sources.push_back(std::move(*source));
  }
  watched_ = std::move(present);
  clerk_->run([&clerk = *clerk_, look = std::move(look)]() mutable { clerk.see(look); });
}

// The replica may be gone already.
void Backups::note_deletions() {
  for (auto& [vm, watched] : watched_) {
    const VmRecord* record = services_.node.known_record(watched.images.name);
    if (record != nullptr && record->shows_deleted(vm) && !std::exchange(watched.deleted, true))
      mark_deleted(*record, vm, watched);
  }
}

std::optional<backup::Source> Backups::watch(Watched& watched, ImageProgress images) {
  if (images.edition != watched.images.edition) watched.reader.reset();
  watched.images = images;
  const VmRecord* record = services_.node.known_record(images.name);
  if (record == nullptr) return backup::Source{std::move(images)};
  watched.chosen = record->id == images.vm && !record->goal.deleted &&
                   services_.config.backup->select.matches(record->name, record->goal.labels);
  if (!watched.chosen) return std::nullopt;
  if (!watched.reader && images.settled) {
    if (auto opened = services_.store.open_reader(images.vm)) watched.reader = std::move(*opened);
  }
  backup::Description description{images.sizes, record->goal.labels, record->goal.prefer_site,
                                  record->goal.run && record->goal.replaced_by.empty()};
  description.labels.erase(kRolloutLabel);
  description.network = record->goal.network;
  description.edition = fmt::format("{:016x}{:016x}", record->generation.value, record->revision);
  return backup::Source{std::move(images), watched.reader,         record->holder,
                        record->revision,  std::move(description), record->buried};
}

// A read that met a copy finds pages of any age, which is no damage.
void Backups::on_damage(const ImageProgress& before, const std::string& why) {
  const auto is_same = [&](const ImageProgress& now) {
    return now.vm == before.vm && now.settled && now.edition == before.edition;
  };
  if (std::ranges::any_of(services_.node.image_progress(), is_same))
    services_.node.replica_damaged(before.vm, why);
}

void Backups::notice(const HostId& from, const Message& message) {
  if (const auto* reports = std::get_if<BackupReports>(&message)) {
    clerk_->run([&clerk = *clerk_, from, reports = *reports] {
      clerk.hostnames.on(from, reports);
      clerk.overseer.on(from, reports);
    });
  }
  const auto* orders = std::get_if<BackupOrders>(&message);
  if (orders == nullptr) return;
  for (const BackupOrder& order : orders->orders) {
    const auto watched = watched_.find(order.vm);
    if (watched == watched_.end()) continue;
    const std::string& name = watched->second.images.name;
    const VmRecord* record = services_.node.known_record(name);
    if (record == nullptr || record->revision < order.revision) services_.addresses.send(from, Where{name});
  }
  clerk_->run([&clerk = *clerk_, orders = *orders, is_own = from == services_.config.name] {
    if (!is_own) clerk.overseer.on(orders);
    clerk.hostnames.on(orders);
    if (clerk.hindrance == "") clerk.sender.on(orders);
  });
}

void Backups::add_to(HostReport& report) {
  for (VmStatus& vm : report.vms) {
    if (const auto status = statuses_.find(vm.id); status != statuses_.end()) vm.backup = status->second;
  }
  note_originals(report.vms);
}

// A host that may be sending must stop before it marks, and a look does both.
void Backups::deleted(const VmRecord& tombstone) {
  watched_.contains(tombstone.id) ? look() : mark_deleted(tombstone, tombstone.id, {});
}

void Backups::mark_deleted(const VmRecord& record, VmId vm, const Watched& watched) {
  std::vector<VmId> originals = record.id == vm ? record.goal.originals : std::vector<VmId>{};
  if (watched.replaces) originals.push_back(watched.replaces);
  for (const VmId original : originals)
    originals_.push_back({original, record, wall_clock_ns() / Duration(1ms).count(), !watched.stands_alone});
  mark_lost_originals();
  clerk_->run([&clerk = *clerk_, name = record.name, generation = record.generation, vm,
               checkpoint = std::max(watched.reached, watched.images.applying.number)] {
    const int64_t time_ms = std::max(wall_clock_ns() / Duration(1ms).count(), clerk.sender.latest_ms(vm));
    clerk.deletions.add({name, vm}, {.time_ms = time_ms,
                                     .generation = generation,
                                     .begun = clerk.sender.has_begun(vm),
                                     .checkpoint = checkpoint});
  });
}

// An original that has a record is marked at its own deletion. Any other's cluster may be gone, and so never
// say so.
void Backups::mark_lost_originals() {
  if (originals_.empty() || std::exchange(asks_for_records_, true)) return;
  const auto listed = [this, asked = originals_.size()](const Result<std::vector<Entry>>& entries) {
    asks_for_records_ = false;
    if (!entries) return;
    std::set<VmId> living;
    for (const Entry& entry : *entries) {
      if (const Result<VmRecord> record = decode_record(entry); record && !record->goal.deleted)
        living.insert(record->id);
    }
    for (const Original& original : std::span(originals_).first(asked)) {
      if (living.contains(original.id)) continue;
      clerk_->run([&clerk = *clerk_, original] {
        clerk.deletions.add({original.copy.name, original.id}, {.time_ms = original.time_ms,
                                                                .generation = original.copy.generation,
                                                                .replaced = true,
                                                                .set_aside = original.set_aside});
      });
    }
    originals_.erase(originals_.begin(), originals_.begin() + static_cast<ptrdiff_t>(asked));
  };
  services_.leases.list(std::string(kVmKeyPrefix), life_.guard(listed));
}

Result<Backups::Wished> Backups::replace_base(const VmStatus& vm, uint64_t base) {
  const auto watched = watched_.find(vm.id);
  if (watched != watched_.end() && !watched->second.chosen)
    return fail(Errc::conflict, reason::kNotBackedUp, "backup.select does not choose {}",
                watched->second.images.name);
  if (watched == watched_.end() || !statuses_.contains(vm.id))
    return fail(Errc::unavailable, "its backup has not begun here yet");
  const BackupStatus& status = statuses_.at(vm.id);
  if (status.head.base != base) return Wished{status};
  uint64_t& wish = watched->second.wish;
  wish = std::max(wish, vm.generation.value << kWishBits) + 1;
  clerk_->run([&clerk = *clerk_, id = vm.id, wish] { clerk.overseer.replace_base(id, wish); });
  return Wished{status, wish};
}

}  // namespace keel::host
