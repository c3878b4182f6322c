// Things worth a line in a host's log. None happens for each checkpoint.
#pragma once

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>
#include <string>

#include "base/ids.h"

namespace keel {

// Boost.Describe takes at most 52 names in one list.
#define KEEL_HOST_EVENTS host_ready, disk_renewed, disk_failed, host_stalled, host_superseded, lease_store_old
// `promised` follows the sync. `accepted` marks each change in the generation whose writes a replica takes,
// and `refused` carries the generation that it turned away.
#define KEEL_REPLICA_EVENTS \
  replica_created, replica_removed, replica_damaged, promised, accepted, refused, stamped, cleared, log_cut
// In order. The detail of `claimed` is "create", "failover", "handover" or "forced".
#define KEEL_TAKEOVER_EVENTS \
  suspected, preparing, claimed, claim_lost, fenced, fetching, settled, resumed, takeover_abandoned
#define KEEL_HOLDER_EVENTS                                                                                   \
  paused, unpaused, deposed, handing_over, guest_stopped, guest_exited, runner_failed, restarted,            \
      restart_failed, halted, stream_opened, stream_failed, stream_fenced, degraded, fully_protected,        \
      replica_slow, copy_started, copy_finished, members_changing, members_changed, member_out, member_back, \
      stand_in_recruited, stand_in_dismissed, checkpoint_damaged, import_accepted, call_in_doubt
#define KEEL_CONTROLLER_EVENTS controller_elected, goal_changed

enum class EventKind : uint8_t {
  KEEL_HOST_EVENTS,
  KEEL_REPLICA_EVENTS,
  KEEL_TAKEOVER_EVENTS,
  KEEL_HOLDER_EVENTS,
  KEEL_CONTROLLER_EVENTS
};

BOOST_DESCRIBE_ENUM_BEGIN(EventKind)
BOOST_DESCRIBE_PP_FOR_EACH(BOOST_DESCRIBE_ENUM_ENTRY, EventKind, KEEL_HOST_EVENTS)
BOOST_DESCRIBE_PP_FOR_EACH(BOOST_DESCRIBE_ENUM_ENTRY, EventKind, KEEL_REPLICA_EVENTS)
BOOST_DESCRIBE_PP_FOR_EACH(BOOST_DESCRIBE_ENUM_ENTRY, EventKind, KEEL_TAKEOVER_EVENTS)
BOOST_DESCRIBE_PP_FOR_EACH(BOOST_DESCRIBE_ENUM_ENTRY, EventKind, KEEL_HOLDER_EVENTS)
BOOST_DESCRIBE_PP_FOR_EACH(BOOST_DESCRIBE_ENUM_ENTRY, EventKind, KEEL_CONTROLLER_EVENTS)
BOOST_DESCRIBE_ENUM_END(EventKind)

inline std::string_view to_string(EventKind kind) { return boost::describe::enum_to_string(kind, "?"); }

struct Event {
  EventKind kind{};
  std::string vm;  // Empty for an event of the host.
  VmId vm_id;
  ReplicaId replica;  // This host's replica of the VM.
  Generation generation;
  std::string detail;
};

}  // namespace keel
