# A host of 0.3.0 misses a commit that two disks have lost

Seen once by a developer, a model, while writing another test. It has no case. It is open.

**How it shows.** During an upgrade, two of a VM's disks are put back while the third is behind, and a member that still runs 0.3.0 claims the VM.
A counter that had confirmed 3 answers 3 again, although the lease store had heard of that commit.

**Cause.** The holder [notes such commits](../../decisions/foundations/two-old-disks-undo-commits.md) in the lease store, and it is the claimant that heeds the notes. A claimant of 0.3.0 ignores them.
A cluster that runs only 0.3.0 has no notes at all.

**What was tried.** No fix. The upgraded members might refuse their votes to such a claimant, but that changes the takeover, and there was no time to test it.
Upgrade a VM's hosts before putting their disks back.

**Test.** `test_an_older_host_does_not_undo_a_reply_that_two_disks_have_lost` in tests/upgrade/test_older_hosts.py, expected to fail.
It gives the older host the longer log, so that it claims. It passes if that host returns upgraded.
