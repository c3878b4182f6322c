# A job that handled SIGTERM and finished ran again

Found by a developer, a model, as what [an earlier fix](server-that-polled-for-sigterm-stayed-down.md) left.

**How it showed.** A job paid, got a restart's SIGTERM, finished its work regardless and exited with 0. The restart was taken back, and the job paid again.

**Cause.** Any program that had seen the signal counted as a server that had stopped because of it.

**Fix.** The runner notes whether a program has made a swap, and whether it has ever taken a request or waited for one. One that has only made swaps, has no policy `always`,
and goes on for a second after the signal counts as finished. The console says so.

**Cost.** This is evidence, and no proof. A program that pays without end, takes no requests and needs over a second to stop now stays `exited` on going back, until a plain restart.
That costs time, where the other mistake pays twice.

**What is left.** A job that happens to end within that second runs again. It makes the very calls of a server that pays once and stops at the signal, which must run again,
so no rule on what a program does can serve both.

**Tests.** `test_a_job_that_handles_sigterm_and_finishes_regardless_does_not_run_again`, whose second case is expected to fail, and `test_a_server_that_is_slow_to_stop_runs_again`.

**Found afterwards** by the tester `books`, a model. With `a-job-that-goes-on-paying-runs-again`, a failover or a stop late in the grace began the second anew, and the job paid twice. An exit on any machine but the one that
sent the signal now counts as late: `test_a_job_that_is_stopped_and_started_late_in_its_grace_does_not_run_again`.
`a-periodic-worker-stays-down` shows the cost above, and that `keel apply` then says that all is well. [A later change](a-worker-stayed-down-unreported.md) took the second out, and has the commands say so.
