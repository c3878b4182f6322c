#The runner shares an address space with its guest.So it is static, and position - independent to stay
#clear of the guest's addresses, and it has its own copies of the common files, never sanitized.
add_executable(keel-runner
  runner/burst_tracker.cc runner/cpu.cc runner/cpu_state.cc runner/cpuid.cc runner/daemon_link.cc runner/devices.cc
  runner/disk.cc runner/format_1.cc runner/guest.cc runner/image.cc runner/inputs.cc runner/kernel_host.cc
  runner/main.cc runner/memory.cc
  runner/memory_calls.cc runner/mirrors.cc runner/mprotect_mapping.cc runner/open_pages.cc runner/owed.cc
  runner/batches.cc runner/pager.cc runner/patch_check.cc runner/preloader.cc runner/standby.cc
  runner/protections.cc runner/refusals.cc runner/sandbox.cc runner/scheduler.cc runner/switch.S
  runner/system.cc runner/system_calls.cc runner/termination.cc runner/twin_patch.cc runner/userfault_mapping.cc
  address_space.cc executable.cc ring.cc tracker.cc ../base/changes.cc)
target_include_directories(keel-runner PRIVATE
  ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_BINARY_DIR})
target_compile_options(keel-runner PRIVATE -fPIE -mfsgsbase -fno-stack-protector)
target_link_options(keel-runner PRIVATE -static-pie -Wl,--gc-sections)
target_link_libraries(keel-runner PRIVATE lz4)
keel_embed(keel-runner keel-kernel keel_kernel_image)

#The names of system calls, from Linux's own header.
find_file(KEEL_SYSTEM_CALL_HEADER asm/unistd_64.h REQUIRED)
file(STRINGS ${KEEL_SYSTEM_CALL_HEADER} calls REGEX "^#define __NR_")
list(TRANSFORM calls REPLACE "^#define __NR_([a-z0-9_]+) ([0-9]+)$" "{\\2, \"\\1\"},")
list(JOIN calls "\n" calls)
file(CONFIGURE OUTPUT system_call_names.inc CONTENT "${calls}")

keel_library(keel_vm
  SOURCES address_space.cc epoch_reader.cc executable.cc loaded_arguments.cc loader.cc machines.cc process.cc image_server.cc ring.cc
          runner_link.cc tracker.cc
  DEPS keel_net Threads::Threads)
target_include_directories(keel_vm PUBLIC ${PROJECT_SOURCE_DIR}/include)
add_dependencies(keel_vm keel-runner)
keel_embed(keel_vm keel-vdso keel_vdso_image)

keel_library(keel_vm_testing SOURCES testing/test_vm.cc DEPS keel_vm)
target_compile_definitions(keel_vm_testing PUBLIC KEEL_BUILD_DIR="${PROJECT_BINARY_DIR}")
add_dependencies(keel_vm_testing guest_caller guest_compute guest_compute-pie guest_native guest_probe guest_settle
                 guest_talker)

keel_test(vm_test
  SOURCES address_space_test.cc devices_test.cc loader_test.cc native_test.cc pacing_test.cc resume_test.cc
          sandbox_test.cc starting_test.cc runner/cpu_state.cc runner/cpu_state_test.cc
          runner/twin_patch.cc runner/twin_patch_test.cc
  DEPS keel_vm_testing)
file(GLOB_RECURSE kernel_tests CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/guest/kernel/*_test.cc)
keel_test(kernel_test SOURCES ${kernel_tests} ${PROJECT_SOURCE_DIR}/guest/kernel/services/http/number_set.cc
  DEPS keel_files keel_vm_testing)
target_include_directories(kernel_test PRIVATE ${PROJECT_SOURCE_DIR}/guest)
keel_fuzzer(loader_fuzz SOURCES loader_fuzz.cc DEPS keel_vm)
keel_fuzzer(epoch_reader_fuzz SOURCES epoch_reader_fuzz.cc DEPS keel_vm)
keel_program(vm_bench SOURCES testing/vm_bench.cc DEPS keel_vm_testing)
set_target_properties(vm_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
