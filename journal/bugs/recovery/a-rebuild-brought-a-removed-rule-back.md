# A rebuild brought a removed TCP rule back

Found by a tester (a model).

**How it showed.** A VM's only rule was removed, and its three hosts were replaced. After a rebuild from an older snapshot, the client that had been shut out got in.

**Cause.** A replica noted rules only when they differed from its note, and a new one began with none. So nothing said that there had been none since a later revision.

**Fix.** Each promise notes the record's rules and revision, in the write that it makes anyway. A replica from an earlier release that has no note makes one at the first record that it sees.

**Cost, and what is left.** One small write for each such replica after the upgrade.

**Test.** `test_a_removed_rule_stays_removed_although_all_replicas_are_new`.
