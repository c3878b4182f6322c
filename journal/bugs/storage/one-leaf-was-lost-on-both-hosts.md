# One leaf was lost on both hosts

Read out of the code by a fixer, a model, as what was left of [a damaged index](a-damaged-index-could-not-be-mended.md). Its first case was `two-bad-bytes-and-a-reboot-lose-the-vm`.

**How it showed.** In the simulator. Two replicas had a bad byte in the leaf of the same 256 pages, and the third was down. The VM was lost although every page's bytes survived twice.

**Cause.** A leaf was the only record of where its pages lie. Neither host could supply the other, and their leaves cannot be combined, since each has its own addresses.

**Fix.** A sweep writes each leaf twice. The mirrors follow in a batch that begins a new block, so no block has both copies. A read falls back on the mirror, and the scrub has a sweep write both again.

**Cost.** The index takes 8 MiB for each GiB, where it took 4, and a sweep writes twice as much of it and reads both copies. The first sweep after an upgrade writes all leaves again. The root has a new field,
which older releases ignore and drop.

**What is left.** The same *page* damaged on every surviving host is gone, as is a leaf with both copies damaged on all of them.

**Tests.** `Damage/DamagedLeaves.ThatAreTheSameOnBothReplicasCostNothing` and `Unreadable.EitherCopyOfALeafCostsNothingAndTheScrubHasItWrittenAgain`. Three older tests damaged a leaf to lose it, and now damage both copies.
