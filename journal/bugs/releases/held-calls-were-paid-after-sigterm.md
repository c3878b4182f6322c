# Calls that a restart held after SIGTERM were paid behind the books

Found by the tester `java`, a model. Cases: `calls-after-sigterm-are-held-and-then-paid` and `java-exit-pays-behind-the-books`.

**How it showed.** A Go service paid from a timer and exited 200 ms after SIGTERM. Each restart left ten payments at the bank that its books lacked, where 0.3.0 left none.
A Java service with a shutdown hook of 100 ms left about 15.

**Cause.** The hold lasted half a second past the signal, and all rested on the program's ending within it. Its end dropped only forms from before the signal, and sent the later ones.
And a JVM stops its threads and then takes over 300 ms to exit, so the hold ran out and released swaps that no thread could book.

**Fix.** No time decides any more whether a held swap is made.

- From the signal on, a held form whose caller waits is parked, and is no swap. If the caller leaves or the program ends, it never becomes one.
- After the hold, the kernel sends the response's first two bytes, one at a time. Only a caller that still runs reads the second, and only then is its swap made.

The half second, now of the guest's own time, only makes it rare for a swap to be on its way as a runtime stops its threads.

**Cost.** A call that times out within that half second is not made unless it is sent again. A caller with threads that takes one `read` for the whole response fails if it was parked.

**Wrong guess.** That a caller which stays for 5 ms has waited. A checkpoint can hold one that posts and closes for as long, and its swap would be lost. Only being blocked when all threads are counts.

**What is left.** A program that goes on paying for over half a second after the signal, and then exits with a swap at the bank, never hears of it, as in 0.3.0.
It was tried to put off `exit_group` until the other threads had heard. A Go service still lacked 8 of 191 payments, presumably because its exiting thread keeps the runtime's one processor,
and Java stops its threads before it exits. So that was taken out. To hold swaps until the exit would starve every shutdown that needs one.

**Tests.** `test_a_service_that_always_has_a_swap_open_is_restarted_with_true_books`, as `lingering`, and `test_a_held_swap_is_not_made_for_a_thread_that_has_stopped_for_good`. The case `unhurried` is expected to fail.

**Found afterwards** by the tester `books`, a model, with `last-payments`. Any watch on a caller's socket counted as waiting, and Go adds every socket to `epoll` from its start. So the forms of a Go service that never
read its answers were parked and dropped: six in its books, one at the bank. An edge-triggered `epoll` now counts only once the caller has tried to read. A runtime that waits so without trying, as Tokio may, has its swap made, as under 0.3.0.
The `unheeding` case of `test_a_service_that_always_has_a_swap_open_is_restarted_with_true_books` shows it.

The two early bytes [now go only to a JVM](../swaps/a-caller-got-one-byte.md), and [a caller like Tokio is asked](../swaps/a-caller-that-had-not-read-was-paid.md) whether it waits.

**Why no rule closes `unhurried`.** Take two programs that post a form after SIGTERM and wait. One exits only when it has the outcome. The other exits at a moment of its own, which may fall between the sending and its booking.
Until that moment they make the same calls. So a kernel that sends the first one's swap sends the other's, and one that holds it fails every shutdown that needs a swap. A sent swap cannot be taken back,
and putting the exit off was tried, above. To stop the guest's clock while a swap is open would cover an exit by a timer, but none after a computation. It was not tried.
