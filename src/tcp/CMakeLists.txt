# The guest's kernel compiles these too, with its own flags.
set(sources checksum.cc packet.cc)
list(TRANSFORM sources PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
set(KEEL_TCP_SOURCES ${sources} PARENT_SCOPE)

keel_library(keel_tcp SOURCES ${sources} DEPS Boost::headers fmt::fmt tl::expected)

keel_test(tcp_test SOURCES packet_test.cc DEPS keel_tcp)
