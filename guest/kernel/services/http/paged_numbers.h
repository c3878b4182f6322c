// Used swap numbers that are too scattered for the VM's memory. The holder keeps them in pages
// (protocol/devices/used_numbers.h). A filter here rules most new numbers out, and the rest must be asked
// about.
#pragma once

#include <map>
#include <optional>

#include "kernel/services/http/number_set.h"
#include "protocol/ports/kernel_notes.h"

namespace keel::kernel {

// A method that throws std::bad_alloc can be called again.
class PagedNumbers {
 public:
  PagedNumbers(unsigned outlet, size_t filter_bytes) : outlet_(outlet), filter_bytes_(filter_bytes) {}

  bool add(uint64_t number);                           // False if the holder cannot keep it.
  std::optional<NumberSet::Has> has(uint64_t number);  // Nothing until the holder has answered.
  void note_used(uint64_t number) { questions_.erase(number); }
  bool obey(kernel_notes::Order order, uint64_t serial);  // True if `has` is worth calling again.

 private:
  struct Question {
    uint64_t serial = 0;  // So that no late answer passes for that to a later question.
    std::optional<NumberSet::Has> answer;
  };

  std::pair<uint64_t&, uint64_t> word_and_bits(uint64_t number);

  const unsigned outlet_;
  const size_t filter_bytes_;
  std::vector<uint64_t> filter_;            // Empty until the first is added.
  std::map<uint64_t, Question> questions_;  // By number.
};

}  // namespace keel::kernel
