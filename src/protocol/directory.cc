#include "protocol/directory.h"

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

void Directory::learn(const VmRecord& record) {
  VmRecord& known = records_[record.name];
  if (std::tie(record.generation, record.revision) <= std::tie(known.generation, known.revision)) return;
  known = record;
  on_change(known.name);
}

void Directory::read(const std::string& name, Callback<VmRecord> done) {
  leases_.get(vm_key(name), life_.guard([this, done = std::move(done)](const Result<Entry>& entry) {
    done(entry ? take(*entry) : unanswered(entry.error()));
  }));
}

void Directory::read_floor(Callback<Generation> done) {
  leases_.get(kFloorKey, life_.guard([done = std::move(done)](const Result<Entry>& entry) {
    done(entry ? decode_floor(*entry) : unanswered(entry.error()));
  }));
}

void Directory::swap(const VmRecord& next, Callback<VmRecord> done) {
  leases_.swap(
      vm_key(next.name), next.revision, encode_record(next),
      life_.guard([this, done = std::move(done)](const Result<Swapped>& swapped) {
        done(swapped ? take(swapped->now)
                     : fail(Errc::unknown, "no answer from the lease store: {}", swapped.error().message));
      }));
}

void Directory::compare(const HostId& peer, const Where& theirs) {
  const VmRecord* mine = find(theirs.name);
  if (mine == nullptr) return;
  if (mine->revision > theirs.known) network_.send(peer, Announce{*mine});
  if (mine->revision < theirs.known) network_.send(peer, Where{mine->name, mine->revision});
}

void Directory::announce(const VmRecord& before, const VmRecord& after) {
  for (const HostId& host : after.hosts()) network_.send(host, Announce{after});
  for (const HostId& host : before.hosts()) {
    if (!after.involves(host)) network_.send(host, Announce{after});
  }
}

Result<VmRecord> Directory::take(const Entry& entry) {
  auto record = decode_record(entry);
  if (record) learn(*record);
  return record;
}

}  // namespace keel
