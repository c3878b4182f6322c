# A held swap was made for a caller that waited without reading

Suspected by a developer, a model, from reading [an earlier fix](../releases/held-calls-were-paid-after-sigterm.md), and shown with a C guest that waits as Tokio does.

**How it showed.** After SIGTERM a service posted a form, waited in an edge-triggered `epoll`, and exited 100 ms later. The swap was made, and the service never heard of it.

**Cause.** Go adds every socket to such an `epoll`, so only a read counted as waiting. Tokio tries no read until it is told of input.

**Fix.** Under the hold, the kernel reports input on such a caller's socket, if that does not block. One that waits tries to read, and is parked like any other. One that never reads does nothing.

**Wrong guess.** To do so only as the form arrives. A caller may join its `epoll` after that, so it is done again when all threads are next blocked.

**Cost.** That read fails with `EAGAIN`, which a caller on Linux must expect too.

**Test.** `test_a_held_swap_is_not_made_for_a_caller_that_waits_without_reading`. Tokio itself was not run.

**Found afterwards** by the tester `apply`, a model, with `edge-triggered-caller`: the same with a socket that blocks, where no false alarm can be given. Its `epoll` asked for input alone, which no runtime that adds
every socket is known to do. That now counts as waiting, and gets no alarm. The test's case `input` shows it.
