# A rollout blamed a release for a silent HTTPS bank

**Found by** a tester (a model). Cases: `apply-blames-a-release-for-a-silent-https-bank`, `apply-passes-a-vm-that-is-held-for-calls`.

**How it showed.** `apply` took a good release back because its bank was silent, and passed a VM that was held for calls and answered nothing.

**Cause.** It asked only about swaps, and only about the hold for owed swaps.

**Fix.** It reads `pending_outputs`, and knows both holds.

The first fix let a slow bank or a long poll excuse a health path that answered 500 (`a-long-poll-keeps-a-bad-release`). A bad answer is now excused only while
an outlet has been silent at every look.

**Cost.** None.

**Test.** tests/test_pending_output.py.
