find_package(Protobuf REQUIRED)
set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)
set(messages ${generated}/storage/segments/stored.pb.cc ${generated}/storage/segments/stored.pb.h)
file(MAKE_DIRECTORY ${generated})
add_custom_command(OUTPUT ${messages} DEPENDS segments/stored.proto
  COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated}
          ${CMAKE_CURRENT_SOURCE_DIR}/segments/stored.proto)
keel_library(keel_storage_messages SOURCES ${messages} DEPS protobuf::libprotobuf-lite)
target_include_directories(keel_storage_messages SYSTEM PUBLIC ${generated})

# The store itself, over its two seams: all that the simulator needs.
keel_library(keel_storage_core
  SOURCES catalog.cc disk_store.cc file_system.cc format.cc format_1/migration.cc format_1/scan.cc page_check.cc sequencer.cc
          segments/acknowledged.cc segments/apply_queue.cc segments/data_files.cc segments/stock.cc
          segments/exporter.cc segments/lane.cc segments/log_queue.cc segments/nonces.cc segments/write_size.cc
          segments/contents.cc segments/index.cc segments/layer.cc segments/layout.cc segments/pool.cc segments/reading.cc
          segments/replica.cc segments/right_of_way.cc segments/segment_store.cc segments/start.cc segments/survey.cc segments/sweep.cc
          segments/pace.cc segments/replay.cc segments/sweeper.cc segments/vault.cc segments/writer.cc snapshot_files.cc sure_reads.cc
  DEPS keel_protocol keel_storage_messages IPSec_MB OpenSSL::Crypto)

keel_library(keel_storage
  SOURCES ballast.cc data_folder.cc directory.cc dump.cc place_file.cc placed_folder.cc posix_file_system.cc thread_workers.cc
          watched_file.cc
  DEPS keel_storage_core nlohmann_json::nlohmann_json Threads::Threads)

keel_library(keel_storage_fake
  SOURCES fake/file_system.cc
  DEPS keel_storage_core)

keel_test(storage_test
  SOURCES crash_test.cc data_folder_test.cc directory_test.cc disk_store_test.cc
          format_1/migration_test.cc recovery_test.cc segments/vault_test.cc segments/write_size_test.cc test_host.cc
          placed_folder_test.cc segments/exporter_test.cc segments/layer_test.cc segments/sweep_test.cc segments/twins_test.cc
          segments/apply_queue_test.cc segments/data_files_test.cc segments/writer_test.cc unreadable_test.cc
          segments/full_store_test.cc segments/pace_test.cc
  DEPS keel_storage keel_storage_fake)

keel_fuzzer(storage_recovery_fuzz
  SOURCES recovery_fuzz.cc
  DEPS keel_storage_fake)
