// The number of each message and field on the wire. Never change one, or give it a new meaning:
// docs/internals/formats.md has the rules, and golden/wire.txt every number that has been used.
//
// Wire version 7 takes its new numbers, of messages and of fields, by subject:
//   200-209 owed outcomes and jobs    210-219 requests and names    220-229 rollouts and concurrency
//   230-239 stores' places            240-249 access and copies     250-279 the data path
//   280-299 outlets and the gateway   300-319 sites and backups     320-339 programs
// And wire version 8:
//   400-419 calls                     420-439 restarts and debts    440-459 rollouts and files
//   460-479 guests                    480-499 requests and keys     500-519 copies
//   520-539 backups                   560-579 damaged replicas
// And wire version 9:
//   600-619 ends and debts            620-639 jobs and roots        640-659 calls
//   660-679 requests and keys         680-699 failovers             700-739 the network
//   760-779 halts
// And wire version 10:
//   800-819 calls and debts           820-839 the network           840-859 releases and jobs
//   860-879 requests and hostnames    880-899 recovery and backups  900-919 guests
//   920-939 copies and failovers
#pragma once

#include "base/protobuf.h"
#include "protocol/network/tunnel_id_fields.h"
#include "protocol/wire/messages.h"

namespace keel {

// A record travels as the text that the lease store has, so it keeps what this version cannot read.
struct RecordText {
  std::string json;
  Revision revision = 0;
};

template <>
struct protobuf::StandIn<VmRecord> {
  static RecordText to(const VmRecord& record) { return {encode_record(record), record.revision}; }
  static Result<VmRecord> from(const RecordText& text) { return parse_record(text.json, text.revision); }
};

// These two travel as they are stored and typed, so that one parser checks them.
struct RuleText {
  std::string text;
};

template <>
struct protobuf::StandIn<network::Rules> {
  static RuleText to(const network::Rules& rules) {
    return {rules == network::Rules{} ? "" : network::encode_rules(rules)};
  }
  static Result<network::Rules> from(const RuleText& rules) {
    return rules.text.empty() ? network::Rules{} : network::decode_rules(rules.text);
  }
};

template <>
struct protobuf::StandIn<network::Target> {
  static RuleText to(const network::Target& target) { return {network::to_text(target)}; }
  static Result<network::Target> from(const RuleText& target) { return network::parse_target(target.text); }
};

// Each fallback is the value that promises least.
KEEL_VALUES(Errc, Errc::unknown, (0, invalid), (1, not_found), (2, conflict), (3, too_old), (4, too_large),
            (5, busy), (6, forbidden), (7, fenced), (8, unavailable), (9, unknown), (10, corrupt), (11, io),
            (12, abandoned), (210, id_required));
KEEL_VALUES(VmState, VmState::starting, (0, starting), (1, running), (2, paused), (3, stopped), (4, exited),
            (5, halted));
KEEL_VALUES(ReplicaState, ReplicaState::unreachable, (0, current), (1, behind), (2, copying),
            (3, unreachable));
KEEL_VALUES(Delivery, Delivery::unknown, (0, pending), (1, unsent), (2, unknown), (3, answered));
KEEL_VALUES(Space, std::nullopt, (0, memory), (1, disk), (2, state));

// Parts of messages.
KEEL_FIELDS(RecordText, (1, json), (2, revision));
KEEL_FIELDS(RuleText, (1, text));
KEEL_FIELDS(Error, (1, code), (2, message), (3, reason));
KEEL_FIELDS(Position, (1, generation), (2, number));
KEEL_FIELDS(ImageSizes, (1, memory_pages), (2, disk_pages), (294, key_pages));
KEEL_FIELDS(PageRange, (1, space), (2, first), (3, count));
KEEL_FIELDS(Checkpoint, (1, position), (2, guest), (3, devices), (4, unpacked_size), (5, checksum));
KEEL_FIELDS(Route, (1, vm), (2, replica), (3, life), (4, generation));
KEEL_FIELDS(LogShape, (1, committed), (2, run_ends), (3, needs_copy), (4, pass), (5, filling), (6, lost),
            (560, end_unknown), (561, intact_after));
KEEL_FIELDS(Freshness, (1, stamp), (2, last), (3, whole));
KEEL_FIELDS(Renewal, (1, vm), (2, replica), (3, generation));
KEEL_FIELDS(Terms, (1, length), (2, term));
KEEL_FIELDS(Invitation, (1, vm), (2, released));
KEEL_FIELDS(Seat, (1, host), (2, replica));
KEEL_FIELDS(Seating, (1, roster), (2, generation), (3, edition), (4, newcomers), (5, mark_is_void));
KEEL_FIELDS(HostDelay, (1, host), (2, delay));
KEEL_FIELDS(KnownLife, (1, host), (2, life));
KEEL_FIELDS(Awaits, (1, session), (2, serial), (3, numbers));
KEEL_FIELDS(Idempotency, (1, key), (2, fingerprint), (3, lifetime), (4, freeing_statuses), (480, binding),
            (481, held_for), (482, address), (483, caller), (484, only_reads));
KEEL_FIELDS(HostnameEdition, (1, hostname), (2, changed_ns));
// An older primary answers these with a Numbering, so the two share no number.
KEEL_FIELDS(HostnameTerms, (860, edition), (861, key_lifetime), (862, freeing_statuses), (863, record));
template <>
inline constexpr size_t protobuf::kNumberedFields<Submission> = boost::pfr::tuple_size_v<Submission> - 1;
KEEL_FIELDS(Submission, (1, vm), (2, client), (3, number), (4, body), (5, owner), (40, vm_id), (41, tag),
            (169, serial), (170, issued_ns), (210, awaits), (211, is_question), (212, id_is_the_hosts),
            (294, idempotency), (860, came_by), (861, terms));
KEEL_FIELDS(Numbering, (1, vm), (2, floor), (3, last_number), (480, name_reused));
KEEL_FIELDS(CallId, (1, generation), (2, number));
KEEL_FIELDS(Attempt, (1, delivery), (2, why), (3, status), (4, response), (5, retry_after),
            (640, lacks_token), (641, is_unreadable), (800, stream_broke));
KEEL_FIELDS(ClockReading, (1, clock), (2, time));
KEEL_FIELDS(network::TunnelUses, (1, ports), (2, targets));
using SubmitAnswer = decltype(Submitted::answer);
KEEL_CHOICES(SubmitAnswer, (1, std::string), (2, Error));

// Reports.
KEEL_FIELDS(GuestExit, (1, code), (2, signal));
KEEL_FIELDS(FollowerStatus, (1, host), (2, member), (3, state), (4, durable), (5, applied), (6, copy_pass),
            (7, copy_share), (8, copied_bytes));
KEEL_FIELDS(ProgramStatus, (1, name), (2, sha256), (3, arguments), (4, up), (5, environment), (6, outgrown),
            (7, restarts), (20, release), (21, previous), (22, kept), (23, knows_root), (200, run),
            (201, kind), (202, reconciles), (203, not_run), (840, withdrawn));
KEEL_FIELDS(StreamStatus, (1, outlet), (2, issued), (3, answered), (4, checked), (5, trouble));
KEEL_FIELDS(LatestReplies, (1, count), (2, errors), (3, by_keel), (4, since_error));
KEEL_FIELDS(Usage, (1, requests_per_s), (2, mean_wait_ms), (3, longest_wait_ms), (4, cpu_share),
            (5, bytes_per_s), (6, errors_per_s), (7, latest));
KEEL_FIELDS(BackupHead, (1, number), (2, base), (3, position), (4, time_ms));
KEEL_FIELDS(BackupStatus, (1, sender), (2, head), (3, lag), (4, trouble), (520, wish_met));
KEEL_FIELDS(BackupHostnames, (1, edition), (2, json));
KEEL_FIELDS(KeptLabels::Label, (1, key), (2, value));
KEEL_FIELDS(KeptLabels, (1, generation), (2, revision), (3, labels));
KEEL_FIELDS(PendingOutput, (1, outlet), (2, open_swaps), (3, open_calls), (4, calls_in_doubt), (5, awaited),
            (720, open_connections));
KEEL_FIELDS(VmStatus, (1, name), (2, id), (3, generation), (4, state), (5, reason), (6, exit),
            (7, fully_protected), (8, last), (9, committed), (10, replicas), (11, swaps_issued),
            (12, swaps_answered), (13, open_requests), (14, stream_checked), (15, program), (16, streams),
            (17, usage), (25, restarting), (30, queued_requests), (31, stuck_requests), (32, old_kernel),
            (110, restart_failure), (220, concurrency), (221, places), (222, rollout_fence),
            (223, rollout_base), (200, owed_swaps), (201, held), (202, in_doubt), (209, first_kernel),
            (280, open_calls), (281, calls_in_doubt), (282, held_for_calls), (350, drill), (351, backup),
            (352, worth_backing_up), (420, pending), (480, keys_full), (500, no_calls_since),
            (520, unstarted), (521, replaces), (560, table_pages), (600, has_paid), (601, ever_paid),
            (602, undeclared_payer), (720, open_connections), (740, oldest_call), (760, has_fault),
            (840, restart_waits), (880, is_replaced), (881, output_waits), (882, attempts_without_keys));
KEEL_FIELDS(RunChange, (1, generation), (2, revision), (3, stopped));
KEEL_FIELDS(RulesChange, (1, generation), (2, revision), (3, rules));
KEEL_FIELDS(ReplicaStatus, (1, name), (2, vm), (3, id), (4, promised), (5, stamp), (6, last), (7, applied),
            (8, copying), (9, waiting), (10, vouches_for), (11, sizes), (12, suspect), (13, awaited),
            (14, outdated_record), (15, roster), (16, run_change), (17, promised_to), (18, members),
            (19, proposed), (156, mending), (157, lost_commit), (520, labels), (560, end_unknown),
            (561, votes), (640, originals), (702, rules_change));
KEEL_FIELDS(OutletDigest, (1, outlet), (2, digest), (800, transport));
KEEL_FIELDS(OutletReach, (1, outlet), (2, unanswered_for));
KEEL_FIELDS(HostSilence, (1, host), (2, length));
KEEL_FIELDS(HostReport, (1, trouble), (2, leaving), (3, free_disk_bytes), (4, vms), (5, replicas),
            (6, may_hold_still), (7, era), (8, records), (9, runner_fails), (10, dropped), (11, life),
            (70, disk_stalled), (71, outlets), (72, lacks_lease_store), (280, calling_for),
            (641, lost_records), (700, silences), (740, outlet_digests));

// Messages. One without fields needs no line of its own.
KEEL_FIELDS(Heartbeat, (1, sent_at), (2, renewals), (3, mine), (4, yours), (5, check_outlet), (6, wanted),
            (7, beat_key), (70, check_hosts), (280, check_http_outlets), (930, lost_outlets));
KEEL_FIELDS(HeartbeatAnswer, (1, sent_at), (2, granted), (3, mine), (4, yours), (5, able),
            (6, reachable_outlets), (7, lease_store_reachable), (8, terms), (9, beat_key), (70, disk_stalled),
            (71, heard_hosts), (130, delays), (280, clock), (931, memory_offered));
KEEL_FIELDS(Sounding, (1, sent_at), (2, echo), (3, ballast));
KEEL_FIELDS(Beat, (1, mine), (2, yours), (3, sent_at), (4, wanted), (5, answers), (6, terms), (7, last),
            (313, invitations), (690, has_no_excuse), (691, loaded));
KEEL_FIELDS(Ask, (1, vm), (2, asked_at));
KEEL_FIELDS(AskAnswer, (1, vm), (2, asked_at), (3, replica), (4, holder_silent), (5, able), (6, freshness),
            (7, suspect), (932, starved));
KEEL_FIELDS(Fence, (1, record), (2, sent_at), (3, released), (4, seating));
KEEL_FIELDS(Promise, (1, route), (2, sent_at), (3, freshness), (4, log), (5, earlier_leases), (6, suspect),
            (20, terms), (21, seating));
KEEL_FIELDS(Refusal, (1, route), (2, promised));
KEEL_FIELDS(Fetch, (1, route), (2, claimant), (3, log));
KEEL_FIELDS(Prepare, (1, route), (70, claim), (922, unhurried));
KEEL_FIELDS(Prepared, (1, route));
KEEL_FIELDS(Handover, (1, record), (2, released), (3, committed), (4, lives));
template <>
inline constexpr size_t protobuf::kNumberedFields<Append> = boost::pfr::tuple_size_v<Append> - 1;
KEEL_FIELDS(Append, (1, route), (2, round), (3, adopted), (4, previous), (5, checkpoints), (6, committed),
            (7, keep_after), (250, hurry));
KEEL_FIELDS(Appended, (1, route), (2, durable), (3, applied), (4, stamped), (250, stored));
KEEL_FIELDS(Rejected, (1, route), (2, round), (3, log), (4, damaged));
KEEL_FIELDS(CopyBegin, (1, route), (2, pass), (3, last), (4, adopted), (5, start));
KEEL_FIELDS(CopyCompare, (1, route), (2, pass), (3, range), (4, digest), (5, step), (920, unused));
KEEL_FIELDS(CopySums, (1, route), (2, pass), (3, range), (4, sums), (5, step), (921, unsure));
KEEL_FIELDS(CopyPages, (1, route), (2, pass), (3, step), (4, changes), (5, as_of));
KEEL_FIELDS(CopyEnd, (1, route), (2, pass), (3, whole_at));
KEEL_FIELDS(CopyDone, (1, route), (2, pass), (3, step), (4, shelf_pages), (933, stored));
KEEL_FIELDS(PagesWanted, (1, vm), (2, space), (3, pages), (4, sums), (115, applied), (116, log),
            (560, holes));
KEEL_FIELDS(PagesFound, (1, vm), (2, changes), (115, dated), (116, first), (117, last), (560, checkpoints));
KEEL_FIELDS(Where, (1, name), (2, known));
KEEL_FIELDS(Announce, (1, record));
KEEL_FIELDS(Submit, (1, call), (2, submission), (3, generation), (480, tells_age), (680, reply_at_hand),
            (760, last_question));  // 150 was a count of forgets.
KEEL_FIELDS(AskAge, (1, call), (2, question));
KEEL_FIELDS(Age, (1, question), (2, held_for));
KEEL_FIELDS(Submitted, (1, call), (2, answer), (250, name), (680, is_at_hand));
KEEL_FIELDS(Restarting, (1, name));
KEEL_FIELDS(Remind, (1, call), (2, name), (3, tries));
KEEL_FIELDS(Missing, (1, call), (2, tries), (250, name));
KEEL_FIELDS(Declined, (1, call));  // 150 and 151 gave the right count.
KEEL_FIELDS(CallReport, (1, vm), (2, call), (3, sender), (4, sent_before), (5, attempt));
KEEL_FIELDS(CallReportTaken, (1, vm), (2, call), (3, sender));
KEEL_FIELDS(BackupOrder, (1, vm), (2, generation), (3, sender), (4, head), (6, revision), (520, wish),
            (521, wish_met), (522, lag), (523, time_ms), (524, hostnames),
            (525, latest_ms));  // 5 was in use.
KEEL_FIELDS(BackupOrders, (1, orders));
KEEL_FIELDS(BackupReport, (1, vm), (2, sends), (3, knows_after), (4, head), (5, trouble), (520, passing),
            (521, wish_met), (522, head_name), (523, time_ms), (524, hostnames_edition));
KEEL_FIELDS(BackupReports, (1, reports));
KEEL_FIELDS(Survey, (1, call), (2, only_vm), (3, asker), (4, others), (5, when_held));
KEEL_FIELDS(Surveyed, (1, call), (2, report), (3, asker), (4, host));
KEEL_FIELDS(Entry, (1, key), (2, value), (3, revision));
KEEL_FIELDS(StoreCall, (1, number), (2, cluster), (3, key), (4, value), (5, expected), (6, conditions));
KEEL_FIELDS(StoreAnswer, (1, number), (2, done), (3, now));
KEEL_FIELDS(network::Announcement, (1, vm), (2, generation), (3, starts), (4, rules), (820, lap));
KEEL_FIELDS(network::Attachment, (1, vm), (2, tunnel), (3, attempt), (4, uses), (820, has_hung_up));
KEEL_FIELDS(network::Inbound, (1, vm), (2, tunnel), (3, packets), (820, lap));
KEEL_FIELDS(network::Outbound, (1, vm), (2, generation), (3, tunnel), (4, packets));

KEEL_CHOICES(Message, (1, Heartbeat), (2, HeartbeatAnswer), (3, DataProbe), (4, DataEcho), (5, Ask),
             (6, AskAnswer), (7, Fence), (8, Promise), (9, Refusal), (10, Fetch), (11, Prepare),
             (12, Prepared), (13, Handover), (14, Append), (15, Appended), (16, Rejected), (17, CopyBegin),
             (18, CopyCompare), (19, CopySums), (20, CopyPages), (21, CopyEnd), (22, CopyDone), (23, Where),
             (24, Announce), (25, Submit), (26, Submitted), (27, Survey), (28, Surveyed), (40, Beat),
             (60, Restarting), (65, Witness), (70, Remind), (71, Missing), (72, Declined), (85, PagesWanted),
             (86, PagesFound), (122, Sounding), (280, CallReport), (281, CallReportTaken),
             (350, BackupOrders), (351, BackupReports), (480, AskAge), (481, Age), (700, StoreCall),
             (701, StoreAnswer), (702, network::Announcement), (703, network::Attachment),
             (704, network::Inbound), (705, network::Outbound));

}  // namespace keel
