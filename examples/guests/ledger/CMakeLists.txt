find_library(sqlite libsqlite3.a REQUIRED)
keel_guest(ledger block_vfs.cc ledger.cc main.cc DEPS ${sqlite})
# The guest loads no extensions, so it does without dlopen, which a static program cannot use.
target_link_options(guest_ledger PRIVATE -Wl,--wrap=dlopen)

keel_program(ledger_bench SOURCES ledger.cc ledger_bench.cc DEPS keel_client ${sqlite})
set_target_properties(ledger_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
