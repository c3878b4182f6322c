keel_library(keel_api
  SOURCES client.cc errors.cc
  DEPS keel_config keel_net nlohmann_json::nlohmann_json)
