keel_library(keel_sim
  SOURCES ailment.cc callers.cc clients.cc counters.cc describe.cc fleet_run.cc nemesis.cc nemesis_losses.cc operator.cc simulation.cc sweep.cc trial.cc
          check/audit.cc check/audited_store.cc check/replica_audit.cc check/vm_audit.cc
          world/fake_bank.cc world/fake_disk.cc world/fake_lease_store.cc world/fake_machine.cc
          world/fake_network.cc world/fake_receiver.cc world/guest.cc world/host.cc world/queued_store.cc world/world.cc
          backup_trial.cc cycle_trial.cc packet_trial.cc check/backup_audit.cc world/backups.cc
  DEPS keel_backup keel_control keel_protocol keel_storage_fake keel_ledger)

keel_program(keel-sim SOURCES main.cc DEPS keel_sim)

keel_program(inbox-bench SOURCES inbox_bench.cc DEPS keel_protocol GTest::gtest)
set_target_properties(inbox-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)

keel_test(sim_test
  SOURCES trial_test.cc scenarios/scenario.cc scenarios/burst_test.cc scenarios/catch_up_test.cc
          scenarios/call_credentials_test.cc scenarios/call_cycles_test.cc scenarios/call_giving_up_test.cc
          scenarios/call_keys_test.cc scenarios/call_outcomes_test.cc
          scenarios/calls_test.cc scenarios/vm_calls_test.cc scenarios/damage_test.cc scenarios/keys_test.cc
          scenarios/fencing_test.cc scenarios/lease_test.cc scenarios/lives_test.cc scenarios/log_test.cc scenarios/move_test.cc
          scenarios/convoy_test.cc scenarios/copy_slots_test.cc scenarios/overload_test.cc scenarios/recovery_test.cc scenarios/restart_test.cc
          scenarios/outlets_test.cc scenarios/pulse_test.cc scenarios/sickness_test.cc scenarios/sites_test.cc
          scenarios/ending_test.cc scenarios/stand_in_test.cc scenarios/bad_luck_test.cc
          scenarios/partial_failure_test.cc scenarios/bad_state_test.cc scenarios/backlog_test.cc
          scenarios/starvation_test.cc
  DEPS keel_sim)
add_test(NAME sim.seeds COMMAND keel-sim --seeds 3000)
add_test(NAME sim.site_seeds COMMAND keel-sim --sites --seeds 300)
add_test(NAME sim.backup_seeds COMMAND keel-sim --backups --seeds 200)
set_tests_properties(sim.backup_seeds sim.seeds sim.site_seeds PROPERTIES TIMEOUT 1200)
add_test(NAME sim.mutations_apply COMMAND ${PROJECT_SOURCE_DIR}/tests/mutations/run --apply-only)
