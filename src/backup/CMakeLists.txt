find_package(Boost 1.81 REQUIRED COMPONENTS url)

# What reading a configuration file needs.
keel_library(keel_backup_terms SOURCES keys.cc location.cc DEPS keel_base Boost::url sodium)

keel_library(keel_backup
  SOURCES backlog.cc chain.cc deletions.cc folder_store.cc history.cc hostname_copies.cc image_reading.cc
          lag.cc namesakes.cc object.cc overseer.cc page_set.cc replay.cc
          revocation_copies.cc s3_store.cc sender.cc store_folder.cc vm_sender.cc
  DEPS keel_backup_terms keel_protocol curl OpenSSL::Crypto pugixml zstd)

keel_test(backup_test SOURCES history_test.cc object_test.cc sending_test.cc DEPS keel_backup)
