#include "vm/runner/protections.h"

#include "vm/runner/system.h"

namespace keel::vm {

void set_protection(PageRun run, uint32_t protection) {
  if (run.empty()) return;
  must(mprotect(at(address_of(run.first)), run.bytes(), static_cast<int>(protection)),
       "change a page's protection");
}

bool Protections::is_unlocked(PageRun run) const {
  return std::ranges::any_of(unlocked, [run](PageRun other) { return other.contains(run); });
}

void Protections::apply(PageRun run, uint32_t mask) const {
  if (!is_unlocked(run)) {
    space_.for_each(run, [mask](Region region) {
      // Only some processors can forbid reading a page that may be run, and all hosts must agree.
      const uint32_t access = (region.kind & kAbsent) != 0 ? PROT_NONE : region.kind & kAnyAccess;
      const uint32_t withheld = (region.kind & kCopyOnWrite) != 0 ? PROT_WRITE : 0;
      set_protection(region.pages, (access == PROT_NONE ? PROT_NONE : access | PROT_READ) & mask & ~withheld);
    });
  }
  for (const PageRun other : unlocked) set_protection(run.within(other), (PROT_READ | PROT_WRITE) & mask);
}

}  // namespace keel::vm
