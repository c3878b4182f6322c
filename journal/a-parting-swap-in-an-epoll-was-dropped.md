# A parting swap was dropped because its socket was in an epoll

Found by the tester `guest`, a model. Its script was lost.

**How it showed.** At SIGTERM a service posted a form, counted the swap as made, and exited. Its socket was in an `epoll` with `EPOLLIN | EPOLLET`. The swap was never made.

**Cause.** [An earlier fix](a-caller-that-had-not-read-was-paid.md) took every such watch for a caller that waits. It was needed only where the socket blocks, and so can get no false alarm.

**Fix.** The watch counts only while the socket blocks. Any other caller gets the alarm again, and waits if it then tries to read.

**Cost.** Such a caller sees one read fail with `EAGAIN`. If it exits before that read, its swap is made, as Go's and Tokio's are.

**What is left.** With a socket that blocks, the swap is still dropped. An event loop makes the same calls whether or not it means to read the answer, and a false alarm would hang one that does.

**Tests.** `test_a_parting_swap_is_made_although_its_socket_is_in_an_epoll`, whose case `blocked` is expected to fail.
`test_a_held_swap_is_not_made_for_a_caller_that_waits_without_reading`, as `nimble`, guards against the opposite mistake.
