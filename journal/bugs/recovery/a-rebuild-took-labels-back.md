# A rebuild took labels back

Found by a tester (a model).

**How it showed.** A VM was relabelled from `tier=test` to `tier=prod` after the last snapshot. After a rebuild it had the old label, and `vm delete tier=test --yes` deleted it.

**Cause.** Only hosts with `[backup]` kept labels on their disks.

**Fix.** Every host does.

**Cost, and what is left.** One small file, written when a replica comes or goes or its labels change. A change can be missing from it for a quarter of a second. The preferred site is still the snapshot's.

**Test.** `test_a_rebuild_keeps_the_latest_labels_without_backups`.
