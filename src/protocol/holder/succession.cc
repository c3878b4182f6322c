#include "protocol/holder/succession.h"

#include "base/hash.h"
#include "protocol/flow/constants.h"

namespace keel {
namespace {

constexpr Duration kOwnDiskLag = 500ms;
constexpr Duration kOwnDiskStuck = 1500ms;
// Links that have stopped reach this after 0.5 s, so the holder bears with them for a second in all.
constexpr Duration kSlowLink = 250ms;
// A link that is narrow, or loses packets, can be this quick on average and still hold output up.
constexpr Duration kUnevenLink = 70ms;
// On a link that takes seconds over one checkpoint, a sounding has its own turn, and can be quicker still.
constexpr Duration kNarrowLink = 20ms;
constexpr Duration kBeyondShared =
    1s;  // A complaint that a backup has lately had too is borne this much longer.
constexpr int kMuchNearer = 4;

struct Rule {
  Duration borne_for;
  std::string_view words;      // The heir's name takes the place of any {}.
  Duration longest_respite{};  // One that is no longer only stops the count.
};

// In the order of Complaint. When a service itself goes or returns, one host may merely notice first.
constexpr std::array kRules{Rule{500ms, "its backups reach each other much sooner than it reaches them"},
                            Rule{0s, "its disk has stalled, and of the backups it reaches only {}"},
                            Rule{0s, "its disk answers no reads"},
                            Rule{0s, "this host's replica is out of service"},
                            Rule{0s, "this host cannot run the guest"}, Rule{0s, "this host is leaving"},
                            Rule{0s, "this host stands still again and again"},
                            // A disk that crawls catches up whenever the guest has been held for it.
                            Rule{1s, "this host's disk is slow", flow::kRemembered},
                            Rule{1500ms, "this host cannot reach the external service"},
                            Rule{3s, "its members need a change, and this host cannot reach the lease store"},
                            Rule{2s, "this host is kept waiting for processors, and {} is not", 1s}};
static_assert(kRules.size() == static_cast<size_t>(Complaint::starved) + 1);

bool lets_go(Complaint complaint) { return complaint < Complaint::out_of_service; }

// That of the backup which is easiest to reach.
Duration usual_delay(const Health& health) {
  const auto nearest = std::ranges::min_element(health.backups, {}, &BackupHealth::usual_delay);
  return nearest == health.backups.end() ? Duration{} : nearest->usual_delay;
}

Duration bearable_delay(const OwnHealth& own) {
  return own.commit_wait > flow::kStalled ? kNarrowLink : own.output_lately_late ? kUnevenLink : kSlowLink;
}

// The same sounding is timed on each link, so a network that is slow for all shows no backup as better. The
// holder's take turns with its VMs' bulk data, as the heir's would if it had those VMs.
bool has_better_links(const Health& health, const BackupHealth& backup) {
  // The end of an outage frees both links. Under loss, the one that brings the backups' word is free by
  // chance.
  const auto still_slow = [&](const BackupHealth& each) {
    return each.delay >= bearable_delay(health.own) / 2;
  };
  const auto turns = static_cast<int64_t>(1 + health.own.bulk_flows);
  return backup.delay_to_other && kMuchNearer * turns * *backup.delay_to_other < usual_delay(health) &&
         std::ranges::any_of(health.backups, still_slow);
}

// Otherwise it would hand the VM straight back.
bool has_holders_outlets(const OwnHealth& own, const BackupHealth& backup) {
  return std::ranges::all_of(own.outlets, [&](const OutletHealth& outlet) {
    return backup.services.reaches(outlet.name) || !(outlet.answers || own.services.reaches(outlet.name));
  });
}

// It must reach more, or two hosts that each lack one would trade the VM for ever.
bool has_more_outlets(const OwnHealth& own, const BackupHealth& backup) {
  const auto here = [&](const OutletHealth& outlet) {
    return !outlet.held_up || own.services.reaches(outlet.name);
  };
  const auto there = [&](const OutletHealth& outlet) { return backup.services.reaches(outlet.name); };
  return std::ranges::count_if(own.outlets, there) > std::ranges::count_if(own.outlets, here);
}

bool is_ready(const BackupHealth& backup, Complaint complaint) {
  return backup.able && (lets_go(complaint) ? backup.could_claim && backup.services.has_lease_store
                                            : backup.promised && backup.state == ReplicaState::current);
}

bool is_free_of(Complaint complaint, const Health& health, const BackupHealth& backup) {
  switch (complaint) {
    case Complaint::bad_links:
      return has_better_links(health, backup) && has_holders_outlets(health.own, backup);
    case Complaint::stuck:
      // Without the other backup, it would wait for this host's disk as well.
      return backup.state != ReplicaState::unreachable && backup.hears_other;
    case Complaint::no_outlet:
      return has_more_outlets(health.own, backup);
    case Complaint::no_lease_store:
      return backup.services.has_lease_store && has_holders_outlets(health.own, backup);
    case Complaint::choked:
    case Complaint::starved:
      // Nothing forces this move, so it must not go to a host that would soon have to hand the VM on.
      return backup.fresh && backup.wanted && backup.services.has_lease_store &&
             has_holders_outlets(health.own, backup);
    default:
      return true;
  }
}

// Only if both backups are doing well, and much better. One alone cannot commit without this host's disk, and
// where every disk is overloaded, the VM would go from host to host.
bool has_slow_disk(const Health& health) {
  const auto ahead = [&own = health.own](const BackupHealth& backup) {
    return backup.state == ReplicaState::current && backup.write_delay < flow::kLate &&
           (own.disk_plainly_slower || own.write_delay - backup.write_delay > kOwnDiskLag);
  };
  return health.own.state != ReplicaState::current && std::ranges::all_of(health.backups, ahead);
}

bool suffers(const Health& health, Complaint complaint) {
  const OwnHealth& own = health.own;
  switch (complaint) {
    case Complaint::bad_links:
      return usual_delay(health) > bearable_delay(own);
    case Complaint::stuck:
      return own.write_wait >= kOwnDiskStuck && may_be_stuck(health);
    case Complaint::reads_hang:
      return own.reads_hang;
    case Complaint::out_of_service:
      return own.out_of_service;
    case Complaint::cannot_run:
      return own.cannot_run;
    case Complaint::unwanted:
      return own.unwanted;
    case Complaint::choked:
      return own.vigour == Vigour::Level::choked;
    case Complaint::starved:
      return own.vigour >= Vigour::Level::starved;
    case Complaint::slow_disk:
      return has_slow_disk(health);
    case Complaint::no_outlet:
      return choose_heir(health, complaint).has_value();
    case Complaint::no_lease_store:
      return !own.services.has_lease_store && own.members_need_change &&
             std::ranges::any_of(health.backups, [&](const BackupHealth& backup) {
               return is_ready(backup, complaint) && backup.services.has_lease_store;
             });
  }
  return false;
}

// Where disks take turns at being slow, an heir would soon have the same complaint.
bool is_shared(const Health& health, Complaint complaint) {
  return complaint == Complaint::slow_disk &&
         std::ranges::any_of(health.backups,
                             [](const BackupHealth& backup) { return backup.write_delay >= flow::kLate; });
}

// Losses come at random, so a dip just below the bar does not start the wait anew.
bool lingers(const Health& health, Complaint complaint) {
  return complaint == Complaint::bad_links && usual_delay(health) >= bearable_delay(health.own) / 2;
}

}  // namespace

std::optional<HostId> choose_heir(const Health& health, Complaint complaint) {
  // The hash spreads a host's VMs over its peers.
  const auto rank = [&](const BackupHealth& backup) {
    return std::tuple(backup.wanted, backup.services.has_lease_store, backup.fresh,
                      hash64(backup.host.value, health.vm.value));
  };
  const BackupHealth* best = nullptr;
  for (const BackupHealth& backup : health.backups) {
    if (!is_ready(backup, complaint) || !is_free_of(complaint, health, backup)) continue;
    // The members take turns, so that a VM reaches the only one that can run it.
    if (complaint == Complaint::cannot_run) return backup.host;
    if (best == nullptr || rank(backup) > rank(*best)) best = &backup;
  }
  return best != nullptr ? std::optional(best->host) : std::nullopt;
}

std::vector<HostId> with_its_equals(const Health& health, const HostId& heir) {
  const Reach& services = std::ranges::find(health.backups, heir, &BackupHealth::host)->services;
  std::vector<HostId> hosts{heir};
  for (const BackupHealth& backup : health.backups) {
    if (backup.host != heir && is_ready(backup, Complaint::bad_links) &&
        std::ranges::all_of(services.outlets, std::bind_front(&Reach::reaches, backup.services)))
      hosts.push_back(backup.host);
  }
  return hosts;
}

bool links_in_doubt(const Health& health) {
  const auto slow = [](const BackupHealth& backup) {
    return std::max(backup.delay, backup.usual_delay) > kUnevenLink;
  };
  return (!health.backups.empty() && std::ranges::all_of(health.backups, slow)) ||
         (usual_delay(health) > kNarrowLink && health.own.commit_wait > flow::kLate);
}

// Without the backup that it cannot reach, commits wait for this host's disk.
bool may_be_stuck(const Health& health) {
  return health.own.write_wait >= kOwnDiskLag && health.own.commit_wait > Duration{} &&
         std::ranges::count(health.backups, ReplicaState::unreachable, &BackupHealth::state) > 0;
}

std::optional<Complaints::Verdict> Complaints::reason_to_let_go(const Health& health, Time now) {
  return judge(Complaint::bad_links, Complaint::reads_hang, health, now);
}

std::optional<Complaints::Verdict> Complaints::reason_to_hand_over(const Health& health, Time now) {
  return judge(Complaint::out_of_service, Complaint::starved, health, now);
}

std::optional<HostId> Complaints::way_to_lease_store(const Health& health, Time now) const {
  constexpr Complaint kComplaint = Complaint::no_lease_store;
  constexpr auto kIndex = static_cast<size_t>(kComplaint);
  const std::optional<Spell>& spell = spells_.at(kIndex);
  if (!spell || now - spell->since < kRules.at(kIndex).borne_for || choose_heir(health, kComplaint))
    return std::nullopt;
  for (const BackupHealth& backup : health.backups) {
    if (is_ready(backup, kComplaint) && backup.services.has_lease_store) return backup.host;
  }
  return std::nullopt;
}

bool Complaints::has(Complaint complaint) const {
  return spells_.at(static_cast<size_t>(complaint)).has_value();
}

std::optional<Complaints::Verdict> Complaints::judge(Complaint first, Complaint last, const Health& health,
                                                     Time now) {
  for (auto index = static_cast<size_t>(first); index <= static_cast<size_t>(last); ++index) {
    const auto complaint = static_cast<Complaint>(index);
    const Rule& rule = kRules.at(index);
    std::optional<Spell>& spell = spells_.at(index);
    if (is_shared(health, complaint)) {
      spell = Spell{now + kBeyondShared};
      continue;
    }
    if (!suffers(health, complaint)) {
      if (!spell || lingers(health, complaint)) continue;
      if (!spell->respite_since) spell->respite_since = now;
      if (now - *spell->respite_since >= rule.longest_respite) spell.reset();
      continue;
    }
    spell = Spell{spell ? spell->since + (now - spell->respite_since.value_or(now)) : now};
    if (now - spell->since < rule.borne_for) continue;
    if (const auto heir = choose_heir(health, complaint))
      return Verdict{*heir, fmt::format(fmt::runtime(rule.words), *heir), complaint};
  }
  return std::nullopt;
}

}  // namespace keel
