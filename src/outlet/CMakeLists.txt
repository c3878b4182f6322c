find_package(Boost 1.81 REQUIRED COMPONENTS json)

keel_library(keel_outlet SOURCES bank_json.cc http_outlet.cc DEPS keel_api Boost::json OpenSSL::Crypto)
keel_library(keel_conformance SOURCES conformance.cc DEPS keel_base)
keel_fuzzer(bank_json_fuzz SOURCES bank_json_fuzz.cc DEPS keel_outlet)
