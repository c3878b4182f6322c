#include "host/hostname_keeper.h"

#include "host/api/forward.h"
#include "protocol/wire/senders.h"

namespace keel::host {
namespace {

using gateway::Exposure;

constexpr Duration kAwaitVm = 8s;  // Several failovers.
// Neither a VM with many hostnames nor strangers who invent them may crowd out other work.
constexpr size_t kMostAtOnce = 64;

HostnameTerms terms_of(const Exposure& exposure) {
  const std::set<uint32_t>& statuses = exposure.terms.no_effect_statuses;
  return {.edition = {exposure.hostname, exposure.changed_ns},
          .key_lifetime = std::chrono::seconds(exposure.terms.key_lifetime_s),
          .freeing_statuses = {statuses.begin(), statuses.end()},
          .record = encode(exposure)};
}

// The host that said so may have been behind.
void confirm_gone(const Services& services, const Exposure& exposure, const Callback<>& done) {
  read_record(services, exposure.vm, [id = exposure.vm_id, done](const Result<VmRecord>& record) {
    if (record ? record->id != id : record.error().code == Errc::not_found) return done({});
    done(record ? fail(Errc::unavailable, "{} has no primary at present", record->name) : pass_on(record));
  });
}

}  // namespace

void tell_vm(const Services& services, const Exposure& exposure, Callback<> done) {
  if (exposure.vm_deleted_ns != 0) return done({});
  auto answered = [&services, exposure, done = std::move(done)](Result<Answer> answer) {
    if (!answer && answer.error().code == Errc::not_found) return confirm_gone(services, exposure, done);
    if (!answer) return done(fail(Errc::unavailable, "{}", answer.error().message));
    const HostnameTerms known = decode_hostname_terms(std::move(answer->reply));
    if (known.edition.changed_ns <= exposure.changed_ns) return done({});
    services.hostnames.learn(known.record);
    done(fail(Errc::conflict, "another command has changed {} meanwhile", exposure.hostname));
  };
  const Error late{Errc::unavailable, "it does not answer"};
  services.node.submit({.vm = exposure.vm,
                        .client = std::string(senders::kGatewayClient) + "check",
                        .owner = std::string(senders::kGateway) + services.config.name.value,
                        .vm_id = exposure.vm_id,
                        .is_question = true,
                        .terms = terms_of(exposure)},
                       with_deadline<Answer>(services.core, kAwaitVm, late, std::move(answered)));
}

void change_hostname(const Services& services, const std::optional<Exposure>& last, const Exposure& next,
                     std::vector<Entry> conditions, Callback<> done) {
  // No host has an older record that leads there, and a new VM may take long to commit anything.
  const bool is_new_to_vm = !last || last->vm_id != next.vm_id;
  services.hostnames.replace(
      last, next,
      [&services, is_new_to_vm, done = std::move(done)](const Result<Exposure>& stored) {
        if (!stored) return done(pass_on(stored));
        if (is_new_to_vm) {
          tell_vm(services, *stored, [](const Result<>&) {});
          return done({});
        }
        tell_vm(services, *stored,
                [done, hostname = stored->hostname, vm = stored->vm](const Result<>& told) {
                  if (told || told.error().code == Errc::conflict) return done(told);
                  done(fail(
                      Errc::unknown,
                      "the change of {} is recorded, but {} has not confirmed it ({}), so a host that is cut "
                      "from the "
                      "lease store may go by the old settings. Repeat the command once that VM has a primary",
                      hostname, vm, told.error().message));
                });
      },
      std::move(conditions));
}

void HostnameKeeper::tell_own_vms() {
  const gateway::Hostnames::Snapshot records = services_.hostnames.snapshot();
  for (const auto& [hostname, record] : *records) {
    const Exposure& exposure = record->exposure;
    const VmRecord* vm = services_.node.known_record(exposure.vm);
    if (vm == nullptr || vm->id != exposure.vm_id || vm->goal.deleted || vm->holder != services_.config.name)
      continue;
    const Told wanted{vm->generation, exposure.changed_ns};
    if (telling_ >= kMostAtOnce) return;
    if (std::exchange(told_[hostname], wanted) == wanted) continue;
    ++telling_;
    tell_vm(services_, exposure, lifetime_.guard([this, name = exposure.hostname](const Result<>& told) {
      --telling_;
      if (!told) told_.erase(name);
    }));
  }
}

void HostnameKeeper::look_up(const std::string& hostname, Callback<> done) {
  if (relay_) return read_by_relay(hostname, std::move(done));
  services_.hostnames.refresh(
      lifetime_.guard([this, hostname, done = std::move(done)](const Result<>& refreshed) {
        refreshed ? done({}) : read_by_relay(hostname, done);
      }));
}

// A read that is under way may have begun before the change, so later callers share the next one.
void HostnameKeeper::read_by_relay(const std::string& hostname, Callback<> done) {
  if (const auto reading = next_reads_.find(hostname); reading != next_reads_.end())
    return reading->second.push_back(std::move(done));
  if (!relay_ || next_reads_.size() >= kMostAtOnce) return done(tl::unexpected(kStoreIsLate));
  next_reads_[hostname];
  auto on_read = [this, hostname, done = std::move(done)](const Result<Entry>& entry) {
    if (entry && entry->revision != 0) services_.hostnames.learn(entry->value);
    std::vector<Callback<>> next = std::move(next_reads_.extract(hostname).mapped());
    done(entry ? Result<>() : pass_on(entry));
    if (next.empty()) return;
    read_by_relay(hostname, [next = std::move(next)](const Result<>& read) {
      for (const Callback<>& each : next) each(read);
    });
  };
  services_.node.read_through(*relay_, gateway::Hostnames::key_of(hostname),
                              lifetime_.guard(std::move(on_read)));
}

}  // namespace keel::host
