# A log with lost frames shows no length

**Found by** a tester (a model). Cases: its test.

**How it showed.** One disk went back, five blocks at the end of a second's log were zeroed, and the third was behind. The VM resumed without five
confirmed commits.

**Cause.** A takeover pauses if a destroyed log was longer than the others. But the store records only the length that it could still read, although
it knows that an acknowledged frame is missing.

**Fix.** Still open, and not yet tried. A log of unknown length should count as possibly longer.

**Cost.** None yet.

**Test.** `test_an_old_disk_and_a_few_bad_blocks_undo_no_commit`, which is expected to fail.
