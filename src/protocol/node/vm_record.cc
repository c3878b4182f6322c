// What a host does with a VM's record: catch up with it, or let the replica go.
#include "protocol/node/vm.h"

namespace keel {
namespace {

constexpr Duration kReadAgain = 1s;

}  // namespace

// Only a read of the lease store itself will do for either: an announcement can be of any age.
void Vm::refresh_record() {
  if (swapping_ || context_.now() < next_read_) return;
  next_read_ = Time::max();
  const auto take = [this, life = context_.life](const Result<VmRecord>& read) {
    const bool answered = read || read.error().code == Errc::not_found;
    const bool timely = life == context_.life && context_.trouble.empty();
    next_read_ = context_.now() + (!timely ? Duration{} : answered ? kReadAgain : timing::kRetry);
    store_trouble_ = read ? "" : read.error().message;
    if (answered && timely && !holder_ && !swapping_) on_read(read);
  };
  context_.directory.read(replica_.meta().name, life_.guard(take), &replica_.meta());
}

void Vm::on_read(const Result<VmRecord>& read) {
  const ReplicaMeta& meta = replica_.meta();
  if (read && read->id == meta.vm) replica_.catch_up_with(*read);
  // The name would be freed on the word of too few, if they relied on a mark that is void.
  if (read && read->id == meta.vm && read->goal.deleted && meta.seating.mark_is_void &&
      std::ranges::any_of(read->members, &Member::out)) {
    VmRecord tombstone = *read;
    for (Member& member : tombstone.members) member.out = false;
    return bury(std::move(tombstone));
  }
  if (read && read->shows_deleted(meta.vm)) return void(removable_ = true);
  if (read && unwanted_by(*read) && unwanted()) {
    removable_ = !meta.stamp;  // Then it has never been part of a commit.
    if (!removable_ && read->id == meta.vm) ask_whether_needed(*read);
    return;
  }
  // Only `seed` makes checkpoints of no generation.
  const Position last = replica_.log().last();
  const bool unpublished = record() == nullptr && !meta.stamp && !last.generation;
  if (!unpublished || (read && !read->goal.deleted)) return;
  // No record is written before all of the root is. A replica that a holder was filling has had one.
  if (meta.promised && meta.promised_to.value.empty() && meta.copying_over == 0) removable_ = true;
  if (!replica_.whole() || last.number == 0) return;
  // A program was stored for a record that has not appeared. It still may, so a tombstone must take its
  // place before the program can go.
  bury({.name = meta.name,
        .id = meta.vm,
        .sizes = meta.sizes,
        .generation = meta.promised,
        .holder = context_.self(),
        .buried = read ? read->buried_after_it() : std::vector<VmId>{},
        .revision = read ? read->revision : 0,
        .name_reused = read && read->has_used_name()});
}

// A record that has no part for this host could be an old one. A holder with three current members cannot.
void Vm::ask_whether_needed(const VmRecord& record) {
  const auto does_without = [this](const VmStatus& status) {
    return status.id == replica_.meta().vm && status.generation >= replica_.meta().promised &&
           status.fully_protected &&
           std::ranges::count(status.replicas, context_.self(), &FollowerStatus::host) == 0;
  };
  surveys_.start({record.holder}, record.name, kReadAgain / 2,
                 life_.guard([this, does_without](const std::map<HostId, HostReport>& reports) {
                   removable_ = !reports.empty() &&
                                std::ranges::any_of(reports.begin()->second.vms, does_without) &&
                                context_.trouble.empty() && !holder_ && !swapping_ && unwanted();
                 }));
}

}  // namespace keel
