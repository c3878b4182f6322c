#pragma once

#include <array>
#include <string_view>

namespace keel::bench {

// The report's figures that [hold] may limit.
// clang-format off
inline constexpr auto kHoldKeys = std::to_array<std::string_view>({
    "instructions", "faults", "duplicated", "lost", "violations", "resent",
    "undecided", "unanswered", "unsettled", "stale_refused", "busy_refused",
    "p50_ms", "p99_ms", "p999_ms", "class_p99_ms", "all_p50_ms", "all_p99_ms", "reply_p50_ms", "reply_p99_ms",
    "burst_p99_ms", "neighbour_p99_ms", "burst_s", "after_burst_ms",
    "outage_s", "backlog_s", "move_outage_s", "drain_outage_s", "longest_drain_s", "reprotect_s",
    "silence_s", "goodput_kept", "after_backlog_p99_ms",
    "failovers", "needless_failovers", "lease_requests",
    "background_done", "cpu_cores", "cpu_us_per_block", "checkpoints_per_s",
    "net_bytes", "disk_bytes", "written_per_sent", "overhead_mib_per_vm",
    "floor_p99_ms", "send_lag_p99_ms", "held_back", "setup_s"});
// clang-format on

constexpr bool is_lower_limit(std::string_view key) {
  return key == "background_done" || key == "goodput_kept";
}

}  // namespace keel::bench
