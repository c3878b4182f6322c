#include "vm/runner/mapping.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <bit>
#include <cstring>

#include "vm/runner/image.h"
#include "vm/runner/system.h"

namespace keel::vm {
namespace {

constexpr int kReadable = PROT_READ | PROT_EXEC;
constexpr int kWritable = kReadable | PROT_WRITE;

uffdio_range range_of(PageRun run) { return {address_of(run.first), run.bytes()}; }

// Faults arrive as SIGBUS. Protection lives in the page tables, so it costs the same for any pattern.
class UserfaultMapping final : public Mapping {
 public:
  UserfaultMapping(int fd, PageRun all) : fd_(fd) {
    uffdio_register request{range_of(all), UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP};
    must(ioctl(fd_, UFFDIO_REGISTER, &request), "register the guest's memory");
  }

  void fill(PageRun run, const char* content) override {
    if (content == nullptr) {
      uffdio_zeropage request{range_of(run), UFFDIO_ZEROPAGE_MODE_DONTWAKE};
      must(ioctl(fd_, UFFDIO_ZEROPAGE, &request), "map pages of zeros");
      return protect(run);
    }
    uffdio_copy request{address_of(run.first), reinterpret_cast<uint64_t>(content), run.bytes(),
                        UFFDIO_COPY_MODE_DONTWAKE | UFFDIO_COPY_MODE_WP};
    must(ioctl(fd_, UFFDIO_COPY, &request), "load pages");
  }

  void protect(PageRun run) override { set(run, UFFDIO_WRITEPROTECT_MODE_WP); }
  void unprotect(PageRun run) override { set(run, UFFDIO_WRITEPROTECT_MODE_DONTWAKE); }
  uint32_t chunk_pages() const override { return Image::kMaxRead; }
  size_t max_writable() const override { return SIZE_MAX; }

 private:
  void set(PageRun run, uint64_t mode) const {
    uffdio_writeprotect request{range_of(run), mode};
    must(ioctl(fd_, UFFDIO_WRITEPROTECT, &request), "change a page's protection");
  }

  int fd_;
};

// Faults arrive as SIGSEGV. Each run of like pages is a kernel mapping, and a process may have 65,530,
// so chunks grow with the VM.
class MprotectMapping final : public Mapping {
 public:
  explicit MprotectMapping(PageRun all)
      : chunk_pages_(std::max(Image::kMaxRead, std::bit_ceil(all.end) / kMaxChunks)) {
    // The kernel rejoins neighbouring mappings only if they were first written as one.
    *static_cast<volatile char*>(at(address_of(all.first))) = 0;
    set(all, PROT_NONE);
  }

  void fill(PageRun run, const char* content) override {
    if (content != nullptr) {
      unprotect(run);
      madvise(at(address_of(run.first)), run.bytes(), MADV_POPULATE_WRITE);  // Only saves faults.
      std::memcpy(at(address_of(run.first)), content, run.bytes());
    }
    protect(run);
  }

  void protect(PageRun run) override { set(run, kReadable); }
  void unprotect(PageRun run) override { set(run, kWritable); }
  uint32_t chunk_pages() const override { return chunk_pages_; }
  size_t max_writable() const override { return 15'000; }

 private:
  static constexpr uint32_t kMaxChunks = 32'768;

  static void set(PageRun run, int protection) {
    must(mprotect(at(address_of(run.first)), run.bytes(), protection), "change a page's protection");
  }

  uint32_t chunk_pages_;
};

}  // namespace

std::unique_ptr<Mapping> make_mapping(Tracker tracker, uint32_t memory_pages) {
  const PageRun all{kFirstGuestPage, memory_pages};
  madvise(map_at(address_of(all.first), all.bytes(), kWritable), all.bytes(), MADV_NOHUGEPAGE);
  const int fd = tracker == Tracker::mprotect ? -1 : open_userfaultfd();
  if (tracker == Tracker::userfaultfd) must(fd, "use userfaultfd");
  if (fd < 0) return std::make_unique<MprotectMapping>(all);
  return std::make_unique<UserfaultMapping>(fd, all);
}

}  // namespace keel::vm
