# Mended damage returned at the next start

Found by the tester `salvage`, a model, with `mended-damage-returns-at-the-next-start`.

**How it showed.** One bit rotted on each of three hosts in turn, and each was mended. After a power cut all three dropped their logs, and the VM was gone. A garbled block at the start of an old segment did the same,
by costing each disk its id.

**Cause.** Mending adds a good page, and the bad bytes stayed in a checkpoint that a start replays and checks whole. On a quiet host no sweep came for hours. And nothing but a start read the two witnesses of each segment.

**Fix.** The end of a mending starts a sweep, whose root takes the log's place. So does any checkpoint, within 10 minutes, for rot in bytes that no page uses. The scrub reads the witnesses, and the next root notes what it found.

**Cost.** Those sweeps, and 32 small reads a second.

**What is left.** Rot that meets a power cut before the sweep has ended, or before the scrub has come by, costs that host its log or its id, as one fault may.

**Wrong guesses.** A sweep at the mark itself takes every disk out of service in a passing read error. A right last witness does not excuse a wrong first one: that is how a segment looks early in its next lap. A start could keep a checkpoint whose pages alone are wrong. But nothing else vouches for the page numbers in it.

**Tests.** `Rot.ThatHasBeenFoundDoesNotCostTheNextStartItsLog` and `Rot.InWhatOnlyAStartReadsIsPutOutOfItsWay`.
