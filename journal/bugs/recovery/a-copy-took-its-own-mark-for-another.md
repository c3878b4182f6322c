# A copy took its own mark for another's

**Found by** a tester (a model). Cases: `a-copy-takes-its-own-mark-for-another-copy`.

**How it showed.** One answer of the bank was lost during `vm accept`. The repeated command said that another copy had been allowed to run, and
refused the exact range for good.

**Cause.** The mark at the bank did not say who had set it.

**Fix.** A copy that finds no mark first notes that under its own stream. A repeat that finds this note goes on from there, and its last signature is
still refused if another copy has signed since. A token of its own in the mark would have needed no new stream, but hosts of 0.5.0 could then not
mark a second copy.

**Cost.** One more empty stream at each bank for each accepted copy.

**Test.** `test_a_copy_knows_its_own_mark_after_a_lost_answer` in tests/test_copy_reviews.py.
