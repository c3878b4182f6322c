#include "host/evidence_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "base/codec.h"

namespace keel::host {
namespace {

class Evidences : public testing::Test {
 protected:
  ~Evidences() override { std::filesystem::remove(file); }

  const std::filesystem::path file = fmt::format("/dev/shm/keel-test-{}", getpid());
  Evidence evidence{{7}, {8}, 9, {{10}, {11}}};
};

TEST_F(Evidences, TheNextLifeReadsTheLastPositionAndSuspects) {
  EXPECT_EQ(EvidenceFile(file).read(), std::nullopt);
  EvidenceFile life(file);
  life.write(evidence);
  evidence.suspects.pop_back();
  life.write(evidence);
  life.advance(evidence.position = 1234);
  EXPECT_EQ(EvidenceFile(file).read(), evidence);
}

TEST_F(Evidences, ALifeThatHasWrittenNothingDoesNotAdvanceTheLastOnes) {
  EvidenceFile(file).write(evidence);
  EvidenceFile(file).advance(1234);
  EXPECT_EQ(EvidenceFile(file).read(), evidence);
}

TEST_F(Evidences, GrantsAreUnknownUntilTheyAreNotedAfterEachWrite) {
  EvidenceFile life(file);
  life.write(evidence);
  EXPECT_EQ(EvidenceFile(file).read_grants(), std::nullopt);
  life.note_grants(150500us);
  EXPECT_EQ(EvidenceFile(file).read_grants(), 151ms);
  EXPECT_EQ(EvidenceFile(file).read(), evidence);
  life.write(evidence);
  EXPECT_EQ(EvidenceFile(file).read_grants(), std::nullopt);
}

TEST_F(Evidences, AnEarlierReleasesFileIsEvidenceOfAllButGrants) {
  struct Earlier {
    uint64_t position;
    uint32_t format;
    Evidence evidence;
  };
  std::ofstream(file) << encode(Earlier{evidence.position, 1, evidence});
  EXPECT_EQ(EvidenceFile(file).read(), evidence);
  EXPECT_EQ(EvidenceFile(file).read_grants(), std::nullopt);
}

TEST_F(Evidences, AFileThatIsCutShortOrOnlyALinkIsNoEvidence) {
  const std::filesystem::path other = file.string() + ".other";
  EvidenceFile(other).write(evidence);
  std::filesystem::create_symlink(other, file);
  EXPECT_EQ(EvidenceFile(file).read(), std::nullopt);
  std::filesystem::rename(other, file);
  ASSERT_EQ(EvidenceFile(file).read(), evidence);
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 1);
  EXPECT_EQ(EvidenceFile(file).read(), std::nullopt);
}

}  // namespace
}  // namespace keel::host
