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

**Found afterwards** by the tester `audit`, a model, with `h15-with-a-backup-70-ms-away`: 31 payments a second became 8. A window aims at three round trips, but at no more than 150 ms, so it shrank for a round trip just under that.
Distance now counts from 40 ms, below which the aim has room. `Path.NoDistanceShrinksTheWindowOfAFastLink` tries the whole range, and failed from 110 to 150 ms.

The tester `distance`, a model, showed with `a-slow-backup-falls-behind-and-the-failover-waits` that a backup at 0.5 MiB/s with no spare falls ever further behind: a failover took 8 to 11 s, and 0.3 s under 0.3.0.
To forgive its backlog only where it has a spare did not help. In one run of each on a busy machine that took 24 s, against 28 s without it and 15 s under 0.3.0. Nor did [a longer wait](a-slow-backup-was-left-behind.md). It is open: `ASlowBackupWithoutASpareIsNotLeftBehind`.
