keel_library(keel_network
  SOURCES address_plan.cc connections.cc device.cc device_inbound.cc device_outbound.cc dns.cc edge.cc filter.cc
          ipv4.cc names.cc rules.cc
  DEPS keel_protocol keel_tcp)

keel_test(network_test
  SOURCES address_plan_test.cc device_test.cc edge_test.cc filter_test.cc names_test.cc rules_test.cc
  DEPS keel_network resolv)
keel_fuzzer(network_fuzz SOURCES network_fuzz.cc DEPS keel_network)
