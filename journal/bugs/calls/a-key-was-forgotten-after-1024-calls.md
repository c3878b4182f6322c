# A key was forgotten after 1,024 later calls

Found by a tester (a model), with `slow-call-is-forgotten-at-once-and-paid-twice`.

**How it showed.** 1,100 calls passed a slow one. Its retry, just after its 201, was booked again.

**Cause.** Keys lived only in the journal, which has no room for many, and left it in the order in which their calls had begun.

**Fix.** They leave in the order in which they settled, for a table in pages that keeps 48 bytes of each for its lifetime. A full table refuses new keys.
The table lies beyond the largest room for the gateway's keys, so no stored page moves and no VM needs a new size. Exports leave the gap out.
A call whose page is not cached is not claimed until the page has been read. Claiming first would be quicker, but a successor could then not tell a checked key from an unchecked one.

**Cost.** Up to 2.25 GiB on each replica, which placement does not count. With more than about 300,000 keys, most keyed calls take a read and a second commit.
Each copy of a replica compares the sums of 3.5 GiB more, nearly all of unused pages. Below level 8 there is no table, and the old limit stays.

**Kept as it was.** The latest 1,024 calls answer a true retry even after the key's lifetime. To send it instead could pay twice, and 0.5.0 promised that answer.

**Tests.** The scenarios `CallKeys.*`.
