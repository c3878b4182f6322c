# It is loaded into programs that may not be sanitized, so it never is.
add_library(keel-slow-disk MODULE slow_disk_preload.cc)
target_include_directories(keel-slow-disk PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/lab)
target_link_options(keel-slow-disk PRIVATE LINKER:--as-needed)
set_target_properties(keel-slow-disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/keel)

keel_library(keel_cluster
  SOURCES
    effects.cc hobble.cc host_disk.cc local_cluster.cc local_disks.cc local_plan.cc local_server.cc mirror.cc
    network_faults.cc private_network.cc process.cc relay.cc supervisor.cc supervisor_requests.cc usage.cc
  DEPS keel_etcd keel_setup keel_storage)
add_dependencies(keel_cluster keel-slow-disk)

keel_test(cluster_test
  SOURCES effects_test.cc mirror_test.cc network_faults_test.cc slow_disk_test.cc
  DEPS keel_cluster)
