# One damaged copy of the audit trail hid actions

**Found by** a tester (a model).

**How it showed.** With one block of one host's copy zeroed, `keel audit --all` left out some twenty actions, and exited with 0.

**Cause.** It read only one copy of each file, and skipped lines that did not parse.

**Fix.** It reads every copy, and takes at each offset the well-formed line that most have. It names the copies that differ, and fails at a gap or a tie. The lines of earlier releases have no checksums. New ones [now do](repair-spread-a-damaged-copy-of-the-trail.md).

**Cost.** `keel audit` reads three or four times as much.

**Test.** `test_one_damaged_copy_of_the_trail_hides_no_action`, and `AuditLines`, which flips every bit.
