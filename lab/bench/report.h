// The verdict on a history, and its figures. docs/internals/bench.md has the main keys. The others are:
//   stale_refused, busy_refused: Requests refused for their generation; and by full inboxes or gateways.
//   reply_p50_ms, reply_p99_ms: For undisturbed VMs, from the scheduled arrival until the client's reply.
//   burst_p99_ms, neighbour_p99_ms: Arrivals in a burst or within 2 s of its start, at that VM and at the
//     others on its host.
//   burst_s, after_burst_ms: The longest burst until its commit; and from its last page to the next reply.
//   best_per_s: The most instructions decided in one second.
//   overload, goodput_kept: Of the seconds in which a fifth more than the best were due, the most due and the
//     fewest decided, as shares of the best.
//   after_backlog_p99_ms: Instructions that were due from 3 s after the last of those was decided.
//   silence_s: The longest that the bank decided nothing for a VM, while an instruction waited that had
//     arrived during a fault of its hosts.
//   by_fault: Each fault's own figures, with the p99 in the 5 s before it, its first 3 s and the next 5 s.
//   backlog_s: From an outage's end until the first swap of every instruction that had waited was decided.
//   move_outage_s, move_gap_s, drain_outage_s: The longest gap between applied probes, which are sent every 2
//     ms in a move and every 10 ms in a drain.
//   longest_drain_s: Until the host had no primary.
//   lease_requests: Sent from a fault until its last VM resumed, for the worst fault. A batch counts once.
//   cpu_cores, disk_bytes, net_bytes: Of the daemons, guests and lease store, over the run's duration.
//   blocks_per_s, cpu_us_per_block: Blocks of background work, and all of the CPU time for each.
//   written_per_sent: disk_bytes for each of net_bytes. At 1.5, each replica writes each byte once.
//   overhead_mib_per_vm: The daemons' and runners' memory, beyond guests' pages and the page cache.
//   send_lag_p99_ms, held_back: How late the generator woke; and the instructions that waited in it because
//     their VM had too many unanswered. Both are part of the latency.
//   setup_s: Creating and filling the VMs, until all were protected.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/history.h"

namespace keel::bench {

using Report = nlohmann::ordered_json;

// `passed` is true if no promise was broken and every limit held. A figure with nothing behind it is null.
Report judge(const History& history, bool with_series = false);

// Null if there are no values.
Report percentile_ms(const std::vector<Seconds>& values, double share);

std::string report_text(const Report& report);

// The faults, bursts and events of a run in order of time: those of one VM and its hosts, or all.
Result<std::string> timeline_text(const History& history, std::string_view label);

}  // namespace keel::bench
