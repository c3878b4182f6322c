# A call that was read can be owed again

## The problem

Three books said what is owed: the kernel's ring of read outcomes, the owed list, and the book of calls. Since 0.7.0 an unclean end copies the ring to the list, but the book let a call go when it was read.
A reconciler's fetch of such an entry could be sent.

## Options

| Option | Verdict |
|---|---|
| Put the key in each entry | The kernel does not know which header is the key, old kernels cannot change, and the response would still be gone |
| Keep each call owed until it leaves the ring | The kernel does not say when that is, and the limits on owed calls would count ordinary work |
| **A settled call keeps its id, and is owed again when the list names it** | Chosen. From then on the rules for unread calls apply. No level is needed: an older holder drops the id, and the entry is then marked `fetch=no` |

## What the first sketch missed

- Keeping the latest 1,024 settled calls is not enough. An acknowledgement settles thousands at once, so the present program's have a set of their own. And a kernel tells of a child's reads late,
  by up to a whole ring, so 2,048 are kept.
  The first version kept all of those whole, and so answered from the book where the manual and six scenarios expect the table. Now the older half *fades*: its keys move to the table as before, and a record can take its key back.
- A program that retries a 429 three times has three entries in its ring. The first fetch reads the refusal, and the second then counts as a new try. So a refusal that a retry has replaced is not listed.
  Letting the retry inherit the earlier ids would have made one record grow with each try.
- A repeat of a call that was read takes its old id again, so that the list has the call once.
- A call that was never sent keeps its key while it is listed. A reconciler may have seen it as open or in doubt, and means only to fetch.

Safety does not rest on the count: whatever has no record with a key is marked, and nothing asserts that it has one.
