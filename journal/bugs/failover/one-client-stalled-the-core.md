# One client stalled the core

**Found by** a tester (a model).

**How it showed.** Under 1 MiB of headers that named one HPACK entry again and again failed a host's VMs over in 12 of 12 rounds. So did 255 uploads that ended together.

**Cause.** On a quiet host the core's thread ran the loops with clients' connections, and a turn has no bound in time.

**Fix.** Those loops keep to their own threads. Ending a turn by time was the other choice, but one handler can take 0.4 s, and each such handler would have had to be found.
So that clients do not stall each other either, unpacked headers count towards a connection's turn, and a turn handles about 1 MiB of bodies.

**Cost.** A request on a quiet host wakes two more threads. [Sharing one thread](../../decisions/cost/one-thread-while-quiet.md) had saved a sixth of the processor time for all loops together. This part was not measured again.

**Tests.** `test_requests_are_read_on_a_thread_that_makes_no_commits` and `EventLoop.SoDoesOneThatServesOutsiders`.
