# A long stop makes a supervisor kill its worker

**Found by** a tester (a model), in the case `a-pause-makes-the-master-kill-its-worker`: after a stop of 33 s, gunicorn killed its worker between a debit and a credit.

**Cause.** Gunicorn's master compares the wall clock with the time at which its worker last touched a file, and a worker in the middle of a request touches nothing. After the stop, that is truly over 30 s ago.

**Fix.** That file is empty and has no name, so its times can only be a sign of life. The runner notes each time of a second or more in which the guest could not run, and the kernel
adds those to the times of such a file. The wall clock stays true, and a worker that really hangs is still killed. Later gunicorns write the monotonic clock into the same file's times, which move on only where that clock counts stops.

These were weighed too.

- A monotonic clock that leaves stops out, as Linux's does a suspension, does not help this gunicorn, which reads the wall clock.
- To let the worker run first does not help, since the request needs seconds more. To hold the master back until the request ends would hang any service whose requests need two processes.
- A wall clock that stays behind until open requests end would date payments wrongly, and pass expired credentials.

**Cost.** A running program needs a restart.

**What is left.** A watchdog that keeps its workers' times in memory needs [that monotonic clock](the-monotonic-clock-leapt-after-a-stop.md).

**Tests.** `test_a_stop_does_not_make_a_supervisor_kill_its_worker` and `test_a_supervisor_still_kills_a_worker_that_hangs_across_a_stop`.
