#include "net/descriptors.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>

#include "net/io_thread.h"
#include "net/timer.h"

namespace keel {
namespace {

uint64_t table_size() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "FDSize:";) continue;
  uint64_t size = 0;
  status >> size;
  return size;
}

TEST(Descriptors, AThreadNeedsNoneForItsFirstTimer) {
  const IoThread thread("test");
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  EXPECT_NO_THROW(const Timer timer(thread.executor()));
  setrlimit(RLIMIT_NOFILE, &limit);
}

TEST(Descriptors, RoomIsMadeBeforeAnyIsOpened) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = 100;
  setrlimit(RLIMIT_NOFILE, &limit);

  reserve_descriptors(5000);

  getrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_EQ(limit.rlim_cur, limit.rlim_max);
  EXPECT_GE(table_size(), std::min<uint64_t>(5000, limit.rlim_max));
}

}  // namespace
}  // namespace keel
