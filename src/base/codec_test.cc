#include "base/codec.h"

#include <gtest/gtest.h>

namespace keel {
namespace {

struct Sample {
  uint16_t small = 0;
  std::optional<std::string> text;
  std::vector<uint32_t> numbers;
  std::variant<bool, Bytes> choice;

  bool operator==(const Sample&) const = default;
};

const Sample kSample{0x0102, "hi", {7}, Bytes("x")};

TEST(Codec, KeepsTheDocumentedLayout) {
  using namespace std::string_view_literals;
  EXPECT_EQ(encode(kSample),
            "\2\1"
            "\1\2\0\0\0hi"
            "\1\0\0\0\7\0\0\0"
            "\1\1\0\0\0x"sv);
  EXPECT_EQ(decode<Sample>(Bytes(encode(kSample))).value(), kSample);
}

TEST(Codec, RefusesEveryTruncationAndAnyTrailingByte) {
  const std::string whole = encode(kSample);
  for (size_t size = 0; size < whole.size(); ++size)
    EXPECT_FALSE(decode<Sample>(Bytes(whole.substr(0, size)))) << size;
  EXPECT_FALSE(decode<Sample>(Bytes(whole + '\0')));
}

TEST(Codec, RefusesAFalseCountAndAnUnknownTag) {
  EXPECT_FALSE(decode<std::vector<uint64_t>>(Bytes(encode(UINT32_MAX))));
  EXPECT_FALSE((decode<std::variant<bool, uint8_t>>(Bytes(std::string("\2\1")))));
}

TEST(Codec, PassesLargeBytesThroughUncopied) {
  const Bytes large(std::string(1 * MiB, 'a'));
  Encoder encoder;
  encoder.put(large);
  EXPECT_EQ(std::move(encoder).pieces().back().data(), large.data());
  const Bytes encoded(encode(large));
  EXPECT_EQ(decode<Bytes>(encoded)->data(), encoded.data() + sizeof(uint32_t));
}

}  // namespace
}  // namespace keel
