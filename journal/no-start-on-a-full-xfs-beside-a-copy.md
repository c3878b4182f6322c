# A host cannot start on a full XFS that holds a copy of its store

Found by the tester `disks`, a model, with `full-xfs.py reflink`. It is open, and 0.3.0 has it too. Nothing is lost.

**How it shows.** The store's files are copied with `cp` on their own volume, which then fills. At the next start `keeld` exits with "write root-b: No space left on device".

**Cause.** A start writes a root anew, in place. The copy shares that root's blocks, so XFS needs new ones.
[An earlier fix](copy-on-xfs-stops-every-vm.md) allows for shared segments, but not for shared roots.

**What was tried.** No fix. Deleting the copy lets the host start, as docs/storage-format.md says.

**Test.** `StoreTest.AStoreOpensOnAFullVolumeBesideACopyThatSharesItsBlocks`, which expects that failure. It uses the fake disk, since the suite cannot mount XFS.
A full disk with no shared blocks opens.
