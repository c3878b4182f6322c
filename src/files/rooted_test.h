// Like NativeTest, in a VM that has files, and so can have processes.
#pragma once

#include "files/test_support.h"
#include "vm/testing/native_test.h"

namespace keel::vm {

class RootedTest : public NativeTest {
 protected:
  uint32_t blocks = 12 * MiB / kPageSize;

  // The VM's disk gets a root with the program as /guest.
  void prepare(TestVmOptions options, bool run_from_disk) {
    files::SparseDisk disk(blocks);
    ASSERT_TRUE(unpack_root(files::make_tar({{"guest", read_guest(options.guest)}}), "/guest", disk, GiB));
    if (run_from_disk) options.guest = "/guest";
    options.environment = {"KEEL_FILES=1"};
    options.disk = blocks * kPageSize;
    options.tracker = GetParam();
    vm = std::make_unique<TestVm>(options);
    for (const Bytes& piece : disk.take_changes()) {
      for (std::string_view rest = piece.view(); !rest.empty();) vm->disk.apply(take_patch(rest).value());
    }
  }

  void start_native(TestVmOptions options) override {
    prepare(std::move(options), true);
    vm->resume();
  }
};

}  // namespace keel::vm
