# A move hid the note of commits

Found by a tester (a model). Case: `two-old-disks-undo-noted-commits-after-a-move`.

**How it showed.** After a move, two old disks undid 20 commits that the lease store had noted.

**Cause.** The note was in the old primary's record, and a takeover reads only those of the VM's present hosts.

**Fix.** The swap that changes the members writes the latest commit into the VM's record. A first try copied only the notes, and failed the test, since an heir never reads them. A new holder also notes what it inherits, since an heir can leave without having been a member.
By reading, a rebuild also made running hosts take the restored store's notes in place of their own. They now keep the later of each. That part has no test.

**Cost.** Two fields, which earlier releases keep and ignore.

**Test.** `test_two_old_disks_undo_no_noted_commit_after_a_move`.
