find_package(Boost 1.81 REQUIRED COMPONENTS url)

keel_library(keel_net
  SOURCES address.cc certificates.cc identity.cc socket.cc tcp.cc timer.cc tls.cc tls_dial.cc tls_stream.cc
          http_client.cc http_pool.cc http_server.cc http_session.cc http_wire.cc
  DEPS keel_protocol Boost::url OpenSSL::SSL spdlog::spdlog Threads::Threads)

keel_library(keel_net_testing SOURCES test_support.cc DEPS keel_net)

keel_test(net_test
  SOURCES certificates_test.cc http_test.cc
  DEPS keel_net_testing)
