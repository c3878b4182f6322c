# Another program's client made a worker of a batch

**Found by** a tester (a model).

**How it showed.** An undeclared batch that had no client was run again by `keel apply`, and paid twice, if an earlier or a later program of its VM had had one request, or if the file only gave it more memory. And after the upgrade, a worker of 0.5.0 with the policy `always` could not go back.

**Cause.** [The fix for workers](a-new-secret-left-workers-down.md) asked whether the VM had clients, and those outlast their program. The guard on going back ignored the policy.

**Fix.** Each restart notes whether its release has taken a request, and that no later one has. The next request clears the second note.

**Still open.** More memory repeats such a batch, and the third test is expected to fail. Refusing new sizes like a new secret passed it, but was taken out:
`test_a_worker_runs_again_when_its_rollout_goes_back_or_is_named_as_down` relies on that restart, and needs a replacement that is as strict.

**Cost.** A worker that makes swaps needs a request, or a `kind`, between two changes of its secrets.

**Test.** The three tests after `swaps_after` in tests/test_apply_jobs.py, and the last of tests/upgrade/test_old_applies.py.
