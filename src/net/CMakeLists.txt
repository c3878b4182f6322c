find_package(Boost 1.81 REQUIRED COMPONENTS url)

keel_library(keel_net
  SOURCES address.cc descriptors.cc event_loop.cc io_thread.cc names.cc poller.cc socket.cc stream_budget.cc tcp.cc tcp_health.cc timer.cc
          certificate_sharing.cc certificates.cc expiry.cc fast_gcm.cc identity.cc revocations.cc tls.cc tls_dial.cc tls_stream.cc
          handshake_ration.cc http2_client.cc http2_link.cc http2_session.cc
          http_client.cc http_intake.cc http_pool.cc http_server.cc http_session.cc http_wire.cc
          frames.cc greeter.cc handshake_line.cc peer_link.cc peer_network.cc pump.cc receiver.cc sender.cc
  DEPS keel_protocol Boost::url IPSec_MB nghttp2 OpenSSL::SSL spdlog::spdlog Threads::Threads)

keel_library(keel_net_testing SOURCES test_support.cc DEPS keel_net)

keel_test(net_test
  SOURCES certificate_sharing_test.cc certificates_test.cc descriptors_test.cc event_loop_test.cc fast_gcm_test.cc frames_test.cc handshake_line_test.cc handshake_ration_test.cc http2_test.cc http_test.cc peer_network_test.cc poller_test.cc revocations_test.cc
  DEPS keel_net_testing)

# Apart, since it replaces getaddrinfo.
keel_test(names_test SOURCES names_test.cc DEPS keel_net_testing)

keel_fuzzer(frames_fuzz SOURCES frames_fuzz.cc DEPS keel_net)
keel_fuzzer(message_fuzz SOURCES message_fuzz.cc DEPS keel_protocol)

keel_program(net_bench SOURCES net_bench.cc DEPS keel_net_testing)
set_target_properties(net_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
