# A rebuild of the lease store ended backups in silence

Found by a tester (a model), with `restoring-etcd-ends-backups-in-silence`.

**How it showed.** VMs came back without labels, so `select` no longer chose them.

**Cause.** Only etcd had the labels.

**Fix.** A host with `[backup]` keeps its replicas' labels in a file, and the rebuild takes the latest of those and the record's. That also covers a label that is newer than the snapshot.

**Cost.** A write of that file at each change of labels, and a new field in hosts' reports.

**Not chosen.** Backing up every VM that has lost its labels would store VMs that were left out on purpose, and a restore by label would still miss the others.

**Test.** `test_labels_and_so_backups_outlast_a_lease_store_that_has_lost_them`.
