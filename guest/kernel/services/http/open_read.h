// A GET or HEAD that awaits its response. It may be a step of a transfer, so it *holds* the outcomes that may
// be that transfer's: they stay owed (owed.h) although all threads block.
//
// A *burst* is the program's work between two idle moments. A read holds the outcomes that were read in its
// burst, and those of any read that ended there. It also holds payments that were asked for beside it, until
// the program can have recorded them.
//
// A long poll would so hold an outcome for ever. So a *renewal*, which only asks again for what was answered
// in its burst, holds none that the program can have recorded. Once one has held nothing, the poll is shown
// to be no transfer's, and its further renewals hold nothing.
//
// A loop of reads that are answered at once is work, and no wait. Time counts only for that, and only to hold
// more.
#pragma once

#include <string_view>

#include "kernel/waiting.h"

namespace keel::kernel {

class OpenRead : public boost::intrusive::set_base_hook<AutoUnlink> {
 public:
  struct Outcome {
    uint64_t asked_in = burst();
    uint64_t read_in = 0;
    uint64_t holder = 0;  // The read that last held it.
  };

  // What shows that the program can have recorded an outcome: some sign, or that every request which can have
  // asked for it has ended.
  enum class Record : uint8_t { none, some, answers };

  explicit OpenRead(std::string_view target);
  OpenRead(const OpenRead&) = delete;
  OpenRead& operator=(const OpenRead&) = delete;
  ~OpenRead();

  void note_answered() { answered_ = true; }  // And not with an error, which any step would try again.
  uint64_t number() const { return number_; }

  static uint64_t burst();
  static void note_payment();
  static void end_burst();
  static bool any_holds(Outcome& outcome, Record record);

 private:
  enum class Kind : uint8_t { step, renewal, poll };

  Kind kind() const;
  bool holds(const Outcome& outcome, Record record) const;

  const uint64_t number_;
  const size_t target_;
  const uint64_t first_burst_;  // Of the reads that led to it.
  const uint64_t burst_ = burst();
  Kind kind_ = Kind::step;
  const int64_t began_ = now();
  bool follows_quick_answer_ = false;
  Timer gets_late_{[] {}};  // So that there is an idle moment then.
  bool answered_ = false;
  bool may_hold_ = true;  // False if its burst has left it nothing to hold.
};

}  // namespace keel::kernel
