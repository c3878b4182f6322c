keel_library(keel_api
  SOURCES client.cc errors.cc
  DEPS keel_config keel_net nlohmann_json::nlohmann_json)
keel_test(api_client_test SOURCES client_test.cc DEPS keel_api keel_net_testing)
