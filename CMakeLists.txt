cmake_minimum_required(VERSION 3.25)
project(keel VERSION 0.8.0 LANGUAGES C CXX ASM)

include(cmake/Settings.cmake)
include(cmake/Targets.cmake)

# scripts/check_layers.py says which folder may include which.
foreach(folder
    src/base src/tcp src/protocol src/control src/storage src/files guest src/vm src/net src/etcd src/backup src/config src/client src/tunnel
    src/outlet src/gateway src/setup src/host src/bank src/cli
    examples/guests/settle examples/guests/ledger
    lab/guests/load lab/guests/testing lab/storage_bench lab/tcp_rig lab/cluster lab/bench lab/cli
    packaging tests)
  add_subdirectory(${folder})
endforeach()
if(NOT KEEL_SANITIZE STREQUAL thread)  # The simulator has only one thread.
  add_subdirectory(lab/sim)
endif()
