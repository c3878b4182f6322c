#include "protocol/node.h"

#include <set>

#include "base/growth.h"
#include "protocol/devices/console.h"
#include "protocol/holder/places.h"
#include "protocol/limits.h"
#include "protocol/node/parts.h"
#include "protocol/node/primary_entry.h"
#include "protocol/program/declarations.h"
#include "protocol/releases/guest_sizes.h"
#include "protocol/releases/runs.h"

namespace keel {
namespace {

using GoalChange = std::function<Result<Goal>(const VmRecord&)>;

constexpr int kGoalTries = 8;

Result<> check_hosts(const std::vector<HostId>& hosts) {
  if (hosts.size() == kReplicas && std::set(hosts.begin(), hosts.end()).size() == kReplicas) return {};
  return fail(Errc::invalid, "a VM needs {} different hosts", kReplicas);
}

Result<Goal> checked(const Goal& goal) {
  if (const auto valid = check_hosts(goal.hosts); !valid) return pass_on(valid);
  if (goal.primary && std::ranges::count(goal.hosts, *goal.primary) == 0) {
    return fail(Errc::invalid, "a VM can move only to a host that is to have a replica of it");
  }
  return goal;
}

void swap_goal(Directory& directory, const VmRecord& seen, const GoalChange& change, bool fences,
               const std::vector<Entry>& conditions, int tries, const Callback<VmRecord>& done) {
  if (seen.goal.deleted) {
    directory.announce(seen, seen);
    return done(fail(Errc::not_found, "there is no VM named {}", seen.name));
  }
  auto goal = change(seen).and_then(checked);
  if (!goal) return done(pass_on(goal));
  const std::vector<Spare> spares = goal->spares;
  goal->set_hosts(std::exchange(goal->hosts, seen.goal.hosts));
  if (spares != seen.goal.spares) goal->spares = spares;  // They were chosen for the new hosts.
  // Only a claim clears a move, and a holder has no need to claim.
  if (goal->primary == seen.holder) goal->primary.reset();
  if (!goal->primary || goal->stopover == goal->primary) goal->stopover.reset();
  if (*goal == seen.goal && !fences) {
    directory.announce(seen, seen);
    return done(seen);
  }
  if (tries == 0) return done(fail(Errc::busy, "the record of {} keeps changing; try again", seen.name));
  VmRecord next = seen;
  next.goal = *goal;
  const auto swapped = [=, &directory](const Result<VmRecord>& now) {
    if (!now) return done(now);
    // A move to the holder is no change of the goal, and means something else under another holder.
    // The same revision means that a condition has failed, and nothing is fenced.
    if (now->id != next.id || now->goal != next.goal || now->revision == seen.revision ||
        (next.goal == seen.goal && now->holder != next.holder))
      return swap_goal(directory, *now, change, fences, conditions, tries - 1, done);
    directory.announce(seen, *now);
    done(now);
  };
  directory.swap(next, swapped, conditions);
}

void swap_sizes(Directory& directory, const VmRecord& seen, VmId vm, ImageSizes sizes,
                const std::vector<Entry>& conditions, int tries, const Callback<VmRecord>& done) {
  if (seen.id != vm || seen.goal.deleted) return done(fail(Errc::not_found, "{} was deleted", seen.name));
  if (holds(seen.sizes, sizes)) {
    directory.announce(seen, seen);
    return done(seen);
  }
  if (tries == 0) return done(fail(Errc::busy, "the record of {} keeps changing; try again", seen.name));
  VmRecord next = seen;
  next.sizes = larger_of(seen.sizes, sizes);
  const auto swapped = [=, &directory](const Result<VmRecord>& now) {
    now ? swap_sizes(directory, *now, vm, sizes, conditions, tries - 1, done) : done(now);
  };
  directory.swap(next, swapped, conditions);
}

}  // namespace

Node::Node(NodeConfig config, Ports ports, Recovered recovered)
    : parts_(std::make_unique<Parts>(std::move(config), ports, std::move(recovered))) {}

Node::~Node() = default;

void Node::tick() { parts_->tick(); }

void Node::receive(const HostId& from, Message message) { parts_->receive(from, std::move(message)); }

void Node::disk_failed(const std::string& why) { parts_->lives.fail(why); }

void Node::replica_damaged(VmId vm, const std::string& why) {
  // A replica that does not vote must hold still. The scrub will find the damage again.
  if (!parts_->context.trouble.empty()) return;
  if (Vm* found = parts_->find(vm)) found->replica().mark_damaged(why);
}

void Node::submit(Submission submission, Callback<Answer> done, std::function<bool()> caller_has_left) {
  parts_->router.submit(std::move(submission), std::move(done), std::move(caller_has_left));
}

void Node::read_record(const std::string& name, Callback<VmRecord> done) {
  parts_->context.directory.read(name, [name, done = std::move(done)](const Result<VmRecord>& record) {
    done(record && record->goal.deleted ? fail(Errc::not_found, "there is no VM named {}", name) : record);
  });
}

void Node::change_goal(const std::string& name, GoalChange change, Callback<VmRecord> done, bool fences,
                       std::vector<Entry> conditions) {
  Directory& directory = parts_->context.directory;
  directory.read(name, [&directory, fences, change = std::move(change), conditions = std::move(conditions),
                        done = std::move(done)](const Result<VmRecord>& seen) {
    seen ? swap_goal(directory, *seen, change, fences, conditions, kGoalTries, done) : done(seen);
  });
}

void Node::delete_settled(const std::string& name, GoalChange change, Callback<VmRecord> done,
                          std::vector<Entry> conditions) {
  const auto fencing = [this, name](GoalChange any, std::vector<Entry> its_conditions,
                                    Callback<VmRecord> changed) {
    change_goal(name, std::move(any), std::move(changed), /*fences=*/true, std::move(its_conditions));
  };
  pass_to(if_leased(parts_->primary(name)), done, [&](Primary& primary) {
    primary.lifecycle().deletion(fencing).add(std::move(change), std::move(conditions), std::move(done));
  });
}

void Node::survey(const std::vector<HostId>& hosts, const std::string& only_vm, Duration wait,
                  Surveys::Done done, bool when_held) {
  parts_->surveys.start(hosts, only_vm, wait, std::move(done), when_held);
}

void Node::survey_with_detours(const std::vector<HostId>& hosts, const std::string& only_vm, Duration wait,
                               Surveys::Done done) {
  parts_->surveys.start_with_detours(hosts, only_vm, wait, std::move(done));
}

void Node::survey_through(const std::map<HostId, HostId>& relays, Duration wait, Surveys::Done done) {
  parts_->surveys.start_through(relays, wait, std::move(done));
}

void Node::await_burial(const VmRecord& tombstone, Callback<> done) {
  parts_->burials.await(tombstone, std::move(done));
}

const VmRecord* Node::known_record(const std::string& name) const {
  return parts_->context.directory.find(name);
}

LeaseStore& Node::leases() { return parts_->context.leases; }

void Node::read_through(const HostId& host, std::string key, Callback<Entry> done) {
  parts_->context.leases.detour().get_through(host, std::move(key), std::move(done));
}

void Node::check_lease_store(Callback<> done) { parts_->context.leases.check({}, std::move(done)); }

bool Node::lease_store_is_old() const {
  const GuardedStore& leases = parts_->context.leases;
  return leases.seal() && !leases.in_service();
}

bool Node::awaits_lift() const {
  const std::optional<Seal>& seal = parts_->context.leases.seal();
  return seal && seal->awaits_lift();
}

Era Node::era() const { return parts_->context.leases.seal().value_or(Seal{}).era; }

HostReport Node::report(const std::string& only_vm) const { return parts_->report(only_vm); }

std::vector<ImageProgress> Node::image_progress() const {
  std::vector<ImageProgress> all;
  all.reserve(parts_->vms.size());
  for (const auto& [id, vm] : parts_->vms) all.push_back(vm->replica().image_progress());
  return all;
}

void NewVm::record_program() {
  if (!recorded.empty()) return;
  Journal journal;
  journal.record(program);
  if (has_many_outlets(program.environment)) journal.record(device::ManyOutlets{});
  if (!import_after) journal.record(pin(sizes));
  if (!import_after) journal.record(start_of(program, up_after));
  if (concurrency != 0) journal.record(concurrency_event(concurrency));
  Bytes shelved;
  if (!import_after) {
    Releases releases{.current = Release{1, program, up_after, std::max(start_within, up_after)}};
    releases.current->knows_root = true;
    if (declared::counts_as_job(program.environment)) {
      releases.current->run = declared::run(program.environment).value_or(runs::name_for(1));
      journal.record(runs::as_event(releases.current->run, std::nullopt));
    }
    if (!executable.empty()) {
      const shelf::Place place{.bytes = static_cast<uint32_t>(executable.size())};
      releases.current->executable = releases.in_use.emplace_back(place);
      shelved = shelf::write(place, executable.view());
    }
    journal.record(as_event(releases));
  }
  const Bytes devices = journal.take_changes();
  std::string both;
  both.reserve(image.size() + shelved.size() + devices.size());
  recorded = Bytes(std::move(both.append(image.view()).append(shelved.view()).append(devices.view())));
  image = recorded.slice(0, image.size());
}

void Node::create(NewVm vm, Callback<VmRecord> done) {
  Context& context = parts_->context;
  if (!limits::valid_name(vm.name)) return done(fail(Errc::invalid, "a VM's name is {}", limits::kNameRule));
  if (const auto valid = checked({vm.hosts, context.self()}); !valid) return done(pass_on(valid));
  if (!valid_changes(vm.image.view(), vm.sizes, Author::guest)) {
    return done(fail(Errc::invalid, "the program does not fit the VM"));
  }
  const std::string name = vm.name;
  context.directory.read(
      name, [this, vm = std::move(vm), done = std::move(done)](const Result<VmRecord>& old) {
        if (!old && old.error().code != Errc::not_found) return done(old);
        // In this order, because the floor rises before a tombstone goes.
        if (!old) {
          return parts_->context.directory.read_floor([this, vm, done](const Result<Generation>& floor) {
            floor ? parts_->create(vm, {.generation = *floor}, done) : done(pass_on(floor));
          });
        }
        if (!old->goal.deleted) return done(fail(Errc::conflict, "a VM named {} already exists", vm.name));
        parts_->burials.await(*old, [this, vm, old, done](const Result<>& gone) {
          gone ? parts_->create(vm, *old, done) : done(pass_on(gone));
        });
      });
}

void Node::force(const VmRecord& seen, Callback<VmRecord> done, bool holder_is_stuck) {
  Vm* vm = parts_->find(seen.id);
  if (vm == nullptr) return done(fail(Errc::conflict, "this host has no replica of {}", seen.name));
  vm->force(seen, std::move(done), holder_is_stuck);
}

void Node::leave() { parts_->context.leaving = true; }

void Node::stop() { parts_->lives.stop(); }

bool Node::stopped() const { return parts_->lives.stopped(); }

uint64_t Node::introductions() const { return parts_->lives.introductions(); }

const std::string& Node::reason_to_exit() const { return parts_->lives.reason_to_exit(); }

std::vector<Sighting> Node::sightings(const Submission& submission) const {
  const VmRecord* record = known_record(submission.vm);
  const auto& activities = parts_->context.activities;
  const auto found = record != nullptr ? activities.find(record->id) : activities.end();
  if (found == activities.end()) return {};
  return found->second.find(submission.client, submission.number, submission.owner);
}

void Node::trace(const Submission& submission, Callback<Fate> done) {
  pass_to(if_leased(parts_->primary(submission.vm)), done,
          [&](Primary& primary) { primary.reception().trace(submission, std::move(done)); });
}

void Node::grow(const VmRecord& seen, ImageSizes sizes, Callback<VmRecord> done,
                std::vector<Entry> conditions) {
  const auto swap = [this, seen, sizes, conditions = std::move(conditions),
                     done = std::move(done)](const Result<>& pinned) {
    pinned ? swap_sizes(parts_->context.directory, seen, seen.id, sizes, conditions, kGoalTries, done)
           : done(pass_on(pinned));
  };
  pass_to(if_leased(parts_->primary(seen.id)), swap, [&](Primary& primary) { primary.pin_sizes(swap); });
}

std::optional<VmMeasures> Node::measure(VmId vm) {
  Primary* primary = parts_->primary(vm);
  return primary != nullptr ? primary->bulkhead().ask([&] { return primary->measure(); }) : std::nullopt;
}

Result<ImageSizes> Node::guest_sizes(VmId vm) const {
  return read_from(parts_->primary(vm), [](const Primary& primary) { return primary.guest_sizes(); });
}

void Node::read_console(const std::string& name, const ConsoleQuery& query, Callback<ConsoleText> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.read_console(query, std::move(done)); });
}

std::vector<ConsoleEnd> Node::console_ends() const {
  std::vector<ConsoleEnd> ends;
  for (const auto& [id, vm] : parts_->vms) {
    ends.push_back(
        read_from(parts_->primary(id), std::mem_fn(&Primary::console_end)).value_or(ConsoleEnd{id}));
  }
  return ends;
}

void Node::note_console_filed(VmId vm, const ConsoleCursor& cursor) {
  if (Primary* primary = parts_->primary(vm))
    primary->bulkhead().run([&] { primary->note_console_filed(cursor); });
}

void Node::list_clients(const std::string& name, const std::string& after, Callback<ClientPage> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.reception().list_clients(after, std::move(done)); });
}

void Node::assign_client(const std::string& name, const std::string& client, const std::string& owner,
                         Callback<> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.reception().assign_client(client, owner, std::move(done)); });
}

void Node::forget_client(const std::string& name, const std::string& client, Callback<> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.reception().forget_client(client, std::move(done)); });
}

void Node::settle_old_names(const std::string& name, Callback<> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.reception().settle_old_names(std::move(done)); });
}

void Node::list_requests(const std::string& name, Callback<std::vector<OpenRequest>> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.reception().list_requests(std::move(done)); });
}

void Node::abandon_requests(const std::string& name, const RequestFilter& filter, Callback<size_t> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.reception().abandon_requests(filter, std::move(done)); });
}

void Node::mark_for_rollout(const std::string& name, uint64_t revision,
                            const std::optional<std::string>& base, Callback<> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.lifecycle().mark_for_rollout(revision, base, std::move(done)); });
}

void Node::set_concurrency(const std::string& name, uint32_t concurrency, Callback<> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.set_concurrency(concurrency, std::move(done)); });
}

void Node::defer_moves_to_pages(Time until) { parts_->context.next_move_to_pages = until; }

Result<uint64_t> Node::early_releases(VmId vm) const {
  return read_from(parts_->primary(vm),
                   [](const Primary& primary) { return count_early_releases(primary.state()); });
}

bool Node::knows_restart(VmId vm, uint64_t id) const {
  const auto knows = [id](Primary& primary) { return primary.lifecycle().knows_restart(id); };
  return read_from(parts_->primary(vm), knows).value_or(false);
}

Result<UnnamedRestarts> Node::unnamed_restarts(VmId vm) const {
  return read_from(parts_->primary(vm),
                   [](const Primary& primary) { return unnamed_restarts_in(primary.state()); });
}

Result<Releases> Node::releases(VmId vm) const {
  return read_from(parts_->primary(vm), [](const Primary& primary) { return releases_in(primary.state()); });
}

void Node::snapshot_disk(VmId vm, Callback<std::shared_ptr<const DiskSnapshot>> done) {
  pass_to(if_leased(parts_->primary(vm)), done,
          [&](Primary& primary) { primary.snapshot_disk(std::move(done)); });
}

void Node::restart(VmId vm, RestartRequest request, Callback<> done) {
  pass_to(if_leased(parts_->primary(vm)), done,
          [&](Primary& primary) { primary.lifecycle().begin_restart(std::move(request), std::move(done)); });
}

void Node::copy_in(VmId vm, uint64_t attempt, const std::vector<Bytes>& pieces, Callback<CopyVerdict> done) {
  pass_to(if_leased(parts_->primary(vm)), done,
          [&](Primary& primary) { primary.copy_in(attempt, pieces, std::move(done)); });
}

void Node::declare(VmId vm, const Environment& seen, const Environment& wanted, Callback<> done) {
  pass_to(if_leased(parts_->primary(vm)), done,
          [&](Primary& primary) { primary.lifecycle().declare(seen, wanted, std::move(done)); });
}

void Node::owed_swaps(const std::string& name, const Acknowledgement& seen, Callback<DebtReport> done) {
  pass_to(if_leased(parts_->primary(name)), done,
          [&](Primary& primary) { primary.owed_swaps(seen, std::move(done)); });
}

Result<std::optional<Program>> Node::program(VmId vm) const {
  return read_from(parts_->primary(vm), [](const Primary& primary) { return primary.state().program; });
}

void Node::import_part(VmId vm, uint64_t number, Bytes changes, Callback<> done) {
  pass_to(parts_->primary(vm), done,
          [&](Primary& primary) { primary.import_part(number, std::move(changes), std::move(done)); });
}

void Node::amend_import(VmId vm, const Amendment& amendment, Callback<> done) {
  pass_to(if_leased(parts_->primary(vm)), done,
          [&](Primary& primary) { primary.amend_import(amendment, std::move(done)); });
}

void Node::end_import(VmId vm, uint64_t parts, std::vector<DeviceEvent> events, Callback<> done) {
  pass_to(parts_->primary(vm), done,
          [&](Primary& primary) { primary.end_import(parts, std::move(events), std::move(done)); });
}

}  // namespace keel
