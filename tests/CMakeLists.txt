keel_guest(bookkeeper guests/bookkeeper.c)
keel_guest(chatter guests/chatter.c)
keel_guest(example ../examples/cpp/settle.cc)
keel_guest(filer guests/filer.c)
keel_guest(napper guests/napper.c)
keel_guest(one_thread guests/one_thread.c)
keel_guest(pool guests/pool.cc)
keel_guest(reporter guests/reporter.c)
keel_guest(spinner guests/spinner.c)
keel_guest(starter guests/starter.c)
keel_guest(claimant guests/claimant.c)
keel_guest(tenant guests/tenant.c)
keel_guest(veteran guests/veteran.c)
keel_guest(witness independent/witness.c)

find_package(CLI11 REQUIRED)
get_target_property(daemon_libraries keeld LINK_LIBRARIES)

# keel_changed_daemon(NAME SOURCE...) builds NAME/NAME-keeld, which nothing installs. The sources come before
# keel_protocol on the link line, and so take the place of its own.
function(keel_changed_daemon name)
  set(folder ${CMAKE_CURRENT_BINARY_DIR}/${name})
  keel_program(${name}-keeld SOURCES ${PROJECT_SOURCE_DIR}/src/host/main.cc ${ARGN} DEPS ${daemon_libraries})
  target_compile_definitions(${name}-keeld PRIVATE $<TARGET_PROPERTY:keeld,COMPILE_DEFINITIONS>)
  set_target_properties(${name}-keeld PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${folder})
  add_custom_command(TARGET ${name}-keeld POST_BUILD COMMAND ln -sf $<TARGET_FILE:keel-runner> ${folder} VERBATIM)
endfunction()

# keeld with reckless-holder.patch. Only test_fencing.py builds it.
set(reckless ${CMAKE_CURRENT_BINARY_DIR}/reckless)
set(patch ${CMAKE_CURRENT_SOURCE_DIR}/mutations/reckless-holder.patch)
set(touched src/protocol/holder/group.cc src/protocol/holder/group_lease.cc src/protocol/node/vm.cc)
list(TRANSFORM touched PREPEND ${PROJECT_SOURCE_DIR}/ OUTPUT_VARIABLE originals)
list(TRANSFORM touched PREPEND ${reckless}/ OUTPUT_VARIABLE patched)
add_custom_command(
  OUTPUT ${patched}
  DEPENDS ${originals} ${patch}
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
  COMMAND mkdir -p ${reckless}
  COMMAND cp --parents ${touched} ${reckless}
  COMMAND patch --directory ${reckless} --strip 1 --input ${patch}
  VERBATIM)
keel_changed_daemon(reckless ${patched})
set_target_properties(reckless-keeld PROPERTIES EXCLUDE_FROM_ALL ON)

# keeld as a later version might be, for test_versions.py.
keel_changed_daemon(next next_version/stored_json.cc next_version/version.cc next_version/wire.cc)
