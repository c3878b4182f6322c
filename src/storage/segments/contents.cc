#include "storage/segments/contents.h"

namespace keel::storage::segments {

bool Contents::add(const Record& record, const Extents& body) {
  if (!catalog.add(record)) return false;
  if (const auto* append = std::get_if<AppendRecord>(&record)) replicas.at(append->vm).bodies.push_back(body);
  if (const auto* meta = std::get_if<MetaRecord>(&record)) replicas.try_emplace(meta->meta.vm);
  if (const auto* remove = std::get_if<RemoveRecord>(&record)) replicas.erase(remove->vm);
  if (const auto* reset = std::get_if<ResetRecord>(&record)) replicas.at(reset->vm).bodies.clear();
  if (const auto* cut = std::get_if<CutRecord>(&record)) {
    replicas.at(cut->vm).bodies.resize(catalog.replicas.at(cut->vm).log.size());
  }
  return true;
}

bool Contents::fill_hole(VmId vm, const Checkpoint& checkpoint, const Extents& body) {
  const auto replica = catalog.replicas.find(vm);
  if (replica == catalog.replicas.end()) return false;
  std::deque<LogEntry>& log = replica->second.log;
  const size_t at = checkpoint.position.number - replica->second.applied.number - 1;
  if (at >= log.size() || log[at].checkpoint.position != checkpoint.position) return false;
  log[at].checkpoint = checkpoint;
  replicas.at(vm).bodies.at(at) = body;
  return true;
}

void Contents::mark_applied(VmId vm) {
  catalog.replicas.at(vm).mark_applied(1);
  replicas.at(vm).bodies.pop_front();
}

stored::Root Contents::root(uint64_t serial, uint64_t salt, LogEnd end) const {
  stored::Root root;
  root.set_serial(serial);
  root.set_salt(salt);
  root.set_sequence(end.sequence);
  root.set_address(end.address);
  root.set_run(end.run);
  root.set_position(catalog.position);
  root.set_damage(catalog.damage);
  *root.add_records() = to_stored(catalog.identity);
  for (const auto& [vm, replica] : catalog.replicas) {
    *root.add_records() = to_stored(MetaRecord{replica.meta, replica.images});
    *root.add_records() = to_stored(ResetRecord{vm, replica.applied, true});
    auto body = replicas.at(vm).bodies.begin();
    for (const LogEntry& entry : replica.log) {
      stored::Record& record = *root.add_records() = to_stored(AppendRecord{vm, entry});
      add_extents(*record.mutable_body(), *body++);
    }
  }
  return root;
}

void add_leaves(stored::Root& root, VmId vm, const Leaves& leaves) {
  stored::Root::Replica& replica = *root.add_replicas();
  replica.set_vm(vm.value);
  replica.set_pages(leaves.pages);
  for (const auto& [number, place] : leaves.places) {
    stored::Root::LeafPlace& stored = *replica.add_leaves();
    stored.set_number(number);
    stored.set_sum(place.sum);
    add_extents(*stored.mutable_extents(), place.extents);
    add_extents(*stored.mutable_mirror(), place.mirror);
  }
}

void add_segment(stored::Root& root, uint64_t number, const Segment& segment, const Nonces& nonces) {
  if (!segment.written) return;
  stored::Root::Segment& stored = *root.add_segments();
  stored.set_number(number);
  stored.set_live(segment.live);
  stored.set_first_sum(segment.first_sum);
  stored.set_last_address(segment.last_address);
  stored.set_last_sum(segment.last_sum);
  for (const Stretch& stretch : nonces.in_segment(number)) {
    stored::Root::Stretch& added = *stored.add_stretches();
    added.set_address(stretch.address);
    added.set_nonce(stretch.nonce);
  }
}

std::shared_ptr<const Leaves> leaves_of(const stored::Root::Replica& replica) {
  auto leaves = std::make_shared<Leaves>();
  leaves->pages = replica.pages();
  for (const stored::Root::LeafPlace& leaf : replica.leaves()) {
    leaves->places[leaf.number()] = {extents_of(leaf.extents()), leaf.sum(), extents_of(leaf.mirror())};
    for (const stored::Extent& extent : leaf.extents()) leaves->bytes += 2 * uint64_t{extent.size()};
  }
  return leaves;
}

}  // namespace keel::storage::segments
