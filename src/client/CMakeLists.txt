keel_library(keel_client
  SOURCES client.cc errors.cc
  DEPS keel_config keel_net nlohmann_json::nlohmann_json)
keel_test(client_test SOURCES client_test.cc DEPS keel_client keel_net_testing)
