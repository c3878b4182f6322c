# The doubt about lost roots was forgotten

**Found by** a tester (a model), who read [an earlier fix](a-log-with-lost-frames-shows-no-length.md).

**How it showed.** One disk went back, both roots of a second were zeroed, and the third was behind. The VM paused, as it should. But if the second host
restarted once more first, or the lease store was rebuilt, the VM resumed without five confirmed commits.

**Cause.** With no root, the host had no replica to mark, and only its daemon's memory knew of the damage. A rebuild took the host for an empty one,
and made a pair of the other two, whose takeover needs no third.

**Fix.** Every id that such a disk takes from then on begins with a fixed mark, so each start knows of the loss. A rebuild leaves all three members their seats
if one answers and has no replica, unless the other two are trusted. The takeover then hears from that host whether it was emptied or damaged.

**Cost.** After such a rebuild, the first takeover also needs an answer from a host that was merely emptied. The mark lasts until the disk is emptied,
so a replica that the disk loses later in another way is doubted too.

**What is left.** A rebuild keeps three seats only if it is certain who the members are. If the damage and the old disk come amid a change of members, or an earlier rebuild
has left a seat empty, it still makes a pair. This is from reading, and has not been reproduced.

**Test.** `test_an_old_disk_and_two_bad_roots_undo_no_commit`.
