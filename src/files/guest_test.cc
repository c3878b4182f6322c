// Files in a VM behave as they do on Linux, however the VM is moved.
#include "files/rooted_test.h"
#include "protocol/limits.h"

namespace keel::vm {
namespace {

using files::SparseDisk;

class Files : public RootedTest {
 protected:
  SparseDisk stored_disk() {
    SparseDisk disk(blocks);
    for (uint32_t number = 0; number < blocks; ++number) {
      files::Block block;
      vm->disk.read(number).copy(block.data(), block.size());
      disk.write_together({{number, block}});
    }
    return disk;
  }

  // At each stop of the scenario, the disk alone must hold what the program has stored through its mapping.
  int follow_failures(const std::string& scenario, uint64_t number = 0) {
    struct Stored : files::Blocks {
      Stored(const TestImage& image, uint32_t blocks) : image(image), blocks(blocks) {}
      uint32_t count() const override { return blocks; }
      void read(uint32_t block, files::Block& out) const override {
        image.read(block).copy(out.data(), out.size());
      }
      void write_together(const files::BlockMap&) override { ADD_FAILURE(); }
      const TestImage& image;
      uint32_t blocks;
    };
    start_native({.guest = "native", .arguments = {scenario, std::to_string(number)}});
    Stored disk(vm->disk, blocks);
    int stops = 0;
    for (; !HasFailure(); ++stops) {
      EXPECT_TRUE(vm->run_until([&] { return vm->console.ends_with("move me\n") || vm->stopped; }));
      if (vm->stopped) break;
      const size_t digest = std::hash<std::string>()(contents(disk, "/site/file"));
      const std::string shown =
          std::regex_replace(std::exchange(vm->console, ""), std::regex("keel: refused.*\n"), "");
      EXPECT_EQ(shown, fmt::format("file {}\nmove me\n", digest));
      vm->send("");
    }
    EXPECT_EQ(std::regex_replace(vm->console, std::regex("keel: refused a mapping of a file that.*\n"), ""),
              "done\n");
    expect_sound(stored_disk());
    return stops;
  }
};
INSTANTIATE_TEST_SUITE_P(, Files, kBothTrackers, tracker_name);

TEST_P(Files, RandomCallsGiveLinuxsResults) {
  for (int seed = 1; seed <= 10 && !HasFailure(); ++seed) {
    EXPECT_EQ(expect_as_on_linux("random-files", seed), 0);
    expect_sound(stored_disk());
  }
}

TEST_P(Files, FoldersLocksAndMappingsAreAsOnLinux) {
  for (const char* scenario : {"folders", "mapped-files", "socket-files"}) {
    EXPECT_EQ(expect_as_on_linux(scenario), 0);
    expect_sound(stored_disk());
  }
}

TEST_P(Files, LongTransfersAreNotCutShort) { EXPECT_EQ(expect_as_on_linux("long-transfers"), 0); }

TEST_P(Files, ALinkLeadsToADevice) { EXPECT_EQ(expect_as_on_linux("links-to-devices"), 0); }

// A restart or an export may take the disk of any checkpoint, and so may the end of a guest that has no
// memory.
TEST_P(Files, TheDiskAloneHasWhatWasStoredThroughAMapping) {
  for (int seed = 1; seed <= 5 && !HasFailure(); ++seed) {
    EXPECT_EQ(expect_as_on_linux("random-mappings", seed), 0);
    prepare({.guest = "native", .arguments = {"random-mappings", std::to_string(seed)}}, true);
    vm->epoch_bytes = 64 * KiB;
    vm->resume();
    for (int stop = 0; stop < 20; ++stop) {
      ASSERT_TRUE(vm->run_until([&] { return vm->console.ends_with("move me\n"); }));
      SparseDisk disk = stored_disk();
      const size_t digest = std::hash<std::string>()(contents(disk, "/tmp/mapped1")) / 2;
      ASSERT_EQ(std::exchange(vm->console, ""), fmt::format("file {}\nmove me\n", digest));
      if (stop % 3 == 0) vm->move();
      if (stop == 19) expect_sound(disk);
      vm->send("");
    }
  }
}

TEST_P(Files, AFullDiskRefusesAndLosesNothing) {
  for (int seed = 1; seed <= 3; ++seed) {
    EXPECT_EQ(run_in_vm("full-disk", seed, 128 * MiB).console, "move me\ndone\n");
    expect_sound(stored_disk());
  }
}

uint64_t address_of_heap_faults() {
  constexpr uint64_t kKernelBase = 0x3e000120000;
  FILE* symbols = popen("nm " KEEL_BUILD_DIR "/guest/keel-service-kernel | grep -w keel_heap_faults", "r");
  std::array<char, 100> line{};
  EXPECT_NE(std::fgets(line.data(), line.size(), symbols), nullptr);
  pclose(symbols);
  return kKernelBase + std::stoull(line.data(), nullptr, 16);
}

TEST_P(Files, ACallThatFindsNoMemoryChangesNothing) {
  EXPECT_GT(follow_failures("short-of-memory", address_of_heap_faults()), 100);
}

TEST_P(Files, WorkBetweenCallsWaitsForMemory) {
  EXPECT_EQ(follow_failures("nothing-between-calls", address_of_heap_faults()), 0);
}

TEST_P(Files, ADeletedFilesBlocksBecomeZeros) {
  start_native({.guest = "native", .arguments = {"deleted-file", "0"}});
  const auto blocks_of = [&](char byte) {
    const std::string filled(kPageSize, byte);
    uint32_t count = 0;
    for (uint32_t number = 0; number < blocks; ++number) count += vm->disk.read(number) == filled ? 1 : 0;
    return count;
  };
  ASSERT_TRUE(vm->run_until([&] { return blocks_of('k') > 0 && blocks_of('s') == 0; }));
  SparseDisk disk = stored_disk();
  EXPECT_TRUE(contents(disk, "/kept") == std::string(MiB, 'k'));
  expect_sound(disk);
}

TEST_P(Files, TheNextProgramLearnsThatAMutexsOwnerHasDied) {
  for (const int crashes : {0, 1}) {
    EXPECT_EQ(run_in_vm("left-locked", crashes).exit, (GuestExit{0, crashes * SIGABRT}));
    SparseDisk disk = stored_disk();
    EXPECT_EQ(contents(disk, "/lock").substr(0, 4), std::string("\0\0\0\x40", 4)) << "FUTEX_OWNER_DIED";
  }
}

TEST_P(Files, AFullPageTableStopsNeitherAWriteNorATouch) { EXPECT_EQ(follow_failures("full-table"), 0); }

TEST_P(Files, AMappedFileMayBeLargerThanTheMemory) {
  blocks = 64 * MiB / kPageSize;
  EXPECT_EQ(follow_failures("larger-than-memory"), 0);
}

TEST_P(Files, ACallThatAsksForTooMuchChangesNothing) { EXPECT_EQ(follow_failures("too-large"), 5); }

TEST_P(Files, AdviceDoesNotWipeTheLastMappingThatFitted) {
  EXPECT_EQ(run_in_vm("last-mapping", 0).exit, GuestExit{});
  SparseDisk disk = stored_disk();
  EXPECT_EQ(contents(disk, "/ledger"), "balance");
}

TEST_P(Files, AnExitOrACrashStoresMappingsAndLeavesRemovedFilesToBeFreed) {
  for (const int crashes : {0, 1}) {
    EXPECT_EQ(run_in_vm("left-open", crashes).exit, (GuestExit{0, crashes * SIGABRT}));
    SparseDisk disk = stored_disk();
    EXPECT_EQ(contents(disk, "/mapped"), "kept");
    expect_sound(disk);
  }
}

// A restart keeps the disk of any checkpoint, without the memory that goes with it.
TEST_P(Files, EveryCheckpointHoldsASoundFileSystem) {
  prepare({.guest = "native", .arguments = {"full-disk", "1"}, .memory = 128 * MiB}, true);
  vm->epoch_bytes = 64 * KiB;
  int checked = 0;
  vm->on_epoch = [&](const Epoch&) {
    if (!HasFailure() && ++checked <= 60) expect_sound(stored_disk());
  };
  vm->resume();
  vm->send("");
  ASSERT_TRUE(ends());
  EXPECT_GT(checked, 20);
  EXPECT_EQ(vm->exit, GuestExit{});
}

TEST_P(Files, AMappingThatIsFilledLateKeepsTheBytesThatItsFileHad) {
  const std::string program = read_guest("native");
  for (int how = 0; how < 6; ++how) {
    blocks = 32 * MiB / kPageSize;
    EXPECT_EQ(run_in_vm("changed-program", how, 128 * MiB).console, "move me\ndone\n") << how;
    EXPECT_TRUE(vm->replies[7] == program.substr(program.size() / 2, limits::kReply));
  }
}

TEST_P(Files, ASharedMappingThatIsFilledLateFollowsItsFile) {
  for (const int forks : {0, 1})
    EXPECT_EQ(run_in_vm("shared-program", forks, 128 * MiB).console, "move me\ndone\n");
}

class Processes : public Files {};
INSTANTIATE_TEST_SUITE_P(, Processes, kBothTrackers, tracker_name);

TEST_P(Processes, TheyStartEndAndAreWaitedForAsOnLinux) {
  for (const char* scenario : {"endings", "groups", "heritage", "exec-in-place", "scripts"})
    EXPECT_EQ(expect_as_on_linux(scenario), 0);
}

TEST_P(Processes, TheyShareWhatTheyWouldOnLinux) {
  for (const char* scenario : {"process-locks", "shared-memory", "passed-descriptors"})
    EXPECT_EQ(expect_as_on_linux(scenario), 0);
}

TEST_P(Processes, AUserMayDoWhatItCouldOnLinux) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can run this on Linux";
  EXPECT_EQ(expect_as_on_linux("users"), 0);
}

TEST_P(Processes, EachKeepsItsOwnMemory) {
  for (int seed = 1; seed <= 6 && !HasFailure(); ++seed)
    EXPECT_EQ(expect_as_on_linux("random-forks", seed, 128 * MiB), 0);
  EXPECT_EQ(expect_as_on_linux("busy-forks"), 0);
}

TEST_P(Processes, TheyShareSystemVSegments) {
  EXPECT_EQ(expect_as_on_linux("segments"), 0);
  EXPECT_EQ(expect_as_on_linux("file-ranges"), 0);
}

// Small epochs end in the middle of forks and of exchanges of pages.
TEST_P(Processes, TheyGoOnFromAnyCheckpoint) {
  prepare({.guest = "native", .arguments = {"random-forks", "7"}, .memory = 128 * MiB}, true);
  vm->epoch_bytes = 64 * KiB;
  for (int rests = 0; rests < 5; ++rests) vm->send("");
  for (uint64_t crashes = 0; !vm->exit && !vm->failure; ++crashes) {
    vm->resume();
    ASSERT_TRUE(vm->run_until([&] { return vm->epochs > crashes % 8 || vm->stopped || vm->failure; }));
  }
  EXPECT_EQ(vm->console, run_natively("native", {"random-forks", "7"}).console);
}

TEST_P(Processes, TheyGiveBackTheirMemory) {
  EXPECT_EQ(expect_as_on_linux("many-processes", 300, 16 * MiB), 0);
}

TEST_P(Processes, WhatTheyCannotDoIsNamed) {
  const std::string console = run_in_vm("refused-processes", 0).console;
  EXPECT_THAT(console, testing::HasSubstr("keel: refused clone with a namespace"));
  EXPECT_THAT(console, testing::HasSubstr("keel: refused SIGSTOP"));
}

TEST_P(Files, AVmWithoutARootNeverHasItsDiskTakenForOne) {
  prepare({.guest = "native", .arguments = {"left-open"}}, false);
  const SparseDisk before = stored_disk();
  vm->resume();
  ASSERT_TRUE(ends());
  EXPECT_THAT(vm->console, testing::HasSubstr("refused openat \"/mapped\""));
  EXPECT_TRUE(stored_disk().blocks() == before.blocks());
}

}  // namespace
}  // namespace keel::vm
