# The guest's kernel compiles these too, with its own flags.
set(sources
    buffer.cc checksum.cc connection.cc control_block.cc control_block_input.cc packet.cc reassembly.cc receiver.cc
    scoreboard.cc sender.cc sender_acks.cc stack.cc timetable.cc)
list(TRANSFORM sources PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
set(KEEL_TCP_SOURCES ${sources} PARENT_SCOPE)

keel_library(keel_tcp SOURCES ${sources} DEPS Boost::headers fmt::fmt tl::expected)

keel_test(tcp_test SOURCES packet_test.cc testing/world.cc world_test.cc DEPS keel_tcp)
