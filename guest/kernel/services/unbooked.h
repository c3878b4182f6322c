// The payments whose outcomes the program has provably recorded nowhere but in its memory.
//
// A program that sleeps may be done with an outcome, or may have yet to book it or to make the next leg. Two
// things show that it can have recorded it: a change of its files, and its answer to a request that it had
// before it paid. Until one of those, the outcome is *unbooked* if there is reason to expect one:
// - such a request is still open, or
// - the program *keeps books*: since it began to listen, it has written to a file that it also reads.
//
// Nothing here allocates, and no time counts.
#pragma once

#include <cstdint>

namespace keel::kernel::unbooked {

// Requests are numbered from 1, as the program accepts them.
uint64_t note_request();
uint64_t latest_request();
// `oldest_open` is that of the others, or 0.
void note_request_ended(uint64_t request, bool answered, uint64_t oldest_open);

void note_listening();
bool is_listening();
void note_files_changed();
void note_data_written();
uint64_t file_changes();  // From 1.

// For a payment that was made. `latest_request` is as of the moment when the program asked for it. False if
// there is no sign to expect.
bool add(uint64_t serial, uint64_t latest_request);
bool has(uint64_t serial);
bool has_open_request(uint64_t up_to);

}  // namespace keel::kernel::unbooked
