// The userfaultfd tracker. Protection lives in the page tables, and faults arrive as SIGBUS. Scanned pages
// belong to a second descriptor, in asynchronous mode.
#include <fcntl.h>
#include <linux/userfaultfd.h>

#include "vm/runner/image.h"
#include "vm/runner/mapping.h"
#include "vm/runner/pagemap_scan.h"
#include "vm/runner/system.h"

namespace keel::vm {
namespace {

uffdio_range range_of(PageRun run) { return {address_of(run.first), run.bytes()}; }

void track(int fd, PageRun run) {
  uffdio_register request{range_of(run), UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP};
  must(ioctl(fd, UFFDIO_REGISTER, &request), "register the guest's memory");
}

class UserfaultMapping final : public Mapping, public Scanning {
 public:
  UserfaultMapping(int fd, PageRun all) : signalling_(fd), first_(all.first), scanned_end_(all.first) {
    track(signalling_, all);
  }

  void fill(PageRun run, const char* content) override {
    if (content == nullptr) {
      // Absent scanned pages carry a mark of protection, which some kernels will not map zeros over.
      if (run.first < scanned_end_) unprotect(run);
      uffdio_zeropage request{range_of(run), UFFDIO_ZEROPAGE_MODE_DONTWAKE};
      must(ioctl(owner_of(run), UFFDIO_ZEROPAGE, &request), "map pages of zeros");
      return protect(run);
    }
    uffdio_copy request{address_of(run.first), reinterpret_cast<uint64_t>(content), run.bytes(),
                        UFFDIO_COPY_MODE_DONTWAKE | UFFDIO_COPY_MODE_WP};
    must(ioctl(owner_of(run), UFFDIO_COPY, &request), "load pages");
  }

  void protect(PageRun run) override { set(run, UFFDIO_WRITEPROTECT_MODE_WP); }
  void unprotect(PageRun run) override { set(run, UFFDIO_WRITEPROTECT_MODE_DONTWAKE); }
  uint32_t chunk_pages() const override { return Image::kMaxRead; }
  Scanning* scanning() override { return noting_ >= 0 && pagemap_ >= 0 ? this : nullptr; }

  PageRun move_scanned_end(uint32_t end) override {
    const PageRun moved{std::min(end, scanned_end_), std::max(end, scanned_end_)};
    uffdio_range range = range_of(moved);
    must(ioctl(owner_of(moved), UFFDIO_UNREGISTER, &range), "unregister the guest's memory");
    scanned_end_ = end;
    track(owner_of(moved), moved);
    return moved;
  }

  void take_written(const std::function<void(uint32_t)>& report) override {
    std::array<ScanRegion, 256> regions;  // With more than 512, `walk_end` can be stale.
    const uint64_t end = address_of(scanned_end_);
    for (uint64_t start = address_of(first_); start < end;) {
      ScanRequest request{.size = sizeof request,
                          .flags = kScanProtectsMatches | kScanChecksAsync,
                          .start = start,
                          .end = end,
                          .regions = reinterpret_cast<uint64_t>(regions.data()),
                          .max_regions = regions.size(),
                          .all_of = kPageIsWritten,
                          .reported = kPageIsWritten};
      const size_t count = must(ioctl(pagemap_, kPagemapScan, &request), "scan for written pages");
      for (const ScanRegion& region : std::span(regions).first(count)) {
        for (uint32_t page = page_of(region.start); page < page_of(region.end); ++page) report(page);
      }
      start = count == regions.size() ? regions.back().end : request.walk_end;
    }
  }

 private:
  int owner_of(PageRun run) const { return run.first < scanned_end_ ? noting_ : signalling_; }

  void set(PageRun run, uint64_t mode) const {
    uffdio_writeprotect request{range_of(run), mode};
    must(ioctl(owner_of(run), UFFDIO_WRITEPROTECT, &request), "change a page's protection");
  }

  int signalling_;
  int noting_ = open_userfaultfd(kFeatureWpAsync | kFeatureWpUnpopulated);
  int pagemap_ = open("/proc/self/pagemap", O_RDONLY);
  uint32_t first_;
  uint32_t scanned_end_;
};

}  // namespace

std::unique_ptr<Mapping> make_userfault_mapping(PageRun all) {
  const int fd = open_userfaultfd();
  return fd < 0 ? nullptr : std::make_unique<UserfaultMapping>(fd, all);
}

}  // namespace keel::vm
