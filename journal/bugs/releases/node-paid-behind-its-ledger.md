# A restart paid behind a Node service's ledger

Found by the tester `apply`, a model. Case: `node-is-paid-behind-its-ledger`.

**How it showed.** A Node service paid from a timer, and exited some 30 ms after SIGTERM. Nearly every plain restart left one payment at the bank that its ledger lacked.

**Cause.** The last form was written in the turn of the event loop that also exited. Node tells `epoll` that it wants input only when it next polls, so the socket's watch was still the one for output, from connecting.
[A fix for Go](held-calls-were-paid-after-sigterm.md) had stopped counting such watches as waiting, so the caller passed for one that never waits, and its swap was made.

**Fix.** That part is undone: any level-triggered watch counts as waiting. Go's are edge-triggered.

**Cost.** A program that never reads its answers, but keeps such a socket open and in a level-triggered `epoll`, has its held swap dropped if it ends within the hold. That was already so if it watched for input.

**What is left.** A caller that has written its form, and has neither read nor polled when the program exits, looks just like one that posts and forgets. Its swap is made.

**Test.** `test_a_held_swap_is_not_made_for_a_caller_that_waits_without_reading`, as `node`.
