#include "protocol/node/lives.h"

namespace keel {
namespace {

constexpr Duration kBetweenNews = 500ms;
constexpr Duration kBetweenPositions = 5s;
constexpr int kPromptWrites = 4;  // So that a VM that is seldom asked has each commit noted at once.
constexpr Duration kAllRecordsKnown = 1min;
constexpr const char* kStarting = "waiting for the lease store, to begin this host's new life";

// A disk that has lost records cannot tell which VMs they were of, so its doubt has no end. All its later ids
// begin with this mark, which is thus stored in the same write as the id, and is kept by every release.
constexpr uint64_t kLostRecordsMark = 0xda3a6e;
constexpr int kBitsAfterMark = 40;

bool shows_lost_records(DiskId id) { return id.value >> kBitsAfterMark == kLostRecordsMark; }

DiskId new_disk_id(Context& context) {
  const uint64_t random = context.ports.clock.random();
  return {context.lost_records ? kLostRecordsMark << kBitsAfterMark | random >> (64 - kBitsAfterMark)
                               : random};
}

}  // namespace

Lives::Lives(Context& context, const Recovered& recovered, Hooks hooks)
    : context_(context),
      hooks_(std::move(hooks)),
      boot_{context.ports.clock.random()},
      found_(recovered.identity),
      identity_(found_),
      saved_serial_(identity_.boots),
      damage_(recovered.damage),
      position_at_start_(context.ports.store.position()),
      in_memory_(context.ports.evidence.read()) {
  // That life's own guests needed no pulse, and had been given only so much of their leases.
  if (const auto left = context_.ports.evidence.read_grants())
    grants_end_ = context_.now() + std::max(*left, timing::kGivenAhead);
  context_.disk = identity_.id;
  context_.trouble = kStarting;
  // Before there were eras a disk counted starts that the lease store never saw.
  const bool noted = identity_.boots >= first_serial(Era{1});
  context_.leases.expect(noted ? identity_.boots : recovered.replicas.empty() ? 0 : 1);
  context_.leases.on_checked = [this] { on_checked(); };
  context_.leases.vet = std::bind_front(&Lives::check_owner, this);
  context_.on_lone_commit = lifetime_.guard([this] {
    new_commits_ = true;
    write_if_due();
  });
  context_.lost_records = !damage_.empty() || shows_lost_records(identity_.id);
  // Recovery has already dropped the damaged part, so the old id must not outlive this start.
  if (!damage_.empty()) {
    context_.disk = identity_.id = new_disk_id(context_);
    context_.ports.store.save_identity(identity_, [] {});
  }
  context_.leases.tick();
}

void Lives::enter(Stage stage, std::string trouble) {
  const bool was_living = std::exchange(stage_, stage) == Stage::living;
  stage_lifetime_.renew();
  unwritten_.reset();
  next_write_ = kLongAgo;
  context_.trouble = std::move(trouble);
  if (was_living) hooks_.ended();
}

void Lives::exit(std::string why) {
  context_.note(EventKind::host_superseded, why);
  reason_to_exit_ = why;
  enter(Stage::over, std::move(why));
}

void Lives::fail(const std::string& why) {
  // Its guests go on, until they have been handed over.
  stage_ = Stage::over;
  enter(Stage::over, "the disk is out of service: " + why);
  context_.note(EventKind::disk_failed, why);
}

void Lives::on_newer_life(const HostId& according_to) {
  if (stage_ != Stage::living) return;
  exit(
      fmt::format("{} knows of a newer life of {}: another daemon has started under this name, or the host "
                  "was declared lost",
                  according_to, context_.self()));
}

// Another host's disk would pass for proof that the lease store is old. To give it a new id instead would rob
// that host of its replicas, if the two were only mixed up.
void Lives::check_owner(const LifeRecord& own, const Callback<>& done) {
  if (!identity_.id || own.disk == identity_.id) return done({});
  context_.leases.list(
      std::string(kLifeKeyPrefix), lifetime_.guard([this, done](const Result<std::vector<Entry>>& all) {
        if (!all) return done(pass_on(all));
        const auto owner = std::ranges::find(*all, identity_.id, [](const Entry& entry) {
          return decode_life(entry).value_or(LifeRecord{}).disk;
        });
        if (owner == all->end() || owner->key == life_key(context_.self())) return done({});
        exit(
            fmt::format("the data directory is that of {}: put back the one of {}, or empty it and run "
                        "`keeld init-disk`",
                        owner->key.substr(kLifeKeyPrefix.size()), context_.self()));
        done(keel::fail(Errc::unavailable, "{}", reason_to_exit_));
      }));
}

void Lives::on_checked() {
  const LifeRecord& stored = context_.leases.own_record();
  const Seal& seal = *context_.leases.seal();
  if (context_.life && stored.life >= context_.life && stored.boot != boot_ && reason_to_exit_.empty()) {
    return exit(stored.lost ? fmt::format("an operator has declared {} lost", context_.self())
                            : fmt::format("another daemon has started as {}, at {}", context_.self(),
                                          stored.address));
  }
  if (const Result<> admitted = seal.admits(own_versions()); !admitted && reason_to_exit_.empty())
    return exit(admitted.error().message);
  if (reason_to_exit_.empty()) context_.ports.store.allow_level(seal.level);
  if (stage_ >= Stage::stopping || !has_no_rival(stored) || !has_its_place(stored)) return;
  // A rebuild needs its address, and a lift its version, although it cannot begin a life. The store may have
  // been restored again between two checks that both find a rebuild.
  const std::pair seen{seal.state, context_.leases.seal_revision()};
  if (std::exchange(introduced_in_, seen) != seen &&
      (seal.state != Seal::State::intact || seal.awaits_lift()))
    ++introductions_;
  if (seal.state == Seal::State::rebuilding) {
    if (stage_ != Stage::held) enter(Stage::held, "the lease store is being rebuilt");
    return;
  }
  const bool outdated =
      stage_ >= Stage::registering && era_of(unwritten_.value_or(record_).serial) < seal.era;
  if (stage_ == Stage::held || outdated) enter(Stage::waiting, kStarting);
  if (stage_ != Stage::waiting) return;
  if (const Result<> usable = context_.leases.in_service(); !usable) {
    context_.trouble = usable.error().message;
    return;
  }
  if (seal.awaits_lift()) {
    context_.trouble = fmt::format(
        "the cluster is at level {}, so all its hosts must be upgraded together: stop every older daemon, or "
        "put this host's earlier release back. If the others run 0.6.0, `keel host raise-level` will do",
        seal.level);
    return;
  }
  register_after(stored);
}

// A daemon that listens at the last one's address cannot be its rival.
bool Lives::has_no_rival(const LifeRecord& before) {
  if (before.address.empty() || before.address == context_.config.address || before.left ||
      before.life <= std::max(found_gone_, context_.life)) {
    return true;
  }
  if (std::exchange(probing_, true)) return false;
  context_.config.probe(before.address, lifetime_.guard([this, before](bool answers) {
    probing_ = false;
    if (answers) {
      return exit(
          fmt::format("{} is already running, at {}: stop that daemon first, or give this host another name",
                      context_.self(), before.address));
    }
    found_gone_ = before.life;
    on_checked();
  }));
  return false;
}

// Before the host tells a rebuild of its replicas, too.
bool Lives::has_its_place(const LifeRecord& before) {
  if (stage_ == Stage::renewing) return false;
  if (context_.life || stage_ >= Stage::registering) return true;
  const StoreAge age = is_old_copy(before)   ? StoreAge::old
                       : evidence_of(before) ? StoreAge::current
                                             : StoreAge::unknown;
  const PlaceVerdict verdict = judge_place(context_.config.place, found_, age, before);
  if (verdict == PlaceVerdict::disowned) {
    enter(Stage::over, "its store has another place");
    context_.note(EventKind::host_superseded, context_.trouble);
    context_.config.on_disowned();
    return false;
  }
  if (verdict == PlaceVerdict::own || identity_.id != found_.id) return true;
  // The old id must be gone from the disk before the record names this place, or a crash would bring it back.
  enter(Stage::renewing, kStarting);
  damage_ = "the adopted store cannot show that it is current";
  context_.disk = identity_.id = new_disk_id(context_);
  context_.ports.store.save_identity(identity_, stage_lifetime_.guard([this] {
    enter(Stage::waiting, kStarting);
    on_checked();
  }));
  return false;
}

// It must be the very last life's, so that this life's swap uses it up. A rebuild makes all evidence void.
std::optional<Evidence> Lives::evidence_of(const LifeRecord& before) const {
  const std::optional<Evidence>& evidence = before.left ? before.left : in_memory_;
  const bool current = evidence && evidence->life == before.life && evidence->disk == identity_.id &&
                       era_of(before.serial) == context_.leases.seal()->era;
  return current ? evidence : std::nullopt;
}

std::string Lives::sign_of_loss(const LifeRecord& before) const {
  if (!damage_.empty()) return damage_;
  if (!identity_.id) return before.serial == 0 ? kHostIsNew : "the disk is empty";
  return is_old_copy(before) ? "the disk is an old copy" : "";
}

bool Lives::is_old_copy(const LifeRecord& before) const {
  if (before.serial < identity_.boots || !before.disk) return false;  // The record is from before a rebuild.
  // The host has used another meanwhile. This one is old at worst, and has no evidence.
  if (before.disk != identity_.id) return false;
  const std::optional<Evidence> evidence = evidence_of(before);
  return identity_.boots < before.follows || (!context_.life && position_at_start_ < before.reached) ||
         (evidence && (identity_.boots < evidence->life.value || position_at_start_ < evidence->position));
}

void Lives::register_after(const LifeRecord& before) {
  const std::string loss = sign_of_loss(before);
  inherited_ = loss.empty() ? evidence_of(before) : std::nullopt;
  // Only RAM shows that the last life ran on this machine, and so had ended when this daemon started.
  if (!inherited_ || !in_memory_ || in_memory_->life != before.life) grants_end_.reset();
  if (!loss.empty()) {
    context_.note(EventKind::disk_renewed, loss);
    context_.disk = identity_.id = new_disk_id(context_);
    damage_.clear();
  }
  context_.was_lost = context_.was_lost || before.lost;
  enter(Stage::registering, kStarting);
  // A lease store that was rebuilt has forgotten notes that this daemon still has.
  for (const auto& [vm, commit] : before.commits)
    context_.lone_commits[vm] = later_commit(context_.lone_commits[vm], commit);
  const uint64_t serial = std::max(before.serial, first_serial(context_.leases.seal()->era)) + 1;
  unwritten_ = {.serial = serial,
                .life = {serial},
                .boot = boot_,
                .disk = identity_.id,
                .follows = saved_serial_,
                .address = context_.config.address,
                .revision = before.revision,
                .version = own_versions().newest,
                .unknown = before.unknown,
                .reached = before.disk == identity_.id ? before.reached : 0,
                .commits = context_.lone_commits,
                .place = context_.config.place.id};
  if (before.version >= kSeventhLevel) {
    const bool moved_on = before.place != unwritten_->place && before.disk != identity_.id;
    unwritten_->former_place = moved_on ? before.place : before.former_place;
    unwritten_->earlier_places = before.places_left();
    for (const PlaceId place : {unwritten_->place, unwritten_->former_place})
      unwritten_->earlier_places.erase(place);
  }
  write();
}

void Lives::tick() {
  context_.leases.tick();
  probe_disk();
  note_position();
  write_if_due();
}

void Lives::write_if_due() {
  const Time now = context_.now();
  if (now < next_write_) return;
  const bool leaving = stage_ == Stage::stopping && !hooks_.writing();
  const bool due = context_.claims_come_first()
                       ? new_commits_ && now >= std::max(next_news_, context_.many_lost_at + kBetweenNews)
                       : (news_ && now >= next_news_) ||
                             (new_commits_ && commits_paid_until_ < now + (kPromptWrites - 1) * kBetweenNews);
  if (!unwritten_ && (leaving || (stage_ == Stage::living && due)) && context_.leases.in_service()) {
    news_ = false;
    unwritten_ = record_;
    ++unwritten_->serial;
    unwritten_->began = record_.first_revision();
    if (std::exchange(new_commits_, false))
      commits_paid_until_ = std::max(commits_paid_until_, now) + kBetweenNews;
    forget_old_commits();
    unwritten_->commits = context_.lone_commits;
    unwritten_->reached = std::max(record_.reached, positions_.front());
    if (leaving) unwritten_->left = context_.evidence();
  }
  if (unwritten_) write();
}

// A takeover reads only the records of a VM's own hosts.
void Lives::forget_old_commits() {
  if (context_.lone_commits.empty() || context_.now() < began_at_ + kAllRecordsKnown) return;
  std::set<VmId> own;
  for (const VmRecord& record : context_.directory.all()) {
    if (!record.goal.deleted && record.involves(context_.self())) own.insert(record.id);
  }
  std::erase_if(context_.lone_commits, [&](const auto& commit) { return !own.contains(commit.first); });
}

// While a member is out, commits are on two disks alone, and only the lease store could show that both were
// put back. It is told a position of some seconds ago, since a disk that is known to be old loses its votes.
void Lives::note_position() {
  if (stage_ != Stage::living || context_.now() < next_position_) return;
  next_position_ = context_.now() + kBetweenPositions;
  positions_ = {positions_.back(), context_.ports.store.position()};
  if (positions_.front() <= record_.reached) return;
  news_ = news_ || std::ranges::any_of(context_.directory.all(), [this](const VmRecord& record) {
            return !record.goal.deleted && record.member_on(context_.self()) != nullptr &&
                   std::ranges::any_of(record.members, &Member::out);
          });
}

// Saving the identity again changes nothing, and takes the way that every checkpoint takes.
void Lives::probe_disk() {
  const Time now = context_.now();
  // A disk that finishes other writes needs no test, however long its queue is.
  if (const uint64_t position = context_.ports.store.position();
      std::exchange(position_seen_, position) != position) {
    next_probe_ = now + timing::kProbe;
    if (context_.disk_probed_since) context_.disk_probed_since = now;
  }
  if (stage_ != Stage::living || context_.disk_probed_since || now < next_probe_) return;
  next_probe_ = now + timing::kProbe;
  if (context_.ports.store.free_bytes() < kLeastFreeDisk) return;
  context_.disk_probed_since = now;
  context_.ports.store.save_identity(identity_,
                                     lifetime_.guard([this] { context_.disk_probed_since.reset(); }));
}

void Lives::write() {
  next_write_ = Time::max();
  context_.leases.swap(life_key(context_.self()), unwritten_->revision, encode_life(*unwritten_),
                       stage_lifetime_.guard([this](const Result<Swapped>& swapped) {
                         next_write_ = context_.now() + (swapped ? Duration{} : timing::kRetry);
                         if (swapped) on_written(decode_life(swapped->now).value_or(LifeRecord{}));
                       }));
}

void Lives::on_written(const LifeRecord& now) {
  const LifeRecord wanted = *std::exchange(unwritten_, std::nullopt);
  if (now.boot != boot_ || now.life != wanted.life || now.serial < wanted.serial) {
    // A check says whether that was a rival's doing, or the store has gone back.
    if (stage_ == Stage::registering) enter(Stage::waiting, kStarting);
    if (stage_ == Stage::stopping) stage_ = Stage::over;
    next_write_ = context_.now() + timing::kRetry;
    return context_.leases.check({}, [](const Result<>&) {});
  }
  record_ = now;
  context_.leases.expect(now.serial);
  if (stage_ == Stage::stopping) {
    if (now.left) stage_ = Stage::over;
    return;
  }
  identity_.boots = now.serial;
  next_news_ = context_.now() + kBetweenNews;
  std::function<void()> then = [] {};
  if (stage_ != Stage::living) {
    stage_ = Stage::saving;
    then = stage_lifetime_.guard([this] { begin(); });
  }
  context_.ports.store.save_identity(identity_, lifetime_.guard([this, serial = now.serial, then] {
    saved_serial_ = serial;
    then();
  }));
}

void Lives::begin() {
  stage_ = Stage::living;
  context_.life = record_.life;
  began_at_ = context_.now();
  ++introductions_;
  context_.trouble.clear();
  context_.earlier_grants_end = std::exchange(grants_end_, std::nullopt);
  if (context_.earlier_grants_end)
    context_.ports.pulse.answer_for_grants(*context_.earlier_grants_end - context_.now(), context_.now());
  hooks_.began(inherited_);
  context_.ports.evidence.write(context_.evidence());
  context_.ports.pulse.keep_evidence_in(&context_.ports.evidence);
  context_.note(EventKind::host_ready,
                fmt::format("disk {}, life {}; {} replicas are suspect", to_hex(identity_.id.value),
                            context_.life, context_.suspects.size()));
}

void Lives::stop() {
  if (stage_ >= Stage::stopping) return;
  const bool useful = stage_ == Stage::living && context_.leases.in_service();
  enter(useful ? Stage::stopping : Stage::over, "it is shutting down");
  tick();
}

}  // namespace keel
