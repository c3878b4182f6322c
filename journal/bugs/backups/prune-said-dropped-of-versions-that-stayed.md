# `prune` said "dropped" while every byte stayed

Found by a tester (a model), with `prune-drops-nothing-from-a-bucket-with-object-lock`.

**How it showed.** In a bucket with versioning, a deleted VM's objects and their secrets outlived the prune.

**Cause.** A removal there only adds a marker, and Keel asked for a quiet answer, which does not show that.

**Fix.** `prune` reads the answer, and says that it hid the objects and that their versions remain. The manual gives the rule that frees them.

**Cost.** None.

**Not chosen.** Deleting versions takes two more rights than the manual asks for, fails while the lock lasts, and removes the protection for which versioning is turned on.

**Test.** `test_a_prune_says_whether_the_bytes_remain`.
