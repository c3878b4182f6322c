# A failed apply left two groups on different releases

Found by the tester `payers`, a model. Case: `apply.py groups`.

**How it showed.** A rollout of `api` and `shop` from release A to B was interrupted. The next file kept B for `api`, and had a bad release for `shop`.
The command took `api` back to A and left a VM of `shop` on B. It said that every VM ran what it had before.

**Cause.** A VM's mark moves to the interrupted release only when that VM is about to be restarted. The others still name the release before it.

**Open.** Moving marks earlier [kept a group on a broken release](a-refused-file-split-a-group.md), and was undone.

**Test.** `test_a_bad_release_after_an_interrupted_one_leaves_two_groups_on_the_same` is expected to fail.
