# A copied batch returned with its root

**Found by** a tester (a model), with `retry-brings-back-a-batch-that-was-also-copied-in`.

**How it showed.** A batch came by `keel vm cp` and in a root. It was paid, the rollout went back, and the retry brought it again.

**Cause.** The root's file stayed in its slot, and a full slot means that the guest has not had the file.

**Fix.** A switch that finds the same content in the guest's own file empties the slot.

**Cost.** None.

**Tests.** `Release.ABatchThatWasAlsoCopiedInDoesNotComeAgain`.
