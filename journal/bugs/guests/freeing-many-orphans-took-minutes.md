# Freeing many orphans took minutes

Found by CI: `test_a_copy_of_as_many_folders_as_the_limit_allows_can_be_made_again` ran out of its 120 s. It had been taking about 100 s, so it passed only by chance.

**Cause.** A copy that replaces 9,990 files leaves as many orphans. Each is freed in its own transaction, and each of those walked the whole list again: 50 million reads of inodes before the answer.
A wrong guess was that the kernel's timers, which had just changed, were to blame.

**Fix.** The walk remembers which orphan leads to the present one, and unlinks it there.

**Test.** `ManyOrphansAreFreedInOnePass` counts the disk's reads. A running guest keeps its old kernel until it restarts.
