# A rebuild brought a removed TCP rule back

Found by a tester (a model).

**How it showed.** A VM's only rule was removed, and its three hosts were replaced. After a rebuild from an older snapshot, the client that had been shut out got in.

**Cause.** A replica noted rules only when they differed from its note, and a new one began with none. So nothing said that there had been none since a later revision.

**Fix.** Each promise notes the record's rules and revision, in the write that it makes anyway.
A first version also had any replica without a note write one. That cost each new VM a write, which shifted the simulator's timing, and two of the five cases of `BesideASlowBackup` then took over their 5 s. The write was needless and is gone. The delay had [a cause of its own](../failover/a-filling-stand-in-was-proposed-beside-a-slow-backup.md).

**Cost, and what is left.** None. A replica that joined under 0.7.0 gets its note only at the VM's next move or failover, which a rolling upgrade brings about.

**Test.** `test_a_removed_rule_stays_removed_although_all_replicas_are_new`.
