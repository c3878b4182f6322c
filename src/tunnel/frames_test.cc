#include "tunnel/frames.h"

#include <gmock/gmock.h>

namespace keel::tunnel {
namespace {

std::string on_wire(const Frame& frame) {
  return std::string(frame.head().data(), 4).append(frame.body.view());
}

// Commands and hosts of different releases meet, so these bytes may not change.
TEST(TunnelFrames, KeepTheirFormat) {
  const Hello hello{0xabc, 2, {{80}, {network::parse_target("bank.example:443").value()}}};
  const std::string text =
      R"({"attempt":2,"ports":[80],"session":"0000000000000abc","targets":["bank.example:443"]})";
  EXPECT_EQ(on_wire(to_frame(hello)), std::string("\1\x56\0\0", 4) + text);
  EXPECT_EQ(read_hello(R"({"later":1,)" + text.substr(1)).value(), hello);
  EXPECT_TRUE(read_hello(to_frame(Hello{1, 2, hello.uses, true}).body.view())->is_old);

  const Welcome welcome{VmId{5}, 0x0a280007, 0xf1000001};
  EXPECT_EQ(to_frame(welcome).body.view(),
            R"({"guest":"10.40.0.7","source":"241.0.0.1","vm":"0000000000000005"})");
  EXPECT_EQ(read_welcome(to_frame(welcome).body.view()).value(), welcome);

  EXPECT_THAT(read_farewell(to_frame(Error{Errc::forbidden, "no"}).body.view()),
              testing::FieldsAre(Errc::forbidden, "no", ""));
  EXPECT_EQ(read_farewell("junk").code, Errc::unknown);
}

TEST(TunnelFrames, AreReadInPiecesOfAnySize) {
  const std::vector<std::string> bodies{"", "one", "", std::string(kLargestFrame, 'x'), "last"};
  std::string wire;
  for (const std::string& body : bodies) wire += on_wire({Kind::packets, Bytes(body)});
  for (const size_t step : {size_t{1}, size_t{3}, kLargestFrame}) {
    FrameReader reader;
    std::vector<std::string> read;
    for (std::string_view rest = wire; !rest.empty();) {
      const size_t count = rest.copy(reader.space().data(), std::min(step, reader.space().size()));
      rest.remove_prefix(count);
      if (const std::optional<Frame> frame = reader.filled(count).value())
        read.emplace_back(frame->body.view());
    }
    EXPECT_TRUE(read == bodies) << step;
  }
}

TEST(TunnelFrames, OneThatIsTooLargeIsRefusedAtItsHead) {
  FrameReader reader;
  std::string_view("\5\1\0\4", 4).copy(reader.space().data(), 4);
  EXPECT_EQ(reader.filled(4).error().message, "a frame of 262145 bytes is too large");
}

TEST(TunnelFrames, AWrongHelloIsRefused) {
  for (const std::string text : {"", "[]", R"({"session":"0","attempt":1,"ports":[80],"targets":[]})",
                                 R"({"session":1,"attempt":1,"ports":[80],"targets":[]})",
                                 R"({"session":"1","attempt":-1,"ports":[80],"targets":[]})",
                                 R"({"session":"1","attempt":1,"ports":[65616],"targets":[]})",
                                 R"({"session":"1","attempt":1,"ports":[],"targets":["127.0.0.1:22"]})"})
    EXPECT_EQ(read_hello(text).error().code, Errc::invalid) << text;
  EXPECT_FALSE(read_hello(to_frame(Hello{1, 1, {std::vector<uint16_t>(65, 80)}}).body.view()));
  EXPECT_EQ(read_hello(std::string(MiB, '[')).error().code, Errc::too_large);
}

}  // namespace
}  // namespace keel::tunnel
