# A failover waits for a slow backup, a copy, or a host without descriptors

Found by the tester `record`, a model, and in earlier fault runs. Cases: `known-slow-backup-delays-failover`, `known-failover-waits-for-a-copy`, `out-of-descriptors`. The last is fixed.

In each, the primary dies while a second replica is unfit, so only one sound copy is left. Output must wait for a second.

- **A copy.** 600 MiB take 5 s at 1 Gbit/s. The only quicker way is to release output that rests on half a copy, which the first promise forbids.
- **A slow backup.** It was 6 MB behind at 0.5 MiB/s. No bound on the lag helps against a disk that slows without limit. A stand-in could be called during the takeover,
  which would help small VMs. But the slow replica must first store the change of members, behind all that the takeover has sent it. That was not built.
- **No descriptors.** The two backups had no connection yet, and the sick one could open none. Each now sends the other a probe as soon as they share a VM, and every 10 s.
  That costs up to four idle connections between two hosts that back the same VM.

**Tests.** `test_a_failover_does_not_wait_for_a_backup_that_can_open_no_file` and `Sickness.BackupsAreInTouchBeforeTheyNeedEachOther`.
The slow backup has since had [relief](../../decisions/failover/relief-and-succession.md), and [more](../../decisions/failover/the-tail-of-the-three-seconds.md#a-backup-that-has-just-slowed).

## Why two waits must stay
A is the primary and has fallen silent, B is the claimant, C the other backup and D a spare.

**For one write of a slow disk** (`NotYetAFailoverDoesNotWaitForWhatASlowDiskHasBegunToWrite`). Suppose that B and D released a reply before C's disk had stored anything about the takeover.
A was only cut off. Now B and D are cut off instead, C reboots, and the lease store is put back to before the claim, which is the one old copy that the promises allow.
A, C and the store are then exactly as if B had died and C had rebooted. There A must go on with C, so it does here too, and B's reply is forgotten.
So C must finish one write first, and that waits behind whatever its disk has been given. A smaller window would shorten that queue, but a disk can always slow further.

**For a copy** (`NotYetAFailoverDoesNotWaitForACopy`). C is dead too, so B has the only whole replica. If output left before D was whole, and B's disk was then lost, no replica could rebuild the checkpoint behind that output.
That is one lost disk, which promise 1 covers. The scenario has about 12 MiB to copy at 1 MiB/s.
