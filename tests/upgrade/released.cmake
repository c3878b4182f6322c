# scripts/build-released adds this to a released commit's CMakeLists.txt. The guests and their kernel are compiled as they
# were released, since they make up a VM's memory. The servers, `keel` and its load guest do the same without the
# optimizer, so each of their libraries is compiled in the quickest way: plainly, and as one file.
set_target_properties(keel-runner PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)

function(compile_quickly folder)
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  list(FILTER targets INCLUDE REGEX "^(keel|keeld|keel-bank|keel_.*|guest_load)$")
  foreach(target ${targets})
    get_target_property(type ${target} TYPE)
    if(type MATCHES "STATIC_LIBRARY|EXECUTABLE")
      set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
      target_compile_options(${target} PRIVATE -O0 -g0 -w)
    endif()
  endforeach()
endfunction()

file(GLOB lists guests/load/CMakeLists.txt src/*/CMakeLists.txt tools/*/CMakeLists.txt)
foreach(list ${lists})
  cmake_path(GET list PARENT_PATH folder)
  compile_quickly(${folder})
endforeach()

# These files cannot share one with their neighbours, even after private_names.py.
function(compile_alone folder)
  if(NOT EXISTS ${PROJECT_SOURCE_DIR}/${folder}/CMakeLists.txt)  # Not every release has each folder.
    return()
  endif()
  list(TRANSFORM ARGN PREPEND ${folder}/)
  set_source_files_properties(${ARGN} DIRECTORY ${folder} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endfunction()

compile_alone(src/cli backup/archive.cc network.cc vm_accept.cc vm_import.cc vm_swaps.cc)
compile_alone(src/cluster supervisor_requests.cc)
compile_alone(src/control rebuild_plan.cc)
compile_alone(src/files release_store.cc)
compile_alone(src/host api/key_routes.cc api/network_routes.cc api/vm_routes.cc)
compile_alone(src/net tcp_health.cc)
compile_alone(src/vm machines.cc runner/twin_patch.cc)
