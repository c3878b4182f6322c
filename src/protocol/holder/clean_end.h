// Whether a program's end can leave a transfer half made. docs/guide/ending.md has the rule as users see it.
//
// Nothing that a program does shows where one of its transfers ends. So only its declaration can make an end
// clean, and the rest of the facts can only contradict that.
#pragma once

#include "protocol/program/declarations.h"

namespace keel {

// Of a program that has ended, or as they would be if it were killed now.
struct EndFacts {
  bool has_paid = false;  // It has made a payment that nobody has acknowledged.
  declared::SafeToEnd safe_to_end = declared::SafeToEnd::undeclared;
  bool is_job = false;
  bool exited_with_0 = false;
  bool had_sigterm = false;
  bool has_unread = false;    // An outcome that is still open counts too.
  bool hides_unread = false;  // Its kernel is too old to say.
  bool amid_request = false;  // One is open that was open at a payment.
  bool lost_bytes = false;    // It has ended, and a TCP connection has lost some, or may have.
  bool is_stray = false;      // See devices/debt_stray.h.
};

// All but the first say why an end is unclean.
enum class EndVerdict : uint8_t {
  clean,
  undeclared,
  unfinished,  // It is declared safe only once it has exited with 0.
  stray,
  old_kernel,
  lost_bytes,
  unread,
  amid_request,
};

EndVerdict judge_end(const EndFacts& facts);

// Whether the program may come to a clean state by itself, if it is only left to run.
inline bool may_pass(EndVerdict verdict) {
  return verdict == EndVerdict::unread || verdict == EndVerdict::amid_request;
}

// For an unclean verdict: what follows the VM's name in a refusal.
std::string_view why_unclean(EndVerdict verdict);

}  // namespace keel
