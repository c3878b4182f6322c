# A long stop makes a supervisor kill its worker

**Found by** a tester (a model), in the case `a-pause-makes-the-master-kill-its-worker`: after a stop of 33 s, gunicorn killed its worker between a debit and a credit. **It is open.**

**Cause.** Gunicorn's master compares the wall clock with the time at which its worker last touched a file, and a worker in the middle of a request touches nothing. After the stop, that is truly over 30 s ago.

**Why it is not fixed.** These were weighed, and none was built.

- A monotonic clock that leaves stops out, as Linux's does a suspension, does not help this gunicorn, which reads the wall clock. The manual also promises that stops count.
- To let the worker run first does not help, since the request needs seconds more. To hold the master back until the request ends would hang any service whose requests need two processes.
- A wall clock that stays behind until open requests end would date payments wrongly, and pass expired credentials.

The master is entitled to the true time, and to kill its child. So any fix either lies to it or ignores it. The manual says to turn such watchdogs off, and the client is not told of success.

**Test.** `test_a_stop_does_not_make_a_supervisor_kill_its_worker` is expected to fail.
