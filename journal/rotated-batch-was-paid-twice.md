# A rotated or emptied batch was paid twice

**Found by** the tester "rollbacks", a model, with `retried-apply-pays-a-rotated-batch-again`.

**How it showed.** A release shipped a batch at a path in `overwrite`. The guest paid it, left an empty file there and crashed. The rollout went back, and its retry paid the batch again.

**Cause.** A file counted as spent only if its path was empty. Otherwise staging looked at what the file now at the path had begun as. A new file began as nothing, and going back could move an emptied one to `/lost+found`.

**Fix.** Leaving a release records each of its files as spent if the guest has other content at the path, also before that moves to `/lost+found`. An overwrite records the file that it replaces if that is empty, so an older root does not bring its batch again.

**Cost.** A switch hashes each file of the guest's that has the size of the shipped one, where the releases differ. If a failed release has changed a file that it overwrote, a retry with the same file does not overwrite again: that takes `keel vm restart --overwrite`.

**Left.** A batch that is marked paid in place, and then overwritten by a later one, comes again if a still later root has its very bytes. It cannot be told from a settings file that is being reverted.

**Tests.** `ABatchThatWasRotatedEmptiedOrMarkedDoesNotComeAgain` and `AnEmptiedBatchDoesNotReturnWithItsRoot`, in src/files/release_test.cc. The model there follows the new rule.
