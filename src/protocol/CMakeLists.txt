keel_library(keel_protocol
  SOURCES wire/checkpoint.cc records/directory.cc flow/path.cc flow/window.cc records/life_record.cc flow/link.cc records/guarded_store.cc records/store_detour.cc records/quorum.cc records/record.cc records/salvage.cc wire/status.cc
          records/names.cc records/place.cc records/stored_json.cc wire/key_binding.cc wire/submission.cc wire/version.cc wire/wire.cc
          replica/copier.cc replica/feeder.cc replica/log.cc replica/replica.cc replica/replica_copy.cc
          replica/mender.cc replica/replica_damage.cc replica/replica_log.cc replica/replica_snapshots.cc
          devices/awaited.cc devices/waiting_clients.cc devices/clients.cc devices/inbox_tables.cc devices/key_table.cc
          devices/awaited_pages.cc devices/caller_fence.cc devices/key_table_upkeep.cc devices/key_takers.cc
          devices/page_cache.cc devices/paged_clients.cc devices/paged_clients_upkeep.cc devices/retired_names.cc devices/table.cc
          holder/lobby.cc holder/primary_tables.cc
          devices/console.cc holder/primary_console.cc holder/primary_copies.cc
          devices/client_table.cc devices/import.cc devices/inbox.cc devices/inbox_notes.cc devices/journal.cc devices/replies.cc
          devices/inquiry.cc devices/lineage.cc devices/origin.cc devices/state.cc devices/stream.cc devices/streams.cc devices/ties.cc
          holder/group.cc holder/holder.cc holder/holder_leaving.cc holder/membership.cc holder/pacer.cc
          holder/primary.cc holder/primary_import.cc holder/primary_machine.cc holder/primary_restart.cc
          holder/primary_programs.cc program/program_trial.cc holder/takeover.cc
          program/places.cc holder/primary_admission.cc holder/primary_rollout.cc program/rollout_mark.cc holder/recruiter.cc holder/reply_tally.cc holder/warmup.cc
          holder/activity.cc program/secrets.cc program/text_search.cc devices/guest_sizes.cc devices/releases.cc devices/shelf.cc
          devices/past_restarts.cc devices/unnamed_restarts.cc
          devices/debts.cc devices/extensions.cc devices/runs.cc holder/primary_debts.cc holder/restart.cc holder/restart_ending.cc holder/restart_starting.cc
          devices/debt_list.cc devices/debt_repeats.cc          holder/clean_end.cc holder/primary_ending.cc devices/debt_stray.cc holder/deletion.cc holder/restart_turns.cc node/node_asking.cc
          holder/group_lease.cc holder/group_seating.cc lease/grants.cc lease/length.cc lease/pulse.cc
          holder/health.cc holder/succession.cc
          calls/call_book.cc calls/call_clock.cc calls/call_text.cc calls/calls.cc calls/calls_doubts.cc calls/calls_sending.cc
          calls/call_kind.cc calls/call_pages.cc calls/call_print.cc calls/calls_keys.cc calls/calls_reports.cc
          calls/calls_to_vms.cc calls/service_reply.cc calls/vm_calls.cc
          calls/call_cycles.cc calls/wait_graph.cc holder/loans.cc holder/unrecorded.cc devices/used_numbers.cc program/overtaking.cc program/request_words.cc
          calls/calls_attempts.cc calls/calls_offers.cc calls/left_calls.cc holder/primary_calls.cc node/node_calls.cc
          node/burials.cc node/lives.cc node/heartbeats.cc node/node.cc node/parts.cc node/router.cc
          node/vm.cc node/vm_claim.cc node/vm_record.cc node/watchdog.cc
  DEPS keel_base nlohmann_json::nlohmann_json)

keel_test(protocol_test
  SOURCES holder/clean_end_test.cc devices/debts_test.cc devices/unnamed_restarts_test.cc holder/activity_test.cc program/places_test.cc wire/checkpoint_test.cc flow/convoy_test.cc flow/flow_test.cc devices/inbox_test.cc devices/journal_test.cc
          devices/awaited_pages_test.cc
          devices/extensions_test.cc devices/origin_test.cc devices/replies_test.cc devices/ties_test.cc wire/formats_test.cc
          devices/console_test.cc devices/key_table_test.cc devices/paged_clients_test.cc devices/table_test.cc
          records/place_test.cc holder/succession_test.cc holder/lobby_test.cc
          calls/call_kind_test.cc calls/wait_graph_test.cc devices/used_numbers_test.cc
          calls/call_book_test.cc calls/call_print_test.cc calls/call_text_test.cc program/secrets_test.cc
  DEPS keel_protocol)
keel_fuzzer(journal_fuzz SOURCES devices/journal_fuzz.cc DEPS keel_protocol)
