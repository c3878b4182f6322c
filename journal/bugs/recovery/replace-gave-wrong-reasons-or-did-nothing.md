# `--replace` gave wrong reasons, or did nothing

**Found by** a tester (a model). Cases: `replace-blames-an-http-outlet-that-the-vm-lacks`, `restore-asks-to-delete-a-vm-that-is-deleted`,
`replace-never-frees-a-copy-without-a-swap-outlet`.

**How it showed.** It blamed an HTTP outlet for a VM that had only been called, and asked for the deletion of a deleted VM. In a cluster with no
outlet for swaps it never replaced anything.

**Cause.** The refusal rested on the hold for calls, and came before the review had looked for the original. The step that replaces it ran only after
the last bank had answered, and so never without a bank.

**Fix.** The review first finds out what became of the original, and refuses only for an outlet that this has or may have, which it names. A review
with no bank to ask takes the same steps as any other.

**Cost.** None.

**Test.** `test_an_original_that_was_only_called_can_be_replaced` and `test_a_copy_replaces_its_original_without_a_bank` in
tests/test_copy_reviews.py.
