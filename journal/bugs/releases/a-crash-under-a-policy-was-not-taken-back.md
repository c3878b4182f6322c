# A crash under a policy was not taken back

**Found by** a tester (a model), with `a-release-that-crashes-under-a-restart-policy-is-not-taken-back`.

**How it showed.** A new release crashed after a payment, and its policy loaded it again. The command exited with 1, named no crash, and left earlier batches with that release.

**Cause.** The watch looked for a hold before it looked for a crash.

**Fix.** It counts the policy's restarts first. A hold that the old program caused has none.

**Cost.** None.

**Tests.** `test_a_release_whose_crash_has_left_its_vm_held_is_taken_back` in tests/test_rollouts.py.
