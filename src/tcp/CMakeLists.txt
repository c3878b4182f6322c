# The guest's kernel compiles these too, with its own flags.
set(sources
    buffer.cc checksum.cc connection.cc control_block.cc control_block_input.cc packet.cc reassembly.cc receiver.cc
    scoreboard.cc sender.cc sender_acks.cc stack.cc timetable.cc)
list(TRANSFORM sources PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
set(KEEL_TCP_SOURCES ${sources} PARENT_SCOPE)

keel_library(keel_tcp SOURCES ${sources} DEPS Boost::headers fmt::fmt tl::expected)

keel_test(tcp_test
  SOURCES ending_test.cc opening_test.cc packet_test.cc receiver_test.cc sender_test.cc testing/world.cc world_test.cc
  DEPS keel_tcp OpenSSL::Crypto)
keel_fuzzer(tcp_stack_fuzz SOURCES stack_fuzz.cc DEPS keel_tcp)
