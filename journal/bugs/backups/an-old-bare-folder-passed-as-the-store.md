# A bare mount point that 0.6.0 had written into passed as the store

Found by a tester (a model).

**How it showed.** With the share away, `keel backup base` exited with 0 and the status said "0.0 s behind", while the objects went into the mount point.

**Cause.** Any VM's folder counted as the marker, for the sake of stores from before there was one. Hosts never marked such a store.

**Fix.** Hosts greet each other in such a store too, and so mark it. A host that has once seen the marker notes that on its disk, and demands it from then on.

**Cost, and what is left.** Until all hosts have this release and the share, an old store has no marker unless `keel backup init` makes it. A store that is copied without its marker needs that command.

**Test.** `test_a_bare_folder_that_an_earlier_release_wrote_into_gets_nothing_more`.
