# A damaged tail passed for a torn one

Shown by the tester `leads`, a model, with `known-k3-damaged-tail-passes-for-a-torn-one`.

**How it showed.** A backup lost power with an old `acknowledged`, and its newest frames were damaged. It cut them as torn, and said nothing. With the primary's disk lost too and the third host behind, a confirmed reply was undone.

**Cause.** No commit waited for the sync of `acknowledged`, and the kernel may leave it for 30 s.

**Fix.** Every frame waits for that sync, after its own.

**Cost.** Two syncs in turn for each group commit. `storage-bench steady`, on three cores and a busy shared disk, in two runs each: the median append went from 4.1 and 4.5 ms to 4.5 and 7.4 ms,
and frames from about 5,000 a second to 3,200 and 4,300. It took as many checkpoints. Where a sync is most of a commit's time, expect twice that time.

**Wrong guesses.**
- A sync 100 ms after the commit only narrows the window.
- A start cannot doubt just the tails that are not clean. In a reused segment the blocks past the log's end hold anything, so a frame with a damaged head looks like no frame. And a good head with a bad body is what a tear leaves.
- To doubt every tail would pause, after a common power cut with one lost disk, VMs that have lost nothing.

**The case** writes the old mark back by hand, which a power cut no longer does. With a real cut, for which the backup's XFS was shut down with its cache unwritten, the reply was undone before the fix, and the VM stays paused with it.

A disk can still reach the case's state, by two faults: it loses or misdirects the synced write of the mark, or that sector is damaged, and the frame is damaged too. With an old mark it is then byte for byte a disk that tore that frame, so no start can tell.
It is an old disk, and beside a lost one that is [two disks that go back](../../decisions/foundations/two-old-disks-undo-commits.md). The lease store's note of the commit shows it, within the limits given there.

**Tests.** `FramesInFlight.ThoseThatAreDamagedInAPowerCutAfterTheirAcknowledgementAreMissed` and `Lives/FrameWithNoEcho`, whose disk forgets what was not synced.
