// Reads one of the local replica's images, through the daemon. A page that cannot be read, or that fails its
// sum, ends the runner before the guest can see it.
#pragma once

#include "vm/channel.h"
#include "vm/layout.h"

namespace keel::vm {

class Image {
 public:
  static constexpr uint32_t kMaxRead = PagesWanted::kMost;

  explicit Image(Space space) : space_(space) {}

  void read(PageRun run, char* out) const;

  // The pages stay valid until the next question to either image.
  struct Answer {
    uint32_t with_data;    // A bit for each page that is not all zeros. Only those are in `pages`.
    uint32_t zeros_until;  // From the end of the run up to this page, all are zeros.
    const char* pages;

    void copy(uint32_t index, char* out) const;
  };
  Answer ask(PageRun run) const;  // For at most kMaxRead pages.

  struct Batch {
    PageBatch* given = nullptr;
    PageBatch::Order order;

    // For a run that could be asked for, and starts at a multiple of kMaxRead.
    std::optional<Answer> find(PageRun run) const;
  };
  // Has the daemon fill the batches that are wanted with pages of memory. It does not wait.
  static void send_orders();

 private:
  Space space_;
  mutable Time answered_at_;
  mutable bool looked_in_vain_ = false;
  mutable uint64_t questions_in_a_row_ = 0;
};

}  // namespace keel::vm
