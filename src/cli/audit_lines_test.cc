#include "cli/audit_lines.h"

#include <gtest/gtest.h>

namespace keel::cli {
namespace {

std::string sound_file() {
  std::string text;
  for (const char* vm : {"first", "second"}) {
    const size_t at = text.size();
    Json action{{"at", at}, {"time_ns", 5}, {"by", "operator:ana"}, {"via", "h1"}, {"action", "vm stop"}};
    action.update({{"vm", vm}, {"host", nullptr}, {"parameters", Json::object()}});
    text += to_text(action) + "\n" + to_text(Json{{"result_of", at}, {"status", 200}}) + "\n";
  }
  return text;
}

TEST(AuditLines, ACopyMayEndAnywhere) {
  const std::string sound = sound_file();
  for (size_t size = 0; size <= sound.size(); ++size) {
    const AuditLines file = compare_copies({{"h1", sound.substr(0, size)}, {"h2", sound}});
    EXPECT_TRUE(file.whole && file.damaged.empty() && file.lines.size() == 4) << size;
    EXPECT_TRUE(compare_copies({{"h1", sound.substr(0, size)}}).whole) << size;
  }
}

TEST(AuditLines, AnyBadBitIsOutvotedOrElseReported) {
  const std::string sound = sound_file();
  const std::vector<Json> lines = compare_copies({{"h1", sound}}).lines;
  for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string bad = sound;
    bad[bit / 8] = static_cast<char>(bad[bit / 8] ^ (1 << (bit % 8)));
    const AuditLines of_three = compare_copies({{"h1", bad}, {"h2", sound}, {"h3", sound}});
    EXPECT_TRUE(of_three.whole && of_three.lines == lines) << bit;
    EXPECT_EQ(of_three.damaged, std::set<std::string>{"h1"}) << bit;
    const AuditLines of_two = compare_copies({{"h1", bad}, {"h2", sound}});
    EXPECT_TRUE(!of_two.whole || of_two.lines == lines) << bit;
    EXPECT_FALSE(of_two.damaged.contains("h2")) << bit;
  }
}

TEST(AuditLines, ZerosInTheOnlyCopyAreReported) {
  const std::string sound = sound_file();
  for (size_t at = 0; at + 20 <= sound.size(); ++at)
    EXPECT_FALSE(compare_copies({{"h1", std::string(sound).replace(at, 20, 20, '\0')}}).whole) << at;
}

}  // namespace
}  // namespace keel::cli
