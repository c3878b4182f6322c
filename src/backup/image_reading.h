// Reading whole pages from a replica that goes on changing.
#pragma once

#include <variant>

#include "storage/disk_store.h"

namespace keel::backup {

// How far a pass over all of a VM's pages has come.
struct Cursor {
  bool at_end() const { return space == kSpaces.size(); }

  size_t space = 0;  // Its place in kSpaces.
  uint32_t page = 0;
};

// The next pages of a pass, which leaves out those of zeros; or these very pages.
using ReadPlan = std::variant<Cursor, std::vector<PageRange>>;

struct PagesRead {
  ReadPlan done;  // A cursor is then after the last of them.
  Bytes patches;
};

// It blocks. A pass stops once it has about `most_pages`.
Result<PagesRead> read_pages(const storage::ImageReader& reader, const ImageSizes& sizes, ReadPlan plan,
                             size_t most_pages);

}  // namespace keel::backup
