# The guest's kernel: a static program that the runner loads into a VM. Each source adds its own system calls,
# so a new file needs no mention anywhere else. Sockets, files and HTTP more than double its size, so a VM with
# no settings of Keel's gets a kernel without them.
file(GLOB_RECURSE services CONFIGURE_DEPENDS kernel/services/*.cc kernel/sockets/*.cc)
file(GLOB_RECURSE core CONFIGURE_DEPENDS kernel/*.cc)
list(FILTER core EXCLUDE REGEX "/kernel/(services|sockets)/|_test\\.cc$")
list(FILTER services EXCLUDE REGEX "_(test|fuzz)\\.cc$")

add_library(keel_kernel_core OBJECT ${core} ${PROJECT_SOURCE_DIR}/src/vm/executable.cc)
target_include_directories(keel_kernel_core PUBLIC . ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
target_compile_options(keel_kernel_core PUBLIC -fPIE -ffunction-sections -fdata-sections)
target_link_options(keel_kernel_core PUBLIC -static-pie -Wl,--gc-sections -Wl,--strip-debug)
target_link_options(keel_kernel_core PUBLIC -Wl,--wrap=__mmap)  # See main.cc.

add_executable(keel-kernel)
add_executable(keel-service-kernel ${services} ${KEEL_VOLUME_SOURCES} ${KEEL_TCP_SOURCES})
# These run only at a start or for an operator, and the kernel takes each VM's memory for good.
set(at_start copying.cc copy_names.cc linking.cc growth.cc release_store.cc staging.cc switching.cc)
list(TRANSFORM at_start PREPEND ${PROJECT_SOURCE_DIR}/src/files/)
set_source_files_properties(${at_start} PROPERTIES COMPILE_OPTIONS -Os)
target_link_libraries(keel-kernel PRIVATE keel_kernel_core)
target_link_libraries(keel-service-kernel PRIVATE keel_kernel_core boost_url ext2fs com_err)
target_link_options(keel-service-kernel PRIVATE -Wl,--wrap=malloc,--wrap=calloc,--wrap=free)  # See spare_memory.h.
set_target_properties(keel-kernel keel-service-kernel PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/guest)

keel_fuzzer(guest_http_fuzz SOURCES kernel/services/http/messages_fuzz.cc kernel/services/http/messages.cc
            kernel/services/http/reader.cc DEPS keel_base boost_url)
target_include_directories(guest_http_fuzz PRIVATE . ${PROJECT_SOURCE_DIR}/include)

keel_test(guest_network_test
  SOURCES testing/network_test.cc testing/stand_ins.cc kernel/sockets/socket.cc kernel/sockets/network/link.cc
          kernel/sockets/network/network.cc
  DEPS keel_tcp)
target_include_directories(guest_network_test PRIVATE . ${PROJECT_SOURCE_DIR}/include)

add_library(keel-vdso MODULE vdso/clocks.cc)
target_include_directories(keel-vdso PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
target_compile_options(keel-vdso PRIVATE -fno-stack-protector -fno-exceptions)
target_link_options(keel-vdso PRIVATE -nostdlib -Wl,--hash-style=sysv,--build-id=none,-soname=linux-vdso.so.1
                    -T ${CMAKE_CURRENT_SOURCE_DIR}/vdso/vdso.ld)
set_target_properties(keel-vdso PROPERTIES PREFIX "" SUFFIX "")

# keel_embed(TARGET PROGRAM SYMBOL): gives TARGET the bytes of one of these, from SYMBOL to SYMBOL_end.
function(keel_embed target program symbol)
  set(file ${PROJECT_BINARY_DIR}/guest/${program})
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/embedded.S.in ${symbol}.S @ONLY)
  set_source_files_properties(${CMAKE_CURRENT_BINARY_DIR}/${symbol}.S TARGET_DIRECTORY ${target}
                              PROPERTIES OBJECT_DEPENDS ${file})
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${symbol}.S)
  add_dependencies(${target} ${program})
endfunction()

cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR}
  CALL keel_embed keel-runner keel-service-kernel keel_service_kernel_image)
