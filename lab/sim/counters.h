// How often each branch was reached, to show that a clean run was not an idle one.
#pragma once

#include <array>
#include <boost/describe/enum.hpp>
#include <boost/mp11/list.hpp>
#include <string>

#include "protocol/event.h"
#include "protocol/wire/messages.h"

namespace keel::sim {

BOOST_DEFINE_ENUM_CLASS(Fault,
                        // A host.
                        crash, power_loss, blackout, freeze, stall, kill_daemon, kill_runner,
                        // The network.
                        isolate, one_way, cut_link, hang_data, deaf_to_data, flap, lose_kinds, bad_network,
                        no_datagrams, slow_link,
                        // A disk.
                        slow_disk, slow_crew, failed_sync, read_outage, full_disk,
                        // Something is lost, old or cloned.
                        wipe, rollback, corrupt_page, corrupt_file, unreadable_page, unreadable_file, clone,
                        declared_lost, lease_restore,
                        // The services.
                        lease_outage, lease_cut, lease_flaky, lease_slow, bank_outage, bank_cut, bank_flaky,
                        // Operations. From `stop_start` on, they interrupt a VM by design.
                        move, cancelled_move, replace_backup, drain, failing_program, stop_start, guest_exit,
                        new_program, recreate)

// Rare things that the world saw, as opposed to those that the protocol reports.
BOOST_DEFINE_ENUM_CLASS(Sight, requests_answered, answers_repeated, swaps_applied, guests_resumed,
                        checkpoints_cut, disks_put_back, lease_stores_put_back, lease_stores_rebuilt,
                        damage_found_at_start, unacknowledged_write_survived, lease_write_landed_late,
                        lease_answer_lost, bank_call_arrived_late, bank_answer_lost, bank_fenced_a_call,
                        guest_met_corrupt_page, guest_held_by_pace, guest_outran_lease, fault_struck_on_cue,
                        outages_timed, answers_found_by_key, ailments_left_in_force, sites_struck,
                        sites_declared_lost, plain_calls_paid, keyed_calls_paid, vm_calls_paid,
                        reads_answered, backups_restored, recoveries_forced, chains_of_calls, gateways_died,
                        segments_answered)

template <class Enum>
inline constexpr size_t kCountOf = boost::mp11::mp_size<boost::describe::describe_enumerators<Enum>>::value;

// Plain data, so that worker processes can keep it in shared memory.
struct Counters {
  std::array<uint64_t, kCountOf<Fault>> faults{};
  std::array<uint64_t, kCountOf<Sight>> sights{};
  std::array<uint64_t, kCountOf<EventKind>> events{};
  std::array<uint64_t, std::variant_size_v<Message>> messages{};
  Duration simulated{};
  Duration worst_outage{};

  uint64_t& operator[](Fault fault) { return faults[static_cast<size_t>(fault)]; }
  uint64_t& operator[](Sight sight) { return sights[static_cast<size_t>(sight)]; }
  uint64_t& operator[](EventKind kind) { return events[static_cast<size_t>(kind)]; }

  void add(const Counters& other);
  std::string table() const;
  bool operator==(const Counters&) const = default;
};

}  // namespace keel::sim
