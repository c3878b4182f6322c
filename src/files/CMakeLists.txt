# The guest's kernel builds these too, for itself.
set(volume bitmaps.cc copying.cc copy_names.cc linking.cc entries.cc growth.cc inodes.cc listing.cc names.cc release_store.cc staging.cc switching.cc transactions.cc)
list(TRANSFORM volume PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
set(KEEL_VOLUME_SOURCES ${volume} PARENT_SCOPE)

keel_library(keel_files
  SOURCES ${volume} compression.cc copy.cc layers.cc local_copy.cc root.cc sparse_disk.cc tar.cc tree.cc unpacker.cc
  DEPS keel_base archive ext2fs com_err z)

keel_test(files_test SOURCES copy_test.cc growth_test.cc guest_test.cc layers_test.cc release_test.cc root_test.cc DEPS keel_files keel_vm_testing)
keel_fuzzer(root_fuzz SOURCES root_fuzz.cc DEPS keel_files)
