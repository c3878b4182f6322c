# A restart paid held swaps whose callers had given up

Found by the tester `rollbacks`, a model. Case: `held-swaps-are-paid-behind-the-books`.

**How it showed.** A service cancelled its calls at SIGTERM and exited. Each restart left eight payments at the bank that were not in its books. So, less often,
did one whose calls timed out and were sent again.

**Cause.** At the program's end the kernel left out only those held forms that were still on their first connection. Any other counted as posted and forgotten, and was sent.

**Fix.** As SIGTERM is sent, the kernel marks each swap for which a caller is waiting: its socket is in a blocked call or an epoll set. If the program ends during the hold,
marked swaps that are still unsent are dropped, whatever has become of their connections.

**What is left.** A swap with no caller at that instant is made, as the manual says of any caller that stops waiting. That includes one between two tries. Nothing tells
it from a swap that the program has noted as on its way, and dropping that would lose it. [A later change](swap-between-two-tries-was-made-unknown.md) has the restart wait for it.

**Test.** `test_a_service_that_always_has_a_swap_open_is_restarted_with_true_books`, as `cancelling` and `impatient`.
