# How Keel declares its targets. Guests and the runner are static and cannot be sanitized, so they use
# plain add_executable instead.

function(keel_configure target)
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/lab)
  if(KEEL_SANITIZE)
    target_compile_options(${target} PRIVATE -fsanitize=${KEEL_SANITIZE} -fno-sanitize-recover=all)
    target_link_options(${target} PRIVATE -fsanitize=${KEEL_SANITIZE})
  endif()
  if(KEEL_SANITIZE MATCHES address AND NOT KEEL_FUZZ)
    target_compile_options(${target} PRIVATE -O1)  # It compiles in two thirds of the time.
  endif()
  if(KEEL_FUZZ)
    target_compile_options(${target} PRIVATE -fsanitize=fuzzer-no-link)
    target_link_options(${target} PRIVATE -fsanitize=fuzzer-no-link)
  endif()
endfunction()

# keel_library(NAME SOURCES ... DEPS ...)
function(keel_library name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPS" ${ARGN})
  add_library(${name} STATIC ${ARG_SOURCES})
  target_link_libraries(${name} PUBLIC ${ARG_DEPS})
  keel_configure(${name})
endfunction()

# keel_program(NAME SOURCES ... DEPS ...)
function(keel_program name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPS" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_link_libraries(${name} PRIVATE ${ARG_DEPS})
  keel_configure(${name})
endfunction()

# For servers: their buffers are freed by other threads than made them, which costs glibc a fifth of a busy thread.
function(keel_use_jemalloc target)
  if(NOT KEEL_SANITIZE)
    target_link_libraries(${target} PRIVATE jemalloc)
  endif()
endfunction()

# keel_test(NAME SOURCES ... DEPS ...): a GoogleTest program, with each case known to CTest.
function(keel_test name)
  keel_program(${name} ${ARGN} GTest::gtest_main GTest::gmock)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
  target_compile_definitions(${name} PRIVATE KEEL_BUILD_DIR="${PROJECT_BINARY_DIR}"
                                             KEEL_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 600)
endfunction()

# keel_fuzzer(NAME SOURCES ... DEPS ...): a libFuzzer program. Other builds compile it without linking,
# so that it cannot rot.
function(keel_fuzzer name)
  if(KEEL_FUZZ)
    keel_program(${name} ${ARGN})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzz)
  else()
    keel_library(${name} ${ARGN})
  endif()
endfunction()

# keel_guest(NAME SOURCE... [PIE] [DEPS library...]): a static program for a VM, in build/guests. Its target is
# guest_NAME.
function(keel_guest name)
  cmake_parse_arguments(ARG "PIE" "" "SOURCES;DEPS" ${ARGN})
  add_executable(guest_${name} ${ARG_UNPARSED_ARGUMENTS} ${ARG_SOURCES})
  target_include_directories(guest_${name} PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(guest_${name} PRIVATE ${ARG_DEPS})
  target_link_options(guest_${name} PRIVATE $<IF:$<BOOL:${ARG_PIE}>,-static-pie,-static>)
  set_target_properties(guest_${name} PROPERTIES
    OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/guests)
endfunction()
