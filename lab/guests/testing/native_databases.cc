// Scenarios for the calls that database servers need.
#include <fcntl.h>
#include <sys/shm.h>

#include "native_processes.h"

namespace {

int64_t attached_to(int id) {
  shmid_ds status{};
  return shmctl(id, IPC_STAT, &status) == 0 ? static_cast<int64_t>(status.shm_nattch) : -1;
}

void segments(uint64_t) {
  constexpr size_t kSize = 10'000;
  const key_t key = 0x4b000000 + getpid();
  SHOW(shmget(key, kSize, 0600));
  SHOW(shmget(key, 0, IPC_CREAT | 0600));
  const int id = shmget(key, kSize, IPC_CREAT | IPC_EXCL | 0600);
  SHOW(shmget(key, kSize, IPC_CREAT | IPC_EXCL | 0600));
  SHOW(shmget(key, kSize + 1, 0));
  SHOW(shmget(key, 0, 0) == id);
  SHOW(attached_to(id));
  show_end_of("the writer", [&] { static_cast<char*>(shmat(id, nullptr, 0))[kSize - 1] = 7; });
  rest();

  auto* bytes = static_cast<char*>(shmat(id, nullptr, 0));
  SHOW(bytes[0] + bytes[kSize - 1]);
  show_end_of("the heir", [&] {
    SHOW(attached_to(id));
    bytes[0] = 9;
    SHOW(shmdt(bytes));
    SHOW(shmdt(bytes));
    SHOW(attached_to(id));
    *static_cast<volatile char*>(shmat(id, nullptr, SHM_RDONLY)) = 1;
  });
  SHOW(shmctl(id, IPC_RMID, nullptr));
  SHOW(shmget(key, 0, 0));
  SHOW(attached_to(id));
  SHOW(bytes[0]);
  SHOW(shmdt(bytes));
  SHOW(attached_to(id));
}

void file_ranges(uint64_t) {
  const int file = open(kSelf, O_RDONLY);
  SHOW(sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_BEFORE));
  SHOW(sync_file_range(file, -1, 0, 0));
  SHOW(sync_file_range(file, 0, 0, 8));
  SHOW(sync_file_range(99, 0, 0, 0));
  std::array<int, 2> ends{};
  pipe(ends.data());
  SHOW(sync_file_range(ends[1], 0, 0, 0));
}

const Scenarios kScenarios{{"segments", segments}, {"file-ranges", file_ranges}};

}  // namespace
