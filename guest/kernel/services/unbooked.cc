#include "kernel/services/unbooked.h"

#include <algorithm>
#include <array>

namespace keel::kernel::unbooked {
namespace {

struct Payment {
  uint64_t serial = 0;
  uint64_t last_request = UINT64_MAX;  // An answer to this one, or an earlier one, may report it.
};

// One is enough to keep the program from being ended, so where more are unbooked, these are the ones that
// will stay so longest.
std::array<Payment, 16> payments;
uint64_t requests = 0;
uint64_t oldest_open_request = 0;
bool listens = false;
bool keeps_books = false;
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
  for (Payment& payment : payments) {
    if (answered && request <= payment.last_request) payment = {};
  }
}

void note_listening() { listens = true; }

bool is_listening() { return listens; }

void note_files_changed() {
  payments = {};
  ++changes;
}

uint64_t file_changes() { return changes; }

void note_data_written() { keeps_books = listens; }

bool has_open_request(uint64_t up_to) { return oldest_open_request != 0 && oldest_open_request <= up_to; }

bool add(uint64_t serial, uint64_t latest_request) {
  if (!has_open_request(latest_request) && !keeps_books) return false;
  Payment& first_to_go = *std::ranges::max_element(payments, {}, &Payment::last_request);
  if (latest_request < first_to_go.last_request) first_to_go = {serial, latest_request};
  return true;
}

bool has(uint64_t serial) { return std::ranges::count(payments, serial, &Payment::serial) > 0; }

}  // namespace keel::kernel::unbooked
