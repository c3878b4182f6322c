// The portable tracker. Faults arrive as SIGSEGV.
#include <sys/mman.h>

#include <bit>
#include <cstring>

#include "vm/runner/image.h"
#include "vm/runner/mapping.h"
#include "vm/runner/system.h"

namespace keel::vm {
namespace {

// Each run of like pages is a mapping of its own, and a process may have 65,530. Half are for chunks, which
// therefore grow with the VM, and half for open pages.
constexpr uint32_t kMaxChunks = 32'768;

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

  void protect(PageRun run) override { set(run, PROT_READ | PROT_EXEC); }
  void unprotect(PageRun run) override { set(run, PROT_READ | PROT_WRITE | PROT_EXEC); }
  uint32_t chunk_pages() const override { return chunk_pages_; }
  Scanning* scanning() override { return nullptr; }

 private:
  static void set(PageRun run, int protection) {
    must(mprotect(at(address_of(run.first)), run.bytes(), protection), "change a page's protection");
  }

  uint32_t chunk_pages_;
};

}  // namespace

std::unique_ptr<Mapping> make_mprotect_mapping(PageRun all) { return std::make_unique<MprotectMapping>(all); }

}  // namespace keel::vm
