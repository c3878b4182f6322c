# A parting swap was dropped because its socket was in an epoll

Found by the tester `guest`, a model. Its script was lost.

**How it showed.** At SIGTERM a service posted a form, counted the swap as made, and exited. Its socket was in an `epoll` with `EPOLLIN | EPOLLET`. The swap was never made.

**Cause.** [An earlier fix](a-caller-that-had-not-read-was-paid.md) takes every such watch for a caller that waits.

**Failed attempt.** The watch counted only while the socket blocked. Any other caller got a false alarm, and counted as waiting if it then tried to read.
The tester `payers`, a model, showed with `swaps.py edge et` that this paid a waiting caller behind its ledger, in 6 of 6 runs. That caller joined its `epoll` after it wrote, and exited at SIGTERM.
The first alarm came before its watch, and the second with the signal. The attempt was undone.

**Open.** The swap is dropped. An event loop makes the same calls whether or not it means to read the answer. An alarm at the moment when the watch is added has not been tried.

**Test.** `test_a_parting_swap_is_made_although_its_socket_is_in_an_epoll` is expected to fail.
