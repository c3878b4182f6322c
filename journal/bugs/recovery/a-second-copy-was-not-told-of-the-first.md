# A second copy was not told of the first

**Found by** a tester (a model). Cases: `second-copy-pays-beside-the-first-unannounced`.

**How it showed.** In a cluster with no outlet for swaps, two copies of one export got the same review, and both paid an HTTPS bank.

**Cause.** The mark that a copy has been allowed to run was kept only at banks for swaps.

**Fix.** The lease store keeps a mark too, set by compare-and-swap, so of two copies that are accepted at once only one is the first. A second copy
that could make calls needs `--beside-original`. So does one whose mark a rebuild of the store may have lost, if there is no bank to ask. A copy that
uses no bank now marks all of them. Two clusters that share no bank for swaps share nothing that Keel can write to, so neither can learn of a copy in
the other.

**Cost.** One key in the lease store for each VM that has had a copy accepted, for good.

**Test.** `test_a_second_copy_is_told_of_the_first_without_a_bank` in tests/test_copy_reviews.py.
