// What somebody who has copies of the disk can learn.
#include <endian.h>
#include <gmock/gmock.h>
#include <openssl/evp.h>

#include "storage/segments/survey.h"
#include "storage/snapshot_files.h"
#include "storage/test_host.h"

namespace keel::storage {
namespace {

using namespace segments;

// Earlier releases wrote their stores with OpenSSL.
TEST(Vault, GivesTheKeystreamOfOpenSslFromAnyAddress) {
  const Key key{1, 2, 3};
  constexpr uint64_t kNonce = 0x0123456789abcdef;
  constexpr size_t kSize = 4 * kBlockSize;
  // The counter's lower 8, 16 and 32 bits run over in the middle.
  for (const uint64_t middle : {kSize, MiB, 64 * GiB}) {
    const uint64_t start = middle - kSize / 2;
    const std::array<uint64_t, 2> counter{kNonce, htobe64(start / 16)};
    std::string expected(kSize, '\0');
    auto* const bytes = reinterpret_cast<unsigned char*>(expected.data());
    const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(),
                                                                             EVP_CIPHER_CTX_free);
    int done = 0;
    ASSERT_TRUE(EVP_EncryptInit_ex2(context.get(), EVP_aes_128_ctr(),
                                    reinterpret_cast<const unsigned char*>(key.data()),
                                    reinterpret_cast<const unsigned char*>(counter.data()), nullptr));
    ASSERT_TRUE(EVP_EncryptUpdate(context.get(), bytes, &done, bytes, kSize));

    const auto nonces = std::make_shared<Nonces>(3 * GiB);
    nonces->begin({start, kNonce});
    const Vault vault(nullptr, nonces, key);
    for (size_t offset = 0; offset < kSize; offset += 37) {
      for (const size_t most : {size_t{1}, size_t{20}, kBlockSize, kSize}) {
        std::string actual(std::min(most, kSize - offset), '\0');
        vault.crypt(start + offset, actual, actual.data());
        ASSERT_TRUE(actual == expected.substr(offset, most)) << middle << " " << offset << " " << most;
      }
    }
  }
}

// Every page holds the same letter, so the same keystream gives the same bytes on the disk.
class Keystreams : public testing::Test, public TestHost {
 protected:
  void start() {
    open();
    ASSERT_TRUE(save(test_meta()));
  }

  // The pages take turns unevenly, so that sweeps move some.
  void write(size_t count) {
    for (; count > 0; --count, ++last) {
      const Checkpoint next = filling(last + 1, last % 5 == 0 ? last % 21 : 0, 3, 'a');
      model.apply(next);
      ASSERT_TRUE(commit(next));
    }
  }

  void restart_from(const FakeFileSystem::Copy& copy) {
    close();
    files->restore(copy);
    open();
    ASSERT_EQ(recovered.damage + recovered.replicas.at(0).damage, "");
    for (const Checkpoint& logged : recovered.replicas[0].log) ASSERT_TRUE(apply(logged));
    last = last_of(recovered.replicas[0]);
  }

  std::string data() { return std::string(read_whole(*files, kDataName).value().view()); }

  // The blocks that differ, or also differ from `origin`, and yet have some of the same ciphertext.
  static size_t reused(std::string_view one, std::string_view other, std::string_view origin = {}) {
    constexpr size_t kProbe = 32;
    size_t count = 0;
    for (size_t at = 0; at < std::min(one.size(), other.size()); at += kBlockSize) {
      const auto block = [at](std::string_view all) {
        return all.substr(std::min(at, all.size()), kBlockSize);
      };
      const bool written_twice = block(one) != (origin.empty() ? block(other) : block(origin));
      const std::string_view probe = block(one).substr(kBlockSize / 2, kProbe);
      if (written_twice && probe.find('\0') == probe.npos &&
          probe == block(other).substr(kBlockSize / 2, kProbe))
        ++count;
    }
    return count;
  }

  size_t reused_over_laps() {
    write(100);
    const std::string before = data();
    write(100);
    return reused(before, data());
  }

  // The key of the one replica, and its checksum.
  std::array<std::string, 2> secrets() {
    const uint64_t id = survey(*files, 0).value().contents.catalog.replicas.at(kVm).images;
    const Key key = load_key(*files, id).value().value();
    const uint64_t sum = checksum_of(key);
    return {std::string(key.data(), key.size()),
            std::string(reinterpret_cast<const char*>(&sum), sizeof sum)};
  }

  void expect_no_trace_once_removed() {
    const auto sought = secrets();
    ASSERT_TRUE(completes([&](auto done) { store->remove(kVm, done); }));
    expect_no_trace(sought);
  }

  void expect_no_trace(const std::array<std::string, 2>& sought, size_t other_keys = 0) {
    close();
    files->lose_power();
    const auto names = files->list().value();
    EXPECT_EQ(std::ranges::count_if(names, [](const auto& name) { return name.starts_with(kKeyPrefix); }),
              other_keys);
    for (const std::string& name : names) {
      const Bytes bytes = read_whole(*files, name).value();
      for (const std::string& secret : sought)
        EXPECT_EQ(bytes.view().find(secret), std::string::npos) << name;
    }
  }

  uint32_t format() { return read_root(*files).value().value().format; }

  CheckpointNumber last = 0;
  ModelImages model;
};

TEST_F(Keystreams, NoneComesAgainOnALaterLap) {
  start();
  EXPECT_EQ(reused_over_laps(), 0);
}

// The same is true of a crash that loses the end of the log.
TEST_F(Keystreams, TwoCopiesThatGoOnWritingShareNone) {
  start();
  write(1);
  const auto copy = files->copy();
  const std::string origin = data();
  for (const size_t count : {1, 10, 100}) {
    restart_from(copy);
    write(count);
    const std::string one = data();
    restart_from(copy);
    write(count);
    EXPECT_EQ(reused(one, data(), origin), 0) << count;
  }
}

TEST_F(Keystreams, NothingOfARemovedKeyStays) {
  start();
  write(30);
  expect_no_trace_once_removed();
}

TEST_F(Keystreams, TheOlderFormatStaysUntilTheLevelRisesAndIsThenReadInPlace) {
  level = kFirstLevel;
  start();
  EXPECT_GT(reused_over_laps(), 0);
  restart_from(files->copy());
  EXPECT_EQ(format(), kFormatWithoutNonces);
  store->allow_level(kLevelOfReleases);
  write(1);
  restart_from(files->copy());
  EXPECT_EQ(format(), kFormatWithoutTwins);
  EXPECT_EQ(read_files(*store), model);
  EXPECT_EQ(reused_over_laps(), 0);
  EXPECT_EQ(read_files(*store), model);
  ASSERT_TRUE(save(test_meta()));
  expect_no_trace_once_removed();
}

// The other VM's pages never change, so no lap would reuse the segments that they share with the key's id.
class OldKey : public Keystreams {
 protected:
  static constexpr VmId kOther{8};

  void SetUp() override {
    level = kFirstLevel;
    start();
    ASSERT_TRUE(save(test_meta(kOther)));
    for (uint32_t page = 0; page < 12; ++page) {
      const Checkpoint next = filling(page + 1, page, 1, 'b');
      other.apply(next);
      ASSERT_TRUE(commit(next, kOther));
      write(2);
      ASSERT_TRUE(save(test_meta()));
    }
    sought = secrets();
    ASSERT_NE(data().find(sought[1]), std::string::npos);
    level = kLevelOfReleases;
  }

  void apply_logs() {
    ASSERT_EQ(recovered.damage, "");
    for (const RecoveredReplica& replica : recovered.replicas) {
      ASSERT_EQ(replica.damage, "");
      for (const Checkpoint& logged : replica.log) ASSERT_TRUE(apply(logged, replica.meta.vm));
    }
    settle();
    EXPECT_EQ(read_files(*store, kOther), other);
  }

  ModelImages other;
  std::array<std::string, 2> sought;
};

TEST_F(OldKey, LeavesEverySegmentOfAnIdleStoreOnce) {
  store->allow_level(level);
  settle();
  EXPECT_EQ(data().find(sought[1]), std::string::npos);
  reopen_after_power_loss();
  apply_logs();
  EXPECT_EQ(read_files(*store), model);
  EXPECT_EQ(store->stats().swept_bytes + store->stats().zero_bytes + store->stats().log_bytes, 0);
  ASSERT_TRUE(completes([&](auto done) { store->remove(kVm, done); }));
  expect_no_trace(sought, 1);
}

TEST_F(OldKey, GoesWhereverThePowerIsCut) {
  close();
  const auto before = files->copy();
  bool cut = true;
  for (uint64_t operations = 0; cut && !HasFailure(); ++operations) {
    SCOPED_TRACE(operations);
    files->restore(before);
    level = kFirstLevel;
    open();
    apply_logs();
    files->stop_after(operations);
    store->allow_level(level = kLevelOfReleases);
    store->remove(kVm, [] {});
    settle();
    cut = files->stopped();
    reopen_after_power_loss();
    apply_logs();
    if (recovered.replicas.size() == 2) {
      ASSERT_TRUE(completes([&](auto done) { store->remove(kVm, done); }));
    }
    expect_no_trace(sought, 1);
  }
}

// The release before would take such a frame for damage, where it must refuse the store.
TEST_F(Keystreams, NoFrameOfTheNewFormatComesBeforeItsRoot) {
  level = kFirstLevel;
  start();
  const std::string before = data();
  store->allow_level(kLevelOfReleases);
  store->append(kVm, filling(1, 0, 1, 'a'), [] {});
  while (format() == kFormatWithoutNonces) {
    ASSERT_TRUE(data() == before);
    ASSERT_TRUE(step());
  }
}

}  // namespace
}  // namespace keel::storage
