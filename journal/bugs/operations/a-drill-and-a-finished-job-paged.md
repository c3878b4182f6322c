# A drill and a finished job paged the operator

**Found by** a tester (a model).

**How it showed.** A job that exited with 0 raised `KeelVmExited`, and the drill of a service with an open call `KeelCallsInDoubt`.

**Cause.** The metrics counted every VM by its state alone.

**Fix.** Each has a state of its own in `keel_vms`, and a drill is in no other count. The released rules work unchanged.

**Cost.** A graph of exited VMs no longer includes finished jobs.

**Test.** `test_a_job_pages_only_if_it_fails` and `test_a_restore_drill_pages_nobody`.
