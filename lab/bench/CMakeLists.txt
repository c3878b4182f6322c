# Reads workloads and judges histories. It needs no cluster.
keel_library(keel_judge
  SOURCES chains.cc checks.cc conditions.cc connections.cc fault_file.cc history.cc latency.cc overload.cc placements.cc recovery.cc
          records.cc report.cc report_text.cc schedule.cc workload.cc
  DEPS keel_config keel_load nlohmann_json::nlohmann_json)

keel_library(keel_bench
  SOURCES bank_link.cc chaos.cc ending.cc etcd_puts.cc fleet.cc floor.cc gateway_client.cc generator.cc host_faults.cc inbox_client.cc meter.cc
          backup_watch.cc operations.cc run.cc script.cc site.cc targets.cc threads.cc vm_driver.cc watcher.cc workspace.cc
  DEPS keel_client keel_bank_client keel_cluster keel_judge keel_etcd keel_protocol)
add_dependencies(keel_bench guest_load)

set(chaos_file ${PROJECT_SOURCE_DIR}/workloads/chaos.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${chaos_file})
file(READ ${chaos_file} chaos_text)
file(CONFIGURE OUTPUT chaos_workload.inc CONTENT "R\"toml(@chaos_text@)toml\"" @ONLY)
target_include_directories(keel_bench PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

keel_test(bench_test
  SOURCES checks_test.cc conditions_test.cc inbox_client_test.cc report_test.cc watcher_test.cc workload_test.cc
  DEPS keel_bench keel_net_testing)
keel_fuzzer(history_fuzz SOURCES history_fuzz.cc DEPS keel_judge)
keel_fuzzer(workload_fuzz SOURCES workload_fuzz.cc DEPS keel_judge)
