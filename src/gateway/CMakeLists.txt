# The part with which `keel` checks an exposure as a host would.
keel_library(keel_exposure
  SOURCES client_authority.cc exposure.cc strictest_terms.cc
  DEPS keel_net nlohmann_json::nlohmann_json)

keel_library(keel_gateway
  SOURCES body_room.cc courier.cc credentials.cc deletion_ages.cc gateway.cc hostnames.cc idempotency.cc
          messages.cc multipart.cc
  DEPS keel_exposure)

keel_test(gateway_test SOURCES gateway_test.cc DEPS keel_gateway)
