# The scrub missed keys, roots and the last VMs

Suspected by the tester `store`, and shown for keys by the tester `upkeep` with `rotted-keys`. Both are models.

**How it showed.** Keys were overwritten on three running hosts, with no event, and the next power cut lost every VM. A host that restarted more often than a pass takes never scrubbed its last VMs.

**Cause.** Only a start read keys and roots, and each start began the scrub at the first VM.

**Fix.** The scrub begins at a random leaf. Twice a second it reads one key past the cache, once a minute both roots, and it writes a bad one again from memory. A key is checked in its replica's turn, so
that none comes back after a removal.

**Cost.** Those reads, also on an idle host.

**Tests.** `StoreTest.AHostThatRestartsOftenStillScrubsItsLastVm` and `StoreTest.KeysAndRootsThatRotAreWrittenAgain`.
