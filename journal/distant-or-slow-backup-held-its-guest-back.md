# A distant backup, or a slow former primary, held the guest back

Found by the tester `record`, a model, and in earlier fault runs. Cases: `distant-backup-stalls-a-light-guest`, `slow-former-primary-holds-its-vm-back`.

**A backup 300 ms away** cut 33 payments a second to 3. The window and the guest's slack both took the round trip for a queue, and shrank to 128 KiB.
Both now leave out the quickest heartbeat of the last half second, if that took over 150 ms. Nearer hosts are paced as before. A queue at a slow link delays
heartbeats too, so the distance may rise only while little is under way, and never past 700 ms.
That gave only half the rate back: TCP itself took 10 s to widen its window after the delay began. So a backup over 350 ms away, which can never be in time, now leaves the guest its whole slack.

**A former primary on a slow disk** starts far behind, so it counted as being filled, and no stand-in was called for such a replica. One is now called if it holds
the guest back at an eighth of the others' speed, and from then on the guest does not wait for it.

**Cost.** A distant backup is further behind, by up to 24 MiB if its link is narrow too, and a failover that needs it waits for that. Until the stand-in is whole, a failover waits for it or for the slow replica, as it waited for the slow one before.

**Tests.** `StandIn.ADistantBackupDoesNotSlowTheGuest`, `APrimaryOnASlowDiskHandsOverAndHoldsNothingBack` and `test_a_distant_backup_does_not_hold_up_a_light_writer`.
