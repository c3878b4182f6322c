#include "vm/tracker.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace keel::vm {

int open_userfaultfd(uint64_t more_features) {
  const auto fd = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY));
  if (fd < 0) return -1;
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_SIGBUS | more_features};
  if (ioctl(fd, UFFDIO_API, &api) == 0 && (api.features & UFFD_FEATURE_PAGEFAULT_FLAG_WP) != 0) return fd;
  close(fd);
  return -1;
}

}  // namespace keel::vm
