# A rotated or emptied batch was paid twice

**Found by** the tester "rollbacks", a model, with `retried-apply-pays-a-rotated-batch-again`.

**How it showed.** A release shipped a batch at a path in `overwrite`. The guest paid it, left an empty file there and crashed. The rollout went back, and its retry paid the batch again.

**Cause.** A file counted as spent only if its path was empty. Otherwise staging looked at what the file now at the path had begun as. A new file began as nothing, and going back could move an emptied one to `/lost+found`.

**Fix.** Leaving a release records each of its files as spent if the guest has other content at the path, also before that moves to `/lost+found`. An overwrite records the file that it replaces if that is empty, so an older root does not bring its batch again.

**Cost.** A switch hashes each file of the guest's that has the size of the shipped one, where the releases differ. If a failed release has changed a file that it overwrote, a retry with the same file is refused: that takes `keel vm restart --overwrite`.

**A marked batch.** One that was marked paid in place, and then overwritten by a later one, came again if a still later root had its very bytes. It cannot be told from a settings file that is being reverted,
so either guess would be wrong for somebody. The overwrite now records it, and such a root is refused. Reverting settings that the guest had changed therefore takes `keel vm restart --overwrite`.

The tester "java", a model, showed both guesses being wrong. In `revert-pays-a-renamed-batch-again` a batch came again. In `retried-rollout-keeps-the-old-data-file`, a retry took a settings file that
the failed release had stamped for a paid batch, kept the old one, and exited with 0. Going back now records such a file in the same way, so that retry is refused in its plan
(`ARetryDoesNotQuietlyKeepTheSettingsThatItIsToOverwrite`). Returning the guest's changed file from `/lost+found` would suit both kinds without a refusal, and is not built.

**What 0.3.0 did or asks.** Both were leads of the same tester. A switch by 0.3.0 recorded nothing, and staging inferred that a kept release's file was spent only if its path was empty. It now does so whenever the file is neither
in its slot nor at its path. The `keel apply` of 0.3.0 asked for an overwrite just as `vm restart --overwrite` does. The present commands now both say which they mean. An old request is taken for an apply where another field shows that,
and is otherwise refused if it would bring back a file that the guest has had. So 0.3.0's `vm restart --overwrite` can no longer reset a file to the same bytes.

**Tests.** `ABatchThatWasRotatedEmptiedOrMarkedDoesNotComeAgain`, `AnEmptiedBatchDoesNotReturnWithItsRoot` and `AMarkedBatchDoesNotReturnWithItsRoot`, in src/files/release_test.cc. The model there follows the new rules.
`test_a_batch_does_not_come_again_through_what_release_0_3_0_did_or_asks` in tests/upgrade/test_restarts.py.
