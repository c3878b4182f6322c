# The store itself, over its two seams: all that the simulator needs.
keel_library(keel_storage_core
  SOURCES bulk_writer.cc catalog.cc cleaner.cc disk_store.cc flusher.cc format.cc image.cc images.cc instant.cc
          lazy_file.cc log_writer.cc recovery.cc scan.cc scrubber.cc sequencer.cc snapshot_files.cc
          stored_replica.cc
  DEPS keel_base)

keel_library(keel_storage
  SOURCES directory.cc dump.cc posix_file_system.cc thread_workers.cc
  DEPS keel_storage_core nlohmann_json::nlohmann_json Threads::Threads)

keel_library(keel_storage_fake
  SOURCES fake/file_system.cc
  DEPS keel_storage_core)
