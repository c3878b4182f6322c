# Linking to Keel::guest gives a program <keel/guest.h>, and makes it static, as a guest must be.
if(NOT TARGET Keel::guest)
  add_library(Keel::guest INTERFACE IMPORTED)
  target_include_directories(Keel::guest INTERFACE "${CMAKE_CURRENT_LIST_DIR}/../../../include")
  target_link_options(Keel::guest INTERFACE -static)
endif()
