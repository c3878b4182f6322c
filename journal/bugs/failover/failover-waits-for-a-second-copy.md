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
