# The installed manual has the examples beside it, and none of the other source that its pages link to.
file(GLOB pages "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/keel/*.md")
foreach(page ${pages})
  file(READ "${page}" text)
  string(REPLACE "](../examples" "](examples" text "${text}")
  string(REGEX REPLACE "\\[([^][]*)\\]\\(\\.\\./([^)#]*)[^)]*\\)" "\\1 (`\\2` in Keel's source)" text "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
