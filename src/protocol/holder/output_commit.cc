#include "protocol/holder/output_commit.h"

#include "protocol/holder/import.h"
#include "protocol/limits.h"

namespace keel {
namespace {

// Retries go on arriving while a VM has no quorum, and their answers wait with the rest.
constexpr size_t kMaxHeld = 4 * limits::kOpenRequests;

}  // namespace

OutputCommit::OutputCommit(Tenure& tenure, const Devices& devices)
    : tenure_(tenure),
      group_(tenure.group),
      devices_(devices),
      pacer_(tenure.context, tenure.local, tenure.group) {}

void OutputCommit::cut(Bytes changes, Haste haste) {
  check_sound();
  Journal& journal = tenure_.journal;
  ties::add(journal, tenure_.activity.take_ties());
  note_eighth_level(journal);
  std::string pages;
  for (Device* device : devices_) {
    std::string own = device->record(group_.log().last().number + 1);
    pages.empty() ? void(pages = std::move(own)) : void(pages += own);
  }
  Bytes of_devices = journal.take_changes();
  if (!pages.empty()) of_devices = Bytes(std::move(pages.append(of_devices.view())));
  group_.append(std::move(changes), std::move(of_devices), haste);
  pacer_.cut(haste);
  for (Device* device : devices_) {
    if (Action send = device->release()) after_commit(std::move(send));
  }
}

void OutputCommit::cut_if_changed() {
  if (tenure_.journal.changed()) cut();
}

void OutputCommit::after_commit(Action action) {
  check_sound();
  // Events not yet in the log will be in its next checkpoint.
  const CheckpointNumber number = group_.log().last().number + (tenure_.journal.changed() ? 1 : 0);
  if (number > group_.committed() || !tenure_.replicated())
    return held_.push_back({number, std::move(action)});
  // No commit will show that this is still the VM's primary, so only the lease can.
  tenure_.leased() ? action() : awaiting_lease_.push_back(std::move(action));
}

void OutputCommit::commit_change(Action then) {
  cut_if_changed();
  after_commit(std::move(then));
}

void OutputCommit::commit_change(Result<> result, Callback<> done) {
  commit_change([done = std::move(done), result = std::move(result)] { done(result); });
}

void OutputCommit::once_in_images(CheckpointNumber number, Action action) {
  awaiting_images_.push_back({number, std::move(action)});
}

void OutputCommit::snapshot_disk(Callback<std::shared_ptr<const DiskSnapshot>> done) {
  once_in_images(group_.log().last().number,
                 [this, done = std::move(done)] { tenure_.local.snapshot_disk(done); });
}

void OutputCommit::advance_commit_point() {
  group_.commit([this](CheckpointNumber number) {
    const Context& context = tenure_.context;
    const Log& log = group_.log();
    const Duration took = context.now() - log.pushed_at(number);
    pacer_.committed();
    tenure_.activity.committed(number, log.at(number).size(), context.now(), [this, number](Time arrived) {
      tenure_.context.ports.observer.waited(group_.stages_of(number, arrived));
    });
    context.ports.observer.committed(log.at(number).size(), took);
  });
}

void OutputCommit::release_committed() {
  advance_commit_point();
  if (!tenure_.replicated()) return;
  while (!held_.empty() && held_.front().number <= group_.committed()) {
    check_sound();
    const Held held = std::move(held_.front());
    held_.pop_front();
    held.action();
  }
  if (tenure_.leased()) {
    for (const Action& action : std::exchange(awaiting_lease_, {})) {
      check_sound();
      action();
    }
  }
}

void OutputCommit::pump() {
  KEEL_ASSERT_VM(tenure_.replicated());
  for (Device* device : devices_) {
    check_sound();
    device->pump(group_.lease_deadline());
  }
}

void OutputCommit::release_for_images() {
  for (; !awaiting_images_.empty(); awaiting_images_.pop_front()) {
    if (tenure_.local.images_will_hold() < awaiting_images_.front().number) return group_.tell_commit();
    check_sound();
    awaiting_images_.front().action();
  }
}

bool OutputCommit::is_full() const { return held_.size() + awaiting_lease_.size() >= kMaxHeld; }

std::vector<PendingOutput> OutputCommit::pending() const {
  std::vector<PendingOutput> all;
  for (const Device* device : devices_) device->add_pending(all);
  return all;
}

}  // namespace keel
