# A listing forgot a paid batch

**Found by** a tester (a model), with `a-paid-batch-of-0.3.0-comes-back`.

**How it showed.** Under 0.3.0 a guest paid and removed a file of its root, and then got a partial root. After the upgrade, the usual root brought the file back.

**Cause.** With each root, 0.3.0 dropped removed files from the listing, and recorded them nowhere.

**Fix.** Such a disk has the reserve that every later root makes, and no file of spent keys. It is marked, and then treated like one that
[began with no listing](a-second-root-brought-an-unlisted-batch-back.md): a file that a root adds to a folder which has changed must be named with `--overwrite`.
A gap in the folder is no evidence here, since the partial root may have filled it. Going back also writes spent keys, so it writes the mark first.

**The harder case.** If 0.4.0, 0.5.0 or 0.6.0 has laid a root on such a disk since, it has the keys' file, and looks like any other. Disks that the released programs made were compared:

| Histories | What differs in the exported disks |
|---|---|
| The same archive, created by 0.3.0 and by 0.4.0 | 12 bytes of 8 MiB, all in the time at which `/tmp` was made: in its inode, and in the listing |
| A batch paid and a partial root under 0.3.0, against no batch and that root under 0.4.0. Each then has three roots under 0.4.0 | The superblock's fields, the names, their order and the sizes agree, and neither has a spent key. Only inode numbers differ, and the hashes that end the releases' names |

So nothing shows which release made a disk, and the batch leaves no record. Inode numbers prove nothing, since the guest's own files take and free them between any two roots. The hashes
stand for releases that are no longer kept. A later root with that file is therefore the same request, to an equal disk, as one that brings a new batch.

So every disk that has had a later root counts as having forgotten, unless one of these shows otherwise:

- The VM had only one release before 0.6.0, which noted that at its first restart. This does not count if it had restarts below level 8 and one of its restarts has failed, since that takes no number and may have laid its root.
- It has had only two, and the first one's listing still has the hash that names it.
- This release has found either to hold, or has laid the disk's second root itself. It records that among the spent keys.

**Cost.** That includes sound VMs which were restarted under 0.4.0 or 0.5.0. For good, a file that a root adds to a folder which had changed by the upgrade needs `--overwrite`. A folder does not show whether the guest or a root changed it.
The first fix left these disks alone for that reason, but a refusal repeats no payment.

**Tests.** `EarlyReleases.IncludeOneThatFailedAndSoHasNoNumber`, `Release.ABatchThatAListingHasForgottenComesAgainOnlyIfItIsNamed`, and in tests/upgrade/test_old_roots.py its namesake and `test_a_disk_that_has_surely_forgotten_nothing_takes_new_batches`.
