#include "protocol/records/directory.h"

namespace keel {
namespace {

tl::unexpected<Error> unanswered(const Error& error) {
  return fail(Errc::unavailable, "no answer from the lease store: {}", error.message);
}

}  // namespace

const VmRecord* Directory::find(const std::string& name) const {
  const auto found = records_.find(name);
  return found == records_.end() ? nullptr : &found->second;
}

// A host that was cut off through a rebuild may tell of a VM that no record remembers, at any generation.
void Directory::learn(const VmRecord& record) {
  const VmRecord* known = find(record.name);
  const bool ordered = known == nullptr || known->id == record.id || known->follows(record) ||
                       record.follows(*known) ||
                       (known->goal.deleted && record.generation > known->generation);
  if (ordered) return keep(record);
  if (!disputed_.insert(record.name).second) return;
  read(record.name, [this, name = record.name](const Result<VmRecord>&) { disputed_.erase(name); });
}

void Directory::keep(const VmRecord& record) {
  VmRecord& known = records_[record.name];
  if (known.id == record.id && known.generation == record.generation && known.holder != record.holder)
    note_two_holders(record.name);
  if (known.id == record.id ? !record.follows(known) : known.follows(record)) return;
  known = record;
  if (const auto awaiting = awaiting_next_.extract(known.name)) {
    for (const HostId& host : awaiting.mapped()) network_.send(host, Announce{known});
  }
  on_change(known.name);
}

std::vector<VmRecord> Directory::all() const {
  std::vector<VmRecord> all;
  all.reserve(records_.size());
  for (const auto& [name, record] : records_) all.push_back(record);
  return all;
}

void Directory::read(const std::string& name, Callback<VmRecord> done, const ReplicaMeta* replica) {
  auto answer = [this, known = known_of(name, replica), done = std::move(done)](const Result<Entry>& entry) {
    done(entry ? take(*entry, known) : unanswered(entry.error()));
  };
  leases_.get(vm_key(name), life_.guard(std::move(answer)));
}

void Directory::note_two_holders(const std::string& name) {
  leases_.doubt(
      vm_key(name), [](const Entry&) { return true; },
      fmt::format("it has given a generation of {} to two hosts", name));
}

void Directory::read_floor(Callback<Generation> done) {
  leases_.get(kFloorKey, life_.guard([done = std::move(done)](const Result<Entry>& entry) {
    done(entry ? decode_floor(*entry) : unanswered(entry.error()));
  }));
}

void Directory::swap(const VmRecord& next, Callback<VmRecord> done, std::vector<Entry> conditions) {
  const Known known = known_of(next.name, nullptr);
  const bool claims = known.vm == next.id && next.generation > known.generation;
  leases_.swap_with_lives(
      std::move(conditions), vm_key(next.name), next.revision, encode_record(next),
      claims ? next.hosts() : std::vector<HostId>{},
      life_.guard([this, known, done = std::move(done)](const Result<Swapped>& swapped) {
        done(swapped ? take(swapped->now, known)
                     : fail(Errc::unknown, "no answer from the lease store: {}", swapped.error().message));
      }));
}

void Directory::compare(const HostId& peer, const Where& theirs) {
  const VmRecord* mine = find(theirs.name);
  if (mine == nullptr) return;
  if (mine->revision > theirs.known) network_.send(peer, Announce{*mine});
  if (mine->revision < theirs.known) network_.send(peer, Where{mine->name, mine->revision});
  if (mine->revision == theirs.known) awaiting_next_[theirs.name].insert(peer);
}

void Directory::announce(const VmRecord& before, const VmRecord& after) {
  for (const HostId& host : after.hosts()) network_.send(host, Announce{after});
  for (const HostId& host : before.hosts()) {
    if (!after.involves(host)) network_.send(host, Announce{after});
  }
}

Directory::Known Directory::known_of(const std::string& name, const ReplicaMeta* replica) const {
  const VmRecord* record = find(name);
  Known known = record != nullptr ? Known{record->id, record->generation, record->revision} : Known{};
  if (replica == nullptr) return known;
  if (record == nullptr || record->generation < replica->promised) known = {replica->vm, replica->promised};
  if (known.vm == replica->vm) known.roster = replica->seating.roster;
  return known;
}

bool Directory::Known::newer_than(const Result<VmRecord>& record) const {
  return record && record->id == vm &&
         (std::tie(record->generation, record->revision) < std::tie(generation, revision) ||
          record->roster < roster);
}

Result<VmRecord> Directory::take(const Entry& entry, const Known& known) {
  auto record = decode_record(entry);
  if (known.newer_than(record)) {
    const std::string why = fmt::format("it has an older record of {}", record->name);
    leases_.doubt(
        entry.key, [known](const Entry& now) { return known.newer_than(decode_record(now)); }, why);
    return fail(Errc::unknown, "the lease store may have gone back: {}", why);
  }
  if (record) keep(*record);
  return record;
}

}  // namespace keel
