# A failed fence freed the copy

**Found by** a tester (a model). Cases: `replace-succeeds-though-its-fence-failed`.

**How it showed.** A bank answered the fence with one 503. `vm accept COPY 2- --replace` exited with 0, and the original and the copy both paid.

**Cause.** The review noted the original as ended before it sent the fence. Trouble at a bank only widened the range to accept, and the operator had
given the widest.

**Fix.** Any trouble in a review holds the copy, whatever was accepted, and so does a lease store that does not answer. The review asserts that every
stream of an ended original is fenced before it frees the copy. The note that the original is to be replaced still stays after a failure, so any
later review finishes the fence.

**Cost.** A copy cannot be accepted while one of the banks that the review asks is failing.

**Test.** `test_a_fence_that_failed_keeps_the_copy_held` in tests/test_copy_reviews.py.
