# A restart between two tries of a call made a swap unknown to its service

Found by the tester `rollbacks`, a model. Case: `held-swaps-are-paid-behind-the-books`. This is what [the first fix](held-swaps-were-paid-when-callers-gave-up.md) left.

**How it showed.** A service timed out, slept for a second, and sent its form again. A restart that fell into the sleep exited with 0, and the bank had payments that the books lacked.

**Cause.** The host took "no swap is open" for "the program has had every outcome". An outcome that lay in the kernel, or a held form, with its caller away did not count.

**Fix.** The kernel tells the host while a caller that timed out may come back, and the restart waits for that as for an open swap. Under the hold, callers that time out on every try
are seldom all there at once. But to send a form again shows that the program does not count it as made, so such a held form is dropped at the end, like one whose caller waits.
A call can also time out with its answer already in the socket, so a program that has retried gets twice its longest pause, up to 2 s, after its last answer.

**Cost.** Such a service's restart takes that much longer. One that never comes back waits up to 4 s after its first timeout. One that retries some calls and keeps giving up others
is refused, and needs `--finish-within`. A held form that is sent twice and then given up just before the signal is not made.

**Wrong guesses.** Dropping every held form loses those that a program counts as on their way. Refusing the write during a hold does too, since Go reports the same timeout.

**What is left.** A pause of over 4 s, and four times any before it, looks like a caller that has left for good. No bounded wait can tell them apart.

**Tests.** `test_a_service_that_always_has_a_swap_open_is_restarted_with_true_books`, as `hesitant` and `persistent`, and `test_a_service_that_never_comes_back_for_its_outcomes_is_restarted`. The case `sleepy` is expected to fail.

**Why no rule closes `sleepy`.** For its first minute it makes the calls of `forgetful`: its swaps are sent, and their callers leave. Only its own memory says that it will come back. Whatever a restart does in that minute,
it does to both. To refuse would be safe, but nothing would ever end the refusal of `forgetful`, whose swaps the manual lets go on without their callers.
