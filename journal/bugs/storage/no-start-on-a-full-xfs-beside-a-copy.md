# A host cannot start on a full XFS that holds a copy of its store

Found by the tester `disks`, a model, with `full-xfs.py reflink`. It stays a refusal, which loses nothing and says what to do.

**How it shows.** The store's files are copied with `cp` on their own volume, which then fills. At the next start `keeld` exits with "write root-b: No space left on device".

**Cause.** A start writes a root anew, in place. The copy shares that root's blocks, so XFS needs new ones.
[An earlier fix](copy-on-xfs-stops-every-vm.md) allows for shared segments, but not for shared roots.

**Why it stays.** A start could skip the roots, but a life must also log its serial, and a vote its checkpoint. Every block that the store has used is shared, so each of those needs room as well.
Such a host could start and would still be of no use. The daemon says to make room or delete the copy, and its unit starts it again until then.

**Test.** `StoreTest.AStoreOpensOnAFullVolumeBesideACopyThatSharesItsBlocks`, which expects that failure. It uses the fake disk, since the suite cannot mount XFS.
A full disk with no shared blocks opens.
