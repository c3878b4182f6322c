# A host could not start on a full XFS that holds a copy of its store

Found by the tester `disks`, a model, with `full-xfs.py reflink`.

**How it shows.** The store's files are copied with `cp` on their own volume, which then fills. At the next start `keeld` exits with "write root-b: No space left on device".

**Cause.** A start writes a root anew, in place. The copy shares that root's blocks, so XFS needs new ones.
[An earlier fix](copy-on-xfs-stops-every-vm.md) allows for shared segments, but not for shared roots.

**Fix.** On XFS a running store keeps a file of blocks that are allocated and never written, which no copy shares. A start that finds no room frees them, and tries again.

**Wrong guess.** That such a host would be of no use even if it started. Its log goes on in segments that are set aside in the same way.

**Cost.** 8 MiB and the size of the roots, on XFS only.

**What is left.** The room serves once. After a second copy, with the volume full all the while, the daemon says to make room, as before.

**Test.** `DirectoryOnXfs.AStoreStartsAndCommitsOnAFullVolumeBesideACopyThatSharesItsBlocks`, which is skipped where XFS cannot be mounted.
It replaces a test on the fake disk, whose copies share unwritten blocks too.
