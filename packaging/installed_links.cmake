# The installed manual has the examples beside it, and none of the other source that its pages link to.
get_filename_component(manual "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/keel" ABSOLUTE)
file(GLOB_RECURSE pages RELATIVE "${manual}" "${manual}/*.md")
list(FILTER pages EXCLUDE REGEX "^examples/")
foreach(page ${pages})
  # The way from the page to the top of the manual, as text and as a pattern.
  get_filename_component(folder "${page}" DIRECTORY)
  string(REGEX REPLACE "[^/]+/?" "../" up "${folder}")
  string(REPLACE "." "\\." up_pattern "${up}")

  file(READ "${manual}/${page}" text)
  string(REPLACE "](${up}../examples" "](${up}examples" text "${text}")
  string(REGEX REPLACE "\\[([^][]*)\\]\\(${up_pattern}\\.\\./([^)#]*)[^)]*\\)" "\\1 (`\\2` in Keel's source)" text "${text}")
  file(WRITE "${manual}/${page}" "${text}")
endforeach()
