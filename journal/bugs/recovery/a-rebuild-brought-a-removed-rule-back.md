# A rebuild brought a removed TCP rule back

Found by a tester (a model).

**How it showed.** A VM's only rule was removed, and its three hosts were replaced. After a rebuild from an older snapshot, the client that had been shut out got in.

**Cause.** A replica noted rules only when they differed from its note, and a new one began with none. So nothing said that there had been none since a later revision.

**Fix.** Each promise notes the record's rules and revision, in the write that it makes anyway.
A replica from an earlier release that has no note makes one at the first record that it sees.

**A wrong turn.** That write shifted the simulator's times, and two cases of `BesideASlowBackup` failed, so it was taken out. But the delay had [a cause of its own](../failover/a-filling-stand-in-was-proposed-beside-a-slow-backup.md), and without the write an old replica lacks its note, so it is back.
While it was out, `PartialFailure.ThePrimarysLinkCarriesTwoMegabits` took 1,067 ms against its 1,000. That scenario is thus close to its limit, and why has not been traced.

**Cost, and what is left.** One small write for each such replica.

**Test.** `test_a_removed_rule_stays_removed_although_all_replicas_are_new`.
