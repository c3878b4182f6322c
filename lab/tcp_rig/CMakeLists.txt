keel_library(keel_tcp_rig SOURCES linux_rig.cc DEPS keel_tcp)

keel_test(tcp_linux_test SOURCES linux_test.cc DEPS keel_tcp_rig)

keel_program(tcp_bench SOURCES tcp_bench.cc DEPS keel_tcp_rig)
set_target_properties(tcp_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
