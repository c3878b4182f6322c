find_package(CLI11 REQUIRED)
find_package(prometheus-cpp REQUIRED)

keel_library(keel_revocation_file SOURCES durable_file.cc revocation_file.cc DEPS keel_net nlohmann_json::nlohmann_json)

# The parts with which `keel` checks a program, an import or an outlet as a host would.
keel_library(keel_host_common
  SOURCES api/environment.cc api/exchange.cc api/import_json.cc api/root_program.cc configured_outlet.cc https_services.cc
          encryption.cc
  DEPS keel_client keel_etcd_outlet keel_files keel_https_outlet keel_outlet keel_vm)

keel_library(keel_host
  SOURCES
    beat_network.cc signed_beat.cc supervisor.cc
    api/cluster_routes.cc api/forward.cc api/inbox_routes.cc api/monitoring_routes.cc
    api/overview.cc api/page_routes.cc api/placement_call.cc api/program_routes.cc api/replica_routes.cc api/router.cc
    api/host_call.cc audit/action.cc audit/copies.cc audit/hand_over.cc audit/trail.cc bank_notices.cc revoker.cc
    gate/calls.cc gate/census.cc gate/gate.cc gate/relay.cc
    api/chosen_places.cc api/file_routes.cc api/key_routes.cc api/labels.cc api/levels.cc api/room_routes.cc api/shares.cc api/size_routes.cc api/trace_routes.cc
    api/deleting.cc api/network_change.cc api/network_routes.cc
    api/call_routes.cc api/import_routes.cc api/recovery_routes.cc
    api/console_routes.cc api/question.cc console/folder.cc console/lines.cc console/scribe.cc vm_metrics.cc
    api/on_holder.cc api/program_json.cc api/restart_routes.cc api/rollout_routes.cc
    api/spool.cc api/swap_routes.cc api/views.cc api/vm_routes.cc api/vm_view.cc
    daemon.cc address_book.cc event_log.cc evidence_file.cc lives.cc metrics.cc process_usage.cc
    packet_edge.cc resolver.cc threaded_store.cc
    api/hostname_routes.cc front_door.cc
    hostname_keeper.cc api/release_terms.cc
    api/backup_routes.cc api/backup_view.cc background_pool.cc backups.cc label_keeper.cc
  DEPS
    keel_backup keel_control keel_gateway keel_host_common keel_storage keel_tunnel
    keel_revocation_file prometheus-cpp::core spdlog::spdlog)

# The live page is compiled in, so that keeld is one file.
file(READ page/index.html PAGE_HTML)
file(READ page/page.css PAGE_CSS)
file(READ page/page.js PAGE_SCRIPT)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/index.html page/page.css page/page.js)
configure_file(page/page_files.h.in page_files.h @ONLY)
target_include_directories(keel_host SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

keel_library(keel_gate_commands SOURCES gate/commands.cc DEPS keel_host CLI11::CLI11)
keel_program(keeld SOURCES main.cc DEPS keel_gate_commands keel_host keel_cpu_check CLI11::CLI11)
keel_use_jemalloc(keeld)
target_compile_definitions(keeld PRIVATE KEEL_VERSION="${PROJECT_VERSION}")

keel_test(host_test SOURCES api/shares_test.cc api/views_test.cc console/files_test.cc encryption_test.cc event_log_test.cc evidence_file_test.cc signed_beat_test.cc DEPS keel_host keel_net_testing)
