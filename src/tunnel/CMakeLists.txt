keel_library(keel_tunnel
  SOURCES bundle.cc channel.cc client.cc frames.cc options.cc relay.cc reset_screen.cc server.cc splice.cc
          tun_device.cc
  DEPS keel_client keel_protocol)

keel_library(keel_tunnel_testing SOURCES test_cluster.cc test_guest.cc test_peer.cc DEPS keel_tunnel keel_net_testing)

keel_test(tunnel_test SOURCES frames_test.cc relay_test.cc server_test.cc tun_device_test.cc DEPS keel_tunnel_testing)
keel_fuzzer(tunnel_fuzz SOURCES tunnel_fuzz.cc DEPS keel_tunnel)

keel_program(tunnel_bench SOURCES tunnel_bench.cc DEPS keel_tunnel_testing)
keel_use_jemalloc(tunnel_bench)
set_target_properties(tunnel_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
