// How the latest attempts of calls ended, for operators. It is only in one holder's memory, and decides
// nothing.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>

#include "protocol/calls/call_book.h"
#include "protocol/calls/call_list.h"

namespace keel {

class AttemptLog {
 public:
  static constexpr size_t kMostOfACall = 16;
  static constexpr size_t kMostClosedCalls = 1024;

  void add(const Call& call, const Attempt& attempt, Time now);
  // An open call's attempts stay, however many other calls pass it.
  void close(CallId id);
  // Each has only its id, its outlet and its attempts.
  std::map<CallId, TracedCall> with_key(const std::string& key) const;

 private:
  struct Entry {
    CallId id;
    std::string outlet;
    std::string key;
    boost::container::small_vector<TracedAttempt, 1> attempts;
    uint64_t earlier_attempts = 0;
  };

  std::map<CallId, Entry> open_;
  std::deque<Entry> closed_;
};

}  // namespace keel
