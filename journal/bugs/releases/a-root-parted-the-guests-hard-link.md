# A root parted the guest's hard link

**Found by** a tester (a model), with `a-rollout-parts-the-guests-own-hard-link`.

**How it showed.** The guest linked two equal files of its root. A root that changed another file parted them, so later rows missed the book. A linked file also lost the mode that the guest had given it.

**Cause.** [An earlier fix](a-new-root-kept-the-old-hard-links.md) took every link on the disk for the last root's.

**Fix.** Each release records the links that its roots had, from the first on. A switch mends only the paths at which the two records differ, and sets attributes only where the roots' differ.

**Cost.** 0.5.0 recorded no links. One counts as its root's only if the folder has gained and lost no entry, or if the file still has no time of change: a first root's files begin so, and `link` sets one. Any other used to stay, even if a new root had two files there. Since either may have made it, such a root is now refused until it links them or overwrites one.
On a disk from before 0.3.0, which has no listing, it still stays.
For a later root, that time cannot be compared with the switch's, since each going back overwrites the only record of that.

Likewise a disk from before 0.3.0 does not say whether a mode is the guest's or the last root's, so its first new root sets it. To keep every mode would ignore a root that makes a file executable or private.
The time of change does not tell: 0.2.0 gave each file the real time as it laid it, and a guest may set a mode within the same second. To refuse each new mode would refuse a root that was only checked out under another umask.
Both were [later refused](an-old-disk-lost-its-modes-and-kept-its-links.md) all the same.

**Wrong guesses.** Filling a shared slot anew would lose the previous release's file in a crash. It is replaced by a whole copy in one step.

**Tests.** `Release.TheGuestsOwnHardLinksAndModesStay`, `Release.ALinkOfTheReleaseBeforeLastDoesNotReturn`, and for the cost `Release.AnEarlierKeelsHardLinksArePartedWhereTheGuestCannotHaveMadeThem` and the test after it.
