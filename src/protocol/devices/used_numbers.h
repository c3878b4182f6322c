// The swap numbers that a service's kernel has no memory for, so that none of them makes a second swap.
//
// Each joins the table in the checkpoint in which the kernel forgets it. Questions are not stored: the kernel
// asks each new machine's holder again.
#pragma once

#include <deque>

#include "protocol/devices/device.h"
#include "protocol/ports/kernel_notes.h"
#include "protocol/state/table.h"

namespace keel {

class UsedNumbers final : public Device {
 public:
  // Of the present program.
  struct Span {
    uint64_t begin = 0;     // In the table.
    bool has_gaps = false;  // The table had no room for one.
  };

  UsedNumbers(Journal& journal, PageCache& pages, std::function<uint64_t()> draw);

  void hear(const GuestCall& call);  // It may be a note of the kernel's.
  void forget_all();
  bool is_in_use() const { return span_.has_gaps || table_.end() > std::max(span_.begin, table_.begin()); }
  // Goes on with all that waits for pages, and gives the answers that are ready.
  std::vector<CallAnswer> read_pages();

  bool take(Epoch& epoch, Secrets& secrets) override;
  std::string record(CheckpointNumber number) override;
  void program_ended() override { forget_all(); }
  void check() const override;

 private:
  struct Question {
    std::string key;
    uint64_t serial = 0;
  };

  void set(Span span);

  Journal& journal_;
  PageCache& pages_;
  Table table_;
  Span span_;
  std::deque<Question> questions_;
  size_t unindexed_ = 0;
};

}  // namespace keel
