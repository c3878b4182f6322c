#include "protocol/program/shelf.h"

namespace keel::shelf {
namespace {

template <class Test>
bool any_patch(std::string_view changes, Test test) {
  while (const auto patch = take_patch(changes)) {
    if (test(patch->header)) return true;
  }
  return false;
}

}  // namespace

Bytes write(Place place, std::string_view file, uint32_t first, uint32_t pages) {
  const uint32_t end = std::min(first + pages, place.pages());
  std::string changes((end - first) * kMaxPatchSize, '\0');
  char* out = changes.data();
  for (uint32_t page = first; page < end; ++page) {
    std::array<char, kPageSize> content{};
    file.copy(content.data(), kPageSize, page * kPageSize);
    out = write_page_patch(out, Space::state, place.first_page() + page, content.data());
  }
  changes.resize(out - changes.data());
  return Bytes(std::move(changes));
}

Bytes erase(Place place) {
  std::string changes;
  for (uint32_t page = 0; page < place.pages(); ++page) {
    const PatchHeader header{
        .space = Space::state, .kind = PatchKind::zero, .page = place.first_page() + page};
    changes.append(reinterpret_cast<const char*>(&header), sizeof header);
  }
  return Bytes(std::move(changes));
}

bool importable(std::string_view changes, const ImageSizes& sizes) {
  return valid_changes(changes, sizes, Author::daemon) && !any_patch(changes, [](const PatchHeader& header) {
           return header.kind == PatchKind::clear || (header.space == Space::state && !holds(header));
         });
}

}  // namespace keel::shelf
