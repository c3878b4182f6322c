#include "kernel/console.h"

#include <asm/ioctls.h>
#include <asm/termbits.h>
#include <unistd.h>

#include "kernel/calls.h"
#include "kernel/file.h"

namespace keel::kernel {
namespace {

// Reading finds the end at once. Output claims to be a terminal, so that libraries flush it at each line.
class Console final : public File {
 public:
  using File::File;

  int64_t read(std::span<char>) override { return 0; }

  int64_t write(std::string_view text) override {
    return forward(SYS_write, STDOUT_FILENO, text.data(), text.size());
  }

  FilePointer reopen(int with) const override { return std::make_shared<Console>(with); }

  struct stat status() const override {
    struct stat status {};
    forward(SYS_fstat, STDOUT_FILENO, &status);
    return status;
  }

  int64_t ioctl(uint32_t request, uint64_t argument) override {
    if (!can_write()) return -ENOTTY;
    switch (request) {
      case TCGETS:
        User<termios>{argument}.write(settings_);
        return 0;
      case TCSETS:  // Node puts back what it found as it exits, and aborts if it cannot.
      case TCSETSW:
      case TCSETSF:
        settings_ = User<termios>{argument}.read();
        return 0;
      case TCSBRK:  // These are tcdrain and tcflush, and nothing is ever queued.
      case TCFLSH:
        return 0;
      default:
        return -ENOTTY;
    }
  }

 private:
  termios settings_{};  // They have no effect.
};

}  // namespace

void open_console() {
  for (const int access : {O_RDONLY, O_WRONLY, O_WRONLY})
    add_descriptor(std::make_shared<Console>(access), 0);
}

}  // namespace keel::kernel
