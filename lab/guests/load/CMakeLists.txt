set(sources content.cc disk_load.cc ledger.cc load_guest.cc memory_load.cc numbers.cc teller.cc)

keel_guest(load main.cc service.cc ${sources} DEPS Boost::headers)
target_include_directories(guest_load PRIVATE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/lab/guests)

# Every replica of every VM stores the program.
target_link_options(guest_load PRIVATE -Wl,--gc-sections)

# The same code for the bench, which reads the guest's values, and for tests.
keel_library(keel_load SOURCES ${sources} DEPS keel_base)
target_include_directories(keel_load PUBLIC ${PROJECT_SOURCE_DIR}/lab/guests)

keel_test(load_test SOURCES load_guest_test.cc random_test.cc DEPS keel_load)
