# After a restart on a full XFS, a store could not use its reserve

Found by the tester `volumes`, a model. Case: `full-xfs-restart`. 0.3.0 has it too.

**How it showed.** Another program filled the volumes, and the daemons restarted. Every VM was silent within 1 MiB of writes, and deleting one freed nothing. No data was lost.

**Cause.** A new process allocates each block before its first write, and a full XFS refuses that even for blocks that the file has. The store then asked `SEEK_HOLE`, to which a block that is allocated and unwritten is a hole. The reserve consists of those.

**Fix.** It also asks `FIEMAP`, which lists them.

**Cost.** One more call for each refused allocation.

**Test.** `Directory.BlocksThatWereReservedBeforeARestartCanBeWrittenOnAFullVolume`, with `fallocate` refused by a filter: the suite cannot mount XFS. The case passes on XFS itself.
