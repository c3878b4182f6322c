# A sick primary let go too late, or never

Found by the tester `record`, a model, and in earlier fault runs. Cases: `primary-cut-from-the-bank`, `stalled-primary-cut-from-one-backup-keeps-its-vms-for-ever`.

**No way to the bank.** The VM was silent for 8 s. The holder asked its backups to try the bank only after two calls had timed out. It now asks once a call has
been unanswered for 400 ms. It still leaves only if, for 1.5 s, a backup gets answers while none of its own host's pings and streams does. So a slow bank moves nothing.

**A stalled disk and one dead link.** The VM was silent for good: its holder and one backup renewed the lease, but could commit nothing. The holder now asks that backup whether it
hears the other. If so, and its own write is 1.5 s old, it stops the guest and tells the backup to claim.
The first try did not ask. `Burst.ATakeoverOutlastsDisksThatAreAllSlow` showed that slow disks beside a dead host then caused a useless failover.

**Cost.** A few more pings while the bank is slow.

**Tests.** `Sickness.APrimaryCutFromTheBankLetsGoInTime`, `APrimaryWithAHungDiskAndOneBackupInReachLetsGoInTime`, and for the opposite `ABankThatIsDownForAllMovesNothing`.
