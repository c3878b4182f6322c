#include "protocol/devices/secrets.h"

#include <gtest/gtest.h>

#include <random>

namespace keel {
namespace {

TEST(Secrets, TheStartOfOneIsHiddenWhereATextEnds) {
  const Secrets secrets({}, {"A=abcdefghijklmnopqrstuvwxyz", "KEEL_SECRETS=A"});
  EXPECT_EQ(secrets.hide("for abc"), "for abc");
  EXPECT_EQ(secrets.hide_in_cut("for abc"), "for ***");
  EXPECT_EQ(secrets.hide("for abcdefghijklmnop"), "for ********");
}

TEST(TextSearch, FindsWhatASearchForEachValueFinds) {
  std::mt19937 random(1);
  const auto draw = [&](size_t most) {
    std::string text(1 + random() % most, ' ');
    for (char& each : text) each = "ab\xff"[random() % 3];
    return text;
  };
  for (int round = 0; round < 2000; ++round) {
    const TextSearch search({draw(3), draw(5), draw(5), draw(8), draw(8)});
    const std::string text = draw(60);
    std::map<size_t, size_t> expected, got;  // Sizes, by their ends.
    size_t tail = 0;
    for (const std::string& value : search.values()) {
      for (size_t at = text.find(value); at != std::string::npos; at = text.find(value, at + 1))
        expected[at + value.size()] = std::max(expected[at + value.size()], value.size());
      for (size_t size = tail; size < value.size(); ++size) {
        if (text.ends_with(value.substr(0, size))) tail = size;
      }
    }
    const auto note = [&](size_t place, size_t end) { got[end] = search.values()[place].size(); };
    ASSERT_EQ(search.scan(text, note).size, tail);
    ASSERT_EQ(got, expected);
  }
}

}  // namespace
}  // namespace keel
