cmake_minimum_required(VERSION 3.25)
project(keel VERSION 0.4.0 LANGUAGES C CXX ASM)

include(cmake/Settings.cmake)
include(cmake/Targets.cmake)

# Each folder depends only on those before it.
foreach(folder
    src/base src/protocol src/control src/storage src/files guest src/vm src/net src/lease src/outlet src/config src/api
    src/host src/cluster
    guests tools/bank tools/bench tools/sim src/cli packaging tests)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  endif()
endforeach()
