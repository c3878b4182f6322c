#include "kernel/services/unbooked.h"

namespace keel::kernel::unbooked {
namespace {

boost::intrusive::list<Payment, SizeNotKept> payments;
uint64_t requests = 0;
uint64_t oldest_open_request = 0;
uint64_t changes = 1;

}  // namespace

uint64_t note_request() {
  ++requests;
  if (oldest_open_request == 0) oldest_open_request = requests;
  return requests;
}

uint64_t latest_request() { return requests; }

void note_request_ended(uint64_t request, bool answered, uint64_t oldest_open) {
  oldest_open_request = oldest_open;
  if (answered) payments.remove_if([request](const Payment& one) { return request <= one.last_request; });
}

void note_files_changed() {
  payments.clear();
  ++changes;
}

uint64_t file_changes() { return changes; }

bool Payment::has_open_request() const {
  return oldest_open_request != 0 && oldest_open_request <= last_request;
}

void add(Payment& payment) { payments.push_back(payment); }

}  // namespace keel::kernel::unbooked
