# Written means made, and an outcome is owed until it is had

## The problem
A service's kernel took a form's bytes before it could make the swap, and later guessed whether the caller still wanted it: by a 5 ms threshold, a wait of 4 s, the kind of
`epoll` that watched the socket, and a thread named `VM Thread`. Seven known losses were wrong guesses, in both directions. Each fix had made the next one.

## What was built
**The write makes the swap.** The server parses inside the program's `write`, on a copy of its parser, and keeps the copy only if the host has taken the swap. Otherwise the write
blocks. To take all but the last byte would save the copy, but gives short writes to programs that have never seen one. An outcome wakes one waiting writer, and the last wakes all.

**The set is the kernel's, and the runner reads it.**

| Option | Why not |
|---|---|
| Each epoch reports what was consumed, and the host keeps the set | An event for each swap, and wrong after any epoch on a host of 0.4.0 |
| The runner keeps it, through calls | A runner of 0.4.0 refuses the calls, and the set goes stale |
| The kernel sends it at the program's end | A kill, or the kernel's own buffers, can leave it no such moment |
| **A chain in the kernel's memory, whole at every instruction** | Chosen. An entry is linked before its swap is made |

A host of 0.4.0 is told through its old flag for absent callers, so it refuses a restart while anything is owed. It still forgets the list at a crash, and the console says so.

**After SIGTERM** the design asks that the reader has gone on, to block. But a thread that a JVM has stopped is blocked too, in a futex with no timeout, so that one wait does not count.
The price: a program that ignores the signal or exits with 143, and whose idle readers wait that way, leaves its last swaps on the list.

That was too narrow. The second short run of `test_clerks.py` lost a Java payment, the last before a `Runtime.halt(1)`: a JVM stops its threads in the same way at any exit, and then naps,
so that all are blocked. To ask for more before SIGTERM would leave every idle pool worker owed for ever. So such an outcome is consumed, but kept aside until the program next shows life,
and an exit with an error puts it back.

## A library can read a response and drop it
The plan was to delete every timer. One stays. With a timeout of 20 ms and a bank that takes 5 to 25, the Go guest `payer.go?persistent` asked again for outcomes that it had read whole:

| Kernel | Quiet machine | Beside 8 spinning processes |
|---|---|---|
| As designed | 426 of 11,399 | 291 of 4,459 |
| A library's first read gets one byte | 21 of 8,225 | 28 of 3,826 |
| And the reader keeps its turn until its next system call (dropped) | 44 of 12,135 | 55 of 5,309 |

I had read Go's transport and expected next to none. But its timers run up to 1 ms late, so a response and an overdue timeout often wake it together, and a reader that is already woken
makes one more read of a closed connection. A second read fails, hence the one byte. Only requests that accept `gzip` get it, since a caller that is written by hand may read only once.
A trace of system calls suggests that the rest need a second call that times out at the same moment, and holds the transport's lock. No order of delivery removes that, and the
close that follows looks like any other.

So once a program has asked again for what it had read, each outcome that it reads and closes on stays owed for 2 s. That only ever adds to the list. On the same guest:

| | Swaps that were neither booked nor listed |
|---|---|
| 60 restarts, with or without the 2 s | 0. The restart waits for other callers' retries meanwhile |
| 36 kills, without | 7 of 30,677 |
| 36 kills, with | 0 of 29,260 |

A program's first dropped response is still covered by nothing. The promise is delivery, and the manual says so.

At a resume, every overdue timeout meets its outcome, and Python's asyncio then drops it. So the runner gives no outcome until the service has slept once.
One that never sleeps needs a bound, and 100 ms of the wall clock was wrong: on a starved host it ran out in 59 of 60 starts of a Go service, and 30 of those dropped their outcome.
With 100 ms of the runner's processor time, none of 60 did.

## Cost
8,000 swaps from a Go service, 64 at a time, alternating with 0.4.0 on a busy machine: 2.9 to 3.3 s against 3.7 to 4.5 s, with the runner's CPU at 2.2 to 2.5 s against 1.7 to 2.5 s.
That is within the noise. It was measured before the one byte, which adds a system call to each swap.

## Tests that were replaced
The old tests asserted which guess was made. The new ones assert that every written form is at the bank, and that every swap there is either booked or on the list.

| Old, in `test_hasty_service.py` unless named | New |
|---|---|
| `a_held_swap_is_not_made_for_*` (four), `a_parting_swap_is_made_*`, `a_thread_that_waits_out_the_hold_*` | `a_swap_that_is_posted_at_sigterm_is_booked_or_owed`, over the same 13 guests. The frozen thread now stops as a JVM's does, and its program exits with 143 |
| `swaps_that_wait_for_room_are_made_once_*`, `no_swap_is_dropped_*` (two), and `the_swaps_that_wait_for_room_are_made` in `test_out_of_memory.py` | `a_write_waits_for_room_and_is_then_made_once`, and `a_program_that_ends_beside_a_silent_bank_loses_no_swap` for each way to end |
| `a_kill_*` (three) | `a_kill_loses_no_swap_of_a_program_that_waits_for_room` |
| `the_grace_does_not_cut_off_the_swaps_of_a_program_that_has_ended` | `posts_at_sigterm_are_kept_whether_or_not_the_grace_lasts`: its writes now wait, so a short grace ends among them |
| The case `swap-is-dropped-when-its-caller-leaves`, whose set-up needs 1,500 writes to end beside a silent bank | `a_write_waits_for_room_and_is_then_made_once[/swaps/1500]` |

`owed_test.cc` has the kernel's rules one by one, `test_clerks.py` four real runtimes under random faults, and `upgrade/test_new_kernel.py` a new kernel on an old host.
