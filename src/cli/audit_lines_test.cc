#include "cli/audit_lines.h"

#include <gtest/gtest.h>

#include "base/line_sums.h"

namespace keel::cli {
namespace {

std::string without_sum(std::string object) { return std::move(object) + "\n"; }

std::string sound_file(std::string (*line_of)(std::string) = without_sum) {
  std::string text;
  for (const char* vm : {"first", "second"}) {
    const size_t at = text.size();
    Json action{{"at", at}, {"time_ns", 5}, {"by", "operator:ana"}, {"via", "h1"}, {"action", "vm stop"}};
    action.update({{"vm", vm}, {"host", nullptr}, {"parameters", Json::object()}});
    text += line_of(to_text(action)) + line_of(to_text(Json{{"result_of", at}, {"status", 200}}));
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

std::string with_bad_bit(std::string text, size_t bit) {
  text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << (bit % 8)));
  return text;
}

TEST(AuditLines, WithSumsOneSoundCopyIsEnough) {
  const std::string sound = sound_file(line_sums::line_of);
  const std::vector<Json> lines = compare_copies({{"h1", sound}}).lines;
  ASSERT_EQ(lines.size(), 4);
  for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    const std::string bad = with_bad_bit(sound, bit);
    const AuditLines file = compare_copies({{"h1", bad}, {"h2", bad}, {"h3", sound}});
    EXPECT_TRUE(file.whole && file.lines == lines) << bit;
    EXPECT_EQ(file.damaged, (std::set<std::string>{"h1", "h2"})) << bit;
  }
}

TEST(AuditLines, WithoutSumsNoMajorityPassesABadBitOrBlamesTheSoundCopy) {
  const std::string sound = sound_file();
  const std::vector<Json> lines = compare_copies({{"h1", sound}}).lines;
  for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    const std::string bad = with_bad_bit(sound, bit);
    for (const std::string& second : {bad, sound, std::string()}) {
      const AuditLines file = compare_copies({{"h1", bad}, {"h2", second}, {"h3", sound}});
      EXPECT_FALSE(file.damaged.contains("h3")) << bit;
      if (file.whole) {
        EXPECT_TRUE(file.lines == lines && file.damaged.contains("h1")) << bit;
        continue;
      }
      std::vector<Json> shown = file.lines;
      for (const AuditLines::Version& version : file.disputed) {
        if (version.hosts.back() == "h3") shown.push_back(version.line);
      }
      EXPECT_TRUE(file.disputed.size() == 2 && std::ranges::is_permutation(shown, lines)) << bit;
    }
  }
}

TEST(AuditLines, ZerosInTheOnlyCopyAreReported) {
  const std::string sound = sound_file();
  for (size_t at = 0; at + 20 <= sound.size(); ++at)
    EXPECT_FALSE(compare_copies({{"h1", std::string(sound).replace(at, 20, 20, '\0')}}).whole) << at;
}

}  // namespace
}  // namespace keel::cli
