// Runs a program in a VM with no replicas, and moves it to a new runner or crashes it every so often:
//
//   run_guest [--root FOLDER] MEMORY_MIB PERIOD_MS PROGRAM [ARGUMENT...]     A period of 0 leaves it alone.
//
// It prints the console and ends as the guest did.
#include <random>

#include "files/root.h"
#include "vm/testing/test_vm.h"

int main(int count, char** arguments) {
  using namespace keel;
  std::optional<std::string> root;
  if (count > 2 && std::string_view(arguments[1]) == "--root") {
    root = arguments[2];
    arguments += 2;
    count -= 2;
  }
  if (count < 4) {
    fmt::print(stderr, "usage: run_guest [--root FOLDER] MEMORY_MIB PERIOD_MS PROGRAM [ARGUMENT...]\n");
    return 2;
  }
  const Duration period = 1ms * std::stoi(arguments[2]);
  vm::TestVm vm(
      {.guest = root ? arguments[3] : std::filesystem::relative(arguments[3], KEEL_BUILD_DIR "/guests"),
       .arguments = {arguments + 4, arguments + count},
       .environment = {root ? "KEEL_FILES=1" : "KEEL_TEST=1"},  // Either gives it sockets.
       .memory = std::stoul(arguments[1]) * MiB,
       .disk = GiB});
  if (root) {
    files::SparseDisk disk(GiB / kPageSize);
    const Result<> unpacked = files::pack_folder(*root, GiB).and_then([&](const std::string& tar) {
      return unpack_root(tar, arguments[3], disk, GiB);
    });
    if (!unpacked) return fmt::print(stderr, "{}\n", unpacked.error().message), 2;
    for (const Bytes& piece : disk.take_changes()) {
      for (std::string_view rest = piece.view(); !rest.empty();) vm.disk.apply(take_patch(rest).value());
    }
  }
  const auto ended = [&] {
    fmt::print("{}", std::exchange(vm.console, {}));
    std::fflush(stdout);
    return vm.stopped || vm.failure;
  };
  std::mt19937 random(std::random_device{}());
  int resumes = 0;
  for (vm.resume(); !vm.run_until(ended, period > 0s ? period : 24h); ++resumes) {
    random() % 2 == 0 ? vm.move() : vm.resume();
  }
  fmt::print(stderr, "{} resumes; {} epochs and {} KiB since the last\n", resumes, vm.epochs, vm.bytes / KiB);
  if (vm.failure) fmt::print(stderr, "{}\n", vm.failure->message);
  return !vm.exit ? 125 : vm.exit->signal != 0 ? 128 + vm.exit->signal : vm.exit->code;
}
