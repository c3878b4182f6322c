#include "protocol/node/disk_witness.h"

#include <nlohmann/json.hpp>

namespace keel {
namespace {

constexpr int kFormat = 1;

}  // namespace

DiskWitness::DiskWitness(Context& context, DiskIdentity identity, std::string damage)
    : context_(context),
      key_("/keel/disks/" + context.self().value),
      identity_(identity),
      damage_(std::move(damage)),
      position_at_start_(context.ports.store.position()) {
  context_.disk = identity_.id;
  context_.trouble = "waiting for the lease store, to check that the disk has not been rolled back";
  // Recovery has already dropped the damaged part, so the old id must not outlive this start.
  if (!damage_.empty()) {
    identity_.id = {context_.ports.clock.random()};
    context_.ports.store.save_identity(identity_, [] {});
  }
  read_record();
}

void DiskWitness::tick() {
  if (context_.now() < next_try_) return;
  if (stage_ == Stage::reading) read_record();
  if (stage_ == Stage::announcing || stage_ == Stage::voting) write_record();
}

void DiskWitness::read_record() {
  next_try_ = Time::max();
  context_.ports.leases.get(key_, life_.guard([this](const Result<Entry>& entry) {
    next_try_ = context_.now() + timing::kRetry;
    if (!entry) return;
    revision_ = entry->revision;
    save(suspicion(*entry));
  }));
}

std::string DiskWitness::suspicion(const Entry& entry) const {
  if (!damage_.empty()) return damage_;
  if (!identity_.id) return "the disk is empty";
  if (entry.revision == 0) return {};
  try {
    const auto record = nlohmann::json::parse(entry.value);
    if (record.at("disk") != to_hex(identity_.id.value))
      return "the disk is not the one that this host last used";
    if (record.at("boots") > identity_.boots || record.at("position") > position_at_start_) {
      return "the disk is an old copy: the lease store has seen it further on";
    }
    return {};
  } catch (const nlohmann::json::exception& error) {
    return fmt::format("{} cannot be read: {}", key_, error.what());
  }
}

void DiskWitness::save(const std::string& suspicion) {
  stage_ = Stage::saving;
  life_.renew();
  if (!suspicion.empty()) {
    context_.note(EventKind::disk_renewed, suspicion);
    context_.trouble = "renewing the disk's id: " + suspicion;
    context_.disk = identity_.id = {context_.ports.clock.random()};
    context_.boot = {context_.ports.clock.random()};
  }
  ++identity_.boots;
  context_.ports.store.save_identity(identity_, life_.guard([this] {
    stage_ = Stage::announcing;
    write_record();
  }));
}

void DiskWitness::write_record() {
  next_try_ = context_.now() + timing::kDiskRecord;
  const std::string value = nlohmann::json{{"format", kFormat},
                                           {"disk", to_hex(identity_.id.value)},
                                           {"boots", identity_.boots},
                                           {"position", context_.ports.store.position()}}
                                .dump();
  if (value == recorded_) return;
  next_try_ = Time::max();
  context_.ports.leases.swap(
      key_, revision_, value, life_.guard([this, value](const Result<Swapped>& swapped) {
        if (swapped) {
          revision_ = swapped->now.revision;
          recorded_ = swapped->now.value;
        }
        if (stage_ == Stage::announcing && recorded_ == value) {
          stage_ = Stage::voting;
          context_.trouble.clear();
          context_.note(EventKind::host_ready,
                        fmt::format("disk {}, start {}", to_hex(identity_.id.value), identity_.boots));
        }
        next_try_ = context_.now() + (stage_ == Stage::voting ? timing::kDiskRecord : timing::kRetry);
      }));
}

bool DiskWitness::exposed_by(const HostId& peer, const std::vector<DiskMark>& marks) {
  const auto further = [&](const DiskMark& mark) {
    return mark.disk == identity_.id && mark.boot != context_.boot && mark.position > position_at_start_;
  };
  if (stage_ == Stage::failed || std::ranges::none_of(marks, further)) return false;
  const std::string reason = fmt::format("the disk is an old copy: {} has seen it further on", peer);
  if (stage_ == Stage::reading) {
    damage_ = reason;
  } else {
    save(reason);
  }
  return true;
}

void DiskWitness::fail(const std::string& why) {
  stage_ = Stage::failed;
  life_.renew();
  context_.trouble = "the disk is out of service: " + why;
  context_.note(EventKind::disk_failed, why);
}

}  // namespace keel
