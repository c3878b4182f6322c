find_package(Boost 1.81 REQUIRED COMPONENTS json)

keel_library(keel_outlet SOURCES bank_json.cc http_outlet.cc threaded_outlet.cc DEPS keel_client Boost::json OpenSSL::Crypto)
keel_library(keel_conformance SOURCES conformance.cc DEPS keel_base)
keel_fuzzer(bank_json_fuzz SOURCES bank_json_fuzz.cc DEPS keel_outlet)

keel_library(keel_https_outlet SOURCES https_outlet.cc https_pool.cc https_service.cc https_streams.cc oauth_text.cc response_mender.cc response_reader.cc token_marks.cc token_source.cc
  DEPS keel_config keel_files keel_outlet)
keel_test(response_reader_test SOURCES oauth_text_test.cc response_reader_test.cc token_marks_test.cc DEPS keel_https_outlet)
keel_test(https_pool_test SOURCES https_pool_test.cc DEPS keel_https_outlet keel_net_testing)
keel_fuzzer(response_reader_fuzz SOURCES response_reader_fuzz.cc DEPS keel_https_outlet)

keel_library(keel_etcd_outlet SOURCES etcd_history.cc etcd_outlet.cc etcd_stream.cc DEPS keel_etcd)
keel_test(etcd_outlet_test SOURCES etcd_outlet_test.cc DEPS keel_etcd_outlet keel_conformance keel_etcd_testing)
