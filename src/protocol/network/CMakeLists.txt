target_sources(keel_protocol PRIVATE
  address_plan.cc connections.cc device.cc device_inbound.cc device_outbound.cc dns.cc edge.cc filter.cc
  fragments.cc ipv4.cc laps.cc names.cc rules.cc tunnels.cc)
target_link_libraries(keel_protocol PUBLIC keel_tcp)

keel_test(network_test
  SOURCES address_plan_test.cc device_test.cc edge_test.cc filter_test.cc names_test.cc rules_test.cc
  DEPS keel_protocol resolv)
keel_fuzzer(network_fuzz SOURCES network_fuzz.cc DEPS keel_protocol)
