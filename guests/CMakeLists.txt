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

file(GLOB lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list ${lists})
  cmake_path(GET list PARENT_PATH folder)
  cmake_path(GET folder FILENAME name)
  add_subdirectory(${folder} ${name}.dir)  # The guest itself takes the plain name.
endforeach()
