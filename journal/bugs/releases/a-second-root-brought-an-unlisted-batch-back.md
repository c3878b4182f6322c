# A second root brought an unlisted disk's batch back

**Found by** a tester (a model), with `a-partial-root-lets-an-unlisted-disks-batch-return`.

**How it showed.** On a disk of 0.2.0, a root with only the program was followed by the usual one. That brought a paid batch back.

**Cause.** [The refusal](an-unlisted-disk-gained-and-lost-batches.md) held only until the disk had had one root.

**Fix.** With its first root under this release, such a disk records which folders may have lost a file. Every later root is held to that record.

**Cost.** For the VM's life, a file that a root adds to one of those folders must be named once as one to overwrite. On a disk that had roots under 0.3.0 to 0.5.0, the folders in which those replaced files may count too.

**Test.** `Release.AnEarlierKeelsDiskRegainsNoBatchFromALaterRoot`.
