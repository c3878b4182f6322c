#include "net/descriptors.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "os/descriptor.h"

namespace keel {

void reserve_descriptors(uint64_t expected) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const Descriptor highest(fcntl(STDERR_FILENO, F_DUPFD, std::min<rlim_t>(limit.rlim_cur, expected) - 1));
}

uint64_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace keel
