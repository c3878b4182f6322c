#include "vm/runner/patch_check.h"

#include "vm/runner/system.h"

namespace keel::vm {

void PatchCheck::check(std::string_view changes) {
  while (const auto patch = take_patch(changes)) {
    const PatchHeader& header = patch->header;
    if (header.space != Space::memory) continue;
    const auto [page, is_new] = pages_.try_emplace(header.page);
    char* content = page->second.data();
    if (is_new && header.kind == PatchKind::ranges) image_.read({header.page, header.page + 1}, content);
    apply_patch(*patch, content);
    if (page_sum(content) != header.sum)
      give_up(Errc::io, "the runner made a wrong patch for page %u of the memory", header.page);
  }
}

}  // namespace keel::vm
