# A kill lost waiting swaps, and left robust mutexes locked

Found by the tester `programs`, a model. Cases: `waiting-swaps-vanish-when-the-program-ends` and `robust-mutex-in-a-file-hangs-the-next-program`.
Earlier fixes covered [an exit](../swaps/accepted-swaps-were-dropped.md) and [a fatal signal](robust-mutex-outlived-its-program.md).

**How it showed.** A service posted 8,000 swaps and waited for none. After `--finish-within 0 --grace 0`, or once it had touched more memory than it had, the bank got only those that had been open.
After the same kills, the next program found a robust mutex in a file still locked. No such swap had had an answer, but the manual says that a swap goes on when its caller stops waiting.

**Cause.** Both are the kernel's to see to, and the host and the runner ended the guest without running it.

**Fix.** A kill is now a SIGKILL that the kernel gets. The host sends it as it does SIGTERM, after a grace or when a service does not listen in time. The runner raises it when a thread
touches a new page and only two frames are free, which the kernel needs for this.

**Cost.** A kill takes one more start of a runner, and waits while the outlets take the backlog. A program is killed for memory two frames sooner.

**What is left.** `--finish-within` must end a program beside a dead outlet, so it gives up after 2 s of silence, or 30 s in all, and the backlog is lost. To keep that would need every holder to allow any number of open swaps.
[A later fix](memory-ran-out-inside-a-system-call.md) covers memory that runs out inside a system call.

**Tests.** `test_a_kill_does_not_cut_off_the_swaps_that_wait_for_room`, `test_no_swap_is_dropped_for_want_of_room_or_at_the_end` as `greedy`, and `test_a_killed_program_leaves_no_robust_mutex_locked`.
`test_a_kill_beside_a_silent_bank_keeps_the_swaps_that_wait_for_room` is expected to fail.

**Why the host cannot take the whole backlog.** The kill must end the program while the outlet takes nothing, and the next program overwrites its memory. So the backlog would have to go into the VM's state image, which every release fixes at 64 MiB.
A backlog may fill a sixteenth of the memory, which is 128 MiB in a VM of 2 GiB, and more lies unread in its connections. A higher limit on open swaps would move the loss and not end it, and was not tried.
Without `--finish-within` the restart waits, and nothing is lost.
