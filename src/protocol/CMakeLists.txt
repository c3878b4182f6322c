keel_library(keel_protocol
  SOURCES record.cc status.cc wire.cc
  DEPS keel_base nlohmann_json::nlohmann_json)
