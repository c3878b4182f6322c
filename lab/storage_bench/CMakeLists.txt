keel_program(storage-bench
  SOURCES bench_host.cc main.cc traffic.cc
  DEPS keel_storage)
set_target_properties(storage-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
keel_use_jemalloc(storage-bench)
