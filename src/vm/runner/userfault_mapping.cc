// The userfaultfd tracker. Protection lives in the page tables, and faults arrive as SIGBUS. Scanned pages
// belong to a second descriptor, in asynchronous mode.
#include <fcntl.h>
#include <linux/userfaultfd.h>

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

// The kernel refuses a request that spans two of its mappings, and does nothing. The guest's protections
// split those, so `request` is tried on halves until it fits.
template <class Request>
void in_pieces(PageRun run, const char* what, const Request& request) {  // NOLINT(misc-no-recursion)
  const int result = request(run);
  if (result == 0 || errno != ENOENT || run.count() == 1) return static_cast<void>(must(result, what));
  const uint32_t middle = run.first + run.count() / 2;
  in_pieces({run.first, middle}, what, request);
  in_pieces({middle, run.end}, what, request);
}

class UserfaultMapping final : public Mapping, public Scanning {
 public:
  explicit UserfaultMapping(int fd) : signalling_(fd) {}

  void adopt(PageRun run) override { track(owner_of(run), run); }

  void fill(PageRun run, const char* content) override {
    if (content == nullptr) {
      // Absent scanned pages carry a mark of protection, which some kernels will not map zeros over.
      if (run.first < scanned_end_) unprotect(run);
      in_pieces(run, "map pages of zeros", [this](PageRun piece) {
        uffdio_zeropage request{range_of(piece), UFFDIO_ZEROPAGE_MODE_DONTWAKE};
        return ioctl(owner_of(piece), UFFDIO_ZEROPAGE, &request);
      });
      return protect(run);
    }
    in_pieces(run, "load pages", [&](PageRun piece) {
      uffdio_copy request{address_of(piece.first),
                          reinterpret_cast<uint64_t>(content + address_of(piece.first - run.first)),
                          piece.bytes(), UFFDIO_COPY_MODE_DONTWAKE | UFFDIO_COPY_MODE_WP};
      return ioctl(owner_of(piece), UFFDIO_COPY, &request);
    });
    // Older kernels leave out the mark in a mapping that cannot be written, though it may become writable.
    protect(run);
  }

  void protect(PageRun run) override { set(run, UFFDIO_WRITEPROTECT_MODE_WP); }
  void unprotect(PageRun run) override { set(run, UFFDIO_WRITEPROTECT_MODE_DONTWAKE); }
  bool shares_protections() const override { return false; }
  Scanning* scanning() override { return noting_ >= 0 && pagemap_ >= 0 ? this : nullptr; }

  void move_scanned_end(uint32_t end, const std::vector<PageRun>& moved) override {
    for (const PageRun run : moved) {
      uffdio_range range = range_of(run);
      must(ioctl(owner_of(run), UFFDIO_UNREGISTER, &range), "unregister the guest's memory");
    }
    scanned_end_ = end;
    for (const PageRun run : moved) adopt(run);
  }

  // A scan that reports nothing matches every page.
  void protect_scanned(PageRun run) override {
    ScanRequest request{.size = sizeof request,
                        .flags = kScanProtectsMatches | kScanChecksAsync,
                        .start = address_of(run.first),
                        .end = address_of(run.end)};
    must(ioctl(pagemap_, kPagemapScan, &request), "protect scanned pages");
  }

  void take_written(const std::function<void(uint32_t)>& report) override {
    std::array<ScanRegion, 256> regions;  // With more than 512, `walk_end` can be stale.
    const uint64_t end = address_of(scanned_end_);
    for (uint64_t start = address_of(kFirstGuestPage); start < end;) {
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
    in_pieces(run, "change a page's protection", [this, mode](PageRun piece) {
      uffdio_writeprotect request{range_of(piece), mode};
      return ioctl(owner_of(piece), UFFDIO_WRITEPROTECT, &request);
    });
  }

  int signalling_;
  int noting_ = open_userfaultfd(kFeatureWpAsync | kFeatureWpUnpopulated);
  int pagemap_ = open("/proc/self/pagemap", O_RDONLY);
  uint32_t scanned_end_ = kFirstGuestPage;
};

}  // namespace

std::unique_ptr<Mapping> make_userfault_mapping() {
  const int fd = open_userfaultfd();
  return fd < 0 ? nullptr : std::make_unique<UserfaultMapping>(fd);
}

}  // namespace keel::vm
