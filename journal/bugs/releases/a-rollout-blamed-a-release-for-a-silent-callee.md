# A rollout blamed a release for a silent HTTPS bank

**Found by** a tester (a model). Cases: `apply-blames-a-release-for-a-silent-https-bank`, `apply-passes-a-vm-that-is-held-for-calls`.

**How it showed.** `apply` took a good release back because its bank was silent, and passed a VM that was held for calls and answered nothing.

**Cause.** It asked only about swaps, and only about the hold for owed swaps.

**Fix.** It reads `pending_outputs`, and knows both holds.

**Cost.** None.

**Test.** tests/test_pending_output.py.
