keel_library(keel_storage_fake
  SOURCES fake/file_system.cc
  DEPS keel_base)
