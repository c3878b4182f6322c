# Guests for the tests and benchmarks of src/vm.
keel_guest(caller caller.cc)
keel_guest(compute compute.cc)
keel_guest(compute-pie compute.cc PIE)
keel_guest(counter counter.cc)
file(GLOB scenarios CONFIGURE_DEPENDS native*.cc)
keel_guest(native ${scenarios})
keel_guest(probe probe.cc)
keel_guest(talker talker.cc)

keel_program(run_guest SOURCES run_guest.cc DEPS keel_files keel_vm_testing)
set_target_properties(run_guest PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
