# Repair spread a damaged copy of the audit trail

**Found by** a developer (a model) from reading, and shown by a tester (a model).

**How it showed.** One letter changed in one host's copy, and another host lost its own and was refilled from that one. `keel audit` then showed the wrong line, exited with 0, and named the only sound copy as damaged.
Hosts that left together could also hand over a damaged copy, and take the sound ones with them.

**Cause.** Copies were chosen by length alone. Lines had no checksum, so a copy of a copy counted as a vote.

**Fix.** Each line ends in its sum, and the reader takes no line that fails it. A host whose copy is damaged leaves a repair to the others for a minute, and then sends it all the same, since most of its lines are better than none.
No answer rests on that wait. A hand-over passes over a damaged copy if another of the leaving hosts has a sound one.

**Cost.** 30 bytes a line. In files of earlier releases only zeroed blocks show, so a changed letter there can still be copied and win the vote. Nothing in such a file tells which copy is right.

**Tests.** `test_a_lost_copy_is_not_made_again_from_a_damaged_one` and `test_hosts_that_leave_together_hand_over_a_sound_copy`.
tests/upgrade/test_old_audit.py is an expected failure, with a file of 0.5.0.
