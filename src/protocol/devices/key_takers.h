// Which callers and addresses have taken much of the room for keys.
//
// There can be a new caller for each key. So each stretch of the keys' log has counts only for the few that
// took most of it (the summary of Misra and Gries), and those go when the stretch does.
#pragma once

#include "protocol/state/journal.h"
#include "protocol/wire/submission.h"

namespace keel {

class KeyTakers {
 public:
  struct Taken {  // In bytes.
    uint64_t by_caller = 0;
    uint64_t by_address = 0;
  };
  struct Count {
    uint32_t taker = 0;
    uint64_t bytes = 0;
  };
  struct Stretch {
    uint64_t begin = 0;
    uint64_t end = 0;
    std::vector<Count> callers;
    std::vector<Count> addresses;
  };
  struct Note {
    std::vector<Stretch> stretches;
  };

  explicit KeyTakers(Journal& journal);

  // The key lies between these positions, in a log that has room for `capacity` bytes.
  void count(const Idempotency& key, uint64_t begin, uint64_t end, size_t capacity);
  void forget_before(uint64_t position);
  Taken taken_by(const Idempotency& request) const;
  Taken most() const;
  void record();  // Before each checkpoint.

 private:
  Journal& journal_;
  Note note_;
  uint64_t unrecorded_bytes_ = 0;
};

}  // namespace keel
