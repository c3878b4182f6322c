// The outcomes that the program is owed, and the latest that it has read (protocol/ports/owed.h).
//
// An outcome is *open* until the bank has decided, and then *unread* until the program has read the last byte
// of a response that gives it. What the program does with it afterwards, no kernel can see.
//
// The host judges the program's end, but never hears of a child process's. So if a child fails, what it had
// read is unread again, unless it was read while requests were open that have all ended since.
#pragma once

#include <keel/guest.h>

#include "kernel/services/http/messages.h"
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

// A call to an HTTP outlet is named by its ticket. The host hears when it has been read. Gives its serial.
uint64_t add_call(Name name, std::string_view first_line, std::string_view body);
// Tells the host whether the call's caller is still there for its response.
void note_attention(Name name, bool attended);

void note_decided(Name name, SwapVerdict verdict, bool may_grow);
void note_read(Name name);  // By the current process.
// Requests are numbered as they are accepted. Both are 0 if none is open.
void note_open_requests(uint64_t first, uint64_t last);
void note_end();
uint64_t last_serial();  // It rises with each payment.

// Of what earlier programs were owed.
void acknowledge_inherited(uint64_t serial);
uint64_t acknowledged_inherited();

}  // namespace keel::kernel::owed
