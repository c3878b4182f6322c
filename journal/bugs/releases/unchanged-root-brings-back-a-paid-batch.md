# An unchanged root brought back a batch that was paid

Found by the testers `services` and `leads`, both models, with the cases `repeated-apply-restarts-and-pays-again` (also with `overwrite` and `owner`) and `a-rollout-brings-back-a-paid-batch`.
A guest paid a batch file and removed it. Each later apply put it back: 9 payments for 3. With `overwrite`, a repeat wiped what the guest had appended.

**Cause.** Staging dropped the files that the guest had removed from the release's listing, so the same root looked new. A rollout sent its root whatever had changed, and with `whole_root`
the plan counted the guest's deeds, and other owners, as changes.

**Fix.** A removed file stays listed, and returns only if a root changes it or overwrites it. That holds too for a file that a withdrawn release consumed, which its empty slot shows.
An apply sends no root that the VM already has. With `whole_root` it asks only for files that an earlier root left over (`Rest::shrinks`). A file's `overwrite` acts only where the root changes.

**Cost.** To ship the same bytes to the same path again, use `vm restart --overwrite`. A primary of 0.3.0 stages a changed root in the old way. A file's owner counts as a change for `overwrite`
when the root has other changes too.

**Tests.** `test_an_unchanged_root_leaves_alone_what_the_guest_has_done` in `tests/test_rollouts.py`, and three in `src/files/release_test.cc`. They replace `ARemovedFileReturnsButNoOldJournal`, which pinned the bug.
