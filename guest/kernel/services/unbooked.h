// The payments whose outcomes a request may be waiting to record.
//
// A program that sleeps may be done with an outcome, or may have yet to book it or to make the next leg. Two
// things show that it can have recorded it: a change of its files, and its answer to a request that it had
// before it paid. If such a request is open, the outcome is *unbooked* until one of those.
//
// Nothing here allocates, and no time counts.
#pragma once

#include "kernel/waiting.h"

namespace keel::kernel::unbooked {

// Requests are numbered from 1, as the program accepts them.
uint64_t note_request();
uint64_t latest_request();
// `oldest_open` is that of the others, or 0.
void note_request_ended(uint64_t request, bool answered, uint64_t oldest_open);

void note_files_changed();
uint64_t file_changes();  // From 1.

// It is made as the program asks for the payment, and is linked while that is unbooked.
struct Payment : boost::intrusive::list_base_hook<AutoUnlink> {
  uint64_t last_request = latest_request();  // This one, or an earlier one, may have asked for it.

  bool has_open_request() const;
};

void add(Payment& payment);

}  // namespace keel::kernel::unbooked
