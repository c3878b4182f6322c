// The outcomes that the program is owed (protocol/ports/owed.h).
//
// An outcome is *open* until the bank has decided, *unread* until the program has read a whole response that
// gives it, and *read* until all the threads have blocked. Then it is consumed, unless it is still unbooked
// (unbooked.h) or a read holds it (open_read.h). No time ends any of these.
//
// A runtime that is exiting may stop a thread for good as soon as its read has returned. That thread is then
// *parked*: it waits for a futex, with no timeout. So does any idle worker, hence two rules:
// - Once the program has taken a SIGTERM, the reader must also have gone on, to end or to block elsewhere.
// - Before that, an outcome whose reader is parked is consumed, but *set aside* until any thread is unparked
//   or a form is written. If the program exits with an error first, it is owed again.
//
// The latest that were consumed are kept too, since nothing shows whether the program has recorded them.
#pragma once

#include <keel/guest.h>

#include "kernel/process.h"
#include "kernel/services/http/messages.h"
#include "kernel/waiting.h"
#include "protocol/ports/owed.h"

namespace keel::kernel::owed {

struct Name {
  uint32_t outlet = 0;
  uint64_t number = 0;  // The program's.

  auto operator<=>(const Name&) const = default;
};

void start();

// The program has asked for an outcome, whether or not it has had it before. Only this and `add_call` can
// fail.
void add(uint32_t outlet, const SwapForm& form, SwapVerdict verdict, uint64_t stream_number = 0);
// A new swap is added before it is made, so that no checkpoint has the swap alone. One of these two follows.
void note_made(Name name, uint64_t stream_number);
void withdraw(Name name);  // If it is owed.

// A call to an HTTP outlet is named by its ticket. The host hears when it has been consumed. Gives its
// serial.
uint64_t add_call(Name name, std::string_view first_line, std::string_view body, std::string_view key);
// Tells the host whether the call's caller is still there for its response.
void note_attention(Name name, bool attended);
bool looks_like_a_retry(Name name);  // Of a call that is unattended, or was read lately.
WaitQueue& all_blocked();            // A watch leaves it as it is woken.

// While there is one, the program is not idle, whatever its threads do: a writer that the kernel keeps
// waiting may be between two swaps of one transfer.
struct HeldBack {
  HeldBack();
  HeldBack(const HeldBack&) = delete;
  HeldBack& operator=(const HeldBack&) = delete;
  ~HeldBack();
};

void note_decided(Name name, SwapVerdict verdict, bool may_grow);
void note_status_read(Name name);  // From then on the program can record it.
void note_read(Name name);         // By the current thread.
// A library may read a response as its timeout falls, report the timeout, and close the connection. Nothing
// tells that from any other close. But once a program has asked again for an outcome that it had read, those
// that it reads and closes on near a timeout are *doubted*: they stay owed for a while, in case it comes back
// for them too. Both of these say how long ago the request was made.
void note_closed_after(Name name, int64_t wait);
void note_closed_before(Name name, int64_t wait);
void note_end(Ending ending);

// Of what earlier programs were owed.
void acknowledge_inherited(uint64_t serial);
uint64_t acknowledged_inherited();

}  // namespace keel::kernel::owed
