# A forced recovery hid its taken requests

**Found by** a tester (a model). Cases: `recovery-hides-the-requests-that-it-pays-again`.

**How it showed.** `vm accept` listed no taken request for a recovered VM, `--listed` freed it without `--with-taken`, and its guest paid five
requests again.

**Cause.** The review read the taken requests only for an imported copy.

**Fix.** It reads them for every VM that it reviews.

**Cost.** None.

**Test.** `test_a_recovered_vm_lists_the_requests_that_it_had_taken` in tests/test_copy_reviews.py.
